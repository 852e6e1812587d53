//! Nets, which are radio frequencies that several stations share, and the type for a link or a net.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::{Link, Mode, Scenario};

/// The range of KISS command 2.
pub const PERSISTENCE_RANGE: RangeInclusive<f64> = 1.0 / 256.0..=1.0;
/// The range of KISS command 3.
pub const SLOT_RANGE_MS: RangeInclusive<u32> = 0..=2550;

const MAX_USABLE_CARRIER_DETECT_MS: u32 = 1000;

/// What a node offers a frame to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Medium {
    /// An index in [`Scenario::links`], of a link without a `net`.
    Link(usize),
    /// An index in [`Scenario::nets`].
    Net(usize),
}

/// The modem settings of a net. Its stations and frame format are those of the links that name it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Net {
    pub name: String,
    /// The wait after each decision not to transmit.
    #[serde(default = "get_default_slot_ms")]
    pub slot_ms: u32,
    /// The probability that a modem with a frame transmits when it hears no carrier.
    #[serde(default = "get_default_persistence")]
    pub persistence: f64,
    /// The time from the start of a carrier until other modems hear it.
    #[serde(default = "get_default_carrier_detect_ms")]
    pub carrier_detect_ms: u32,
    /// By ascending rate. The first has the values of the net's links.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub modes: Vec<Mode>,
    /// Whether a modem receives every mode, or only the one that it is set to.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub mode_detection: bool,
}

impl Net {
    pub fn new(name: impl Into<String>) -> Self {
        Self {
            name: name.into(),
            slot_ms: get_default_slot_ms(),
            persistence: get_default_persistence(),
            carrier_detect_ms: get_default_carrier_detect_ms(),
            modes: Vec::new(),
            mode_detection: false,
        }
    }

    /// Returns whether the modems hear a carrier soon enough for a node to rely on it.
    pub fn has_carrier_sense(&self) -> bool {
        self.carrier_detect_ms <= MAX_USABLE_CARRIER_DETECT_MS
    }
}

fn get_default_slot_ms() -> u32 {
    300
}

fn get_default_persistence() -> f64 {
    0.25
}

fn get_default_carrier_detect_ms() -> u32 {
    200
}

/// The links and the stations of one net, both in ascending order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct NetMembers {
    pub links: Vec<usize>,
    pub stations: Vec<usize>,
}

impl NetMembers {
    /// Returns the index of `node` in `stations`.
    pub fn find_station(&self, node: usize) -> Option<usize> {
        self.stations.binary_search(&node).ok()
    }

    /// Returns a `latency_ms` and a `jitter` whose range covers the delays of all the net's links.
    pub fn compute_nominal_delay(&self, links: &[Link]) -> (u32, f64) {
        let links = || self.links.iter().map(|&index| &links[index]);
        let first = links().next().expect("a valid net has a link");
        if links().all(|link| (link.latency_ms, link.jitter) == (first.latency_ms, first.jitter)) {
            return (first.latency_ms, first.jitter);
        }
        let list_delays_ms =
            |sign: f64| links().map(move |link| f64::from(link.latency_ms) * (1.0 + sign * link.jitter));
        let (min_ms, max_ms) = (list_delays_ms(-1.0).fold(f64::MAX, f64::min), list_delays_ms(1.0).fold(0.0, f64::max));
        let latency_ms = min_ms.midpoint(max_ms).ceil().max(1.0);
        (latency_ms as u32, 1.0 - min_ms / latency_ms)
    }
}

/// Relates the links of a valid scenario to its media.
#[derive(Clone, Debug, Default)]
pub struct Media {
    by_link: Vec<Medium>,
    /// Indexed like [`Scenario::nets`].
    pub nets: Vec<NetMembers>,
}

impl Media {
    pub fn new(scenario: &Scenario) -> Self {
        let mut media = Self { by_link: Vec::new(), nets: vec![NetMembers::default(); scenario.nets.len()] };
        for (index, link) in scenario.links.iter().enumerate() {
            let net = scenario.find_net(link);
            media.by_link.push(net.map_or(Medium::Link(index), Medium::Net));
            if let Some(net) = net {
                media.nets[net].links.push(index);
                media.nets[net].stations.extend(link.get_ends());
            }
        }
        for members in &mut media.nets {
            members.stations.sort_unstable();
            members.stations.dedup();
        }
        media
    }

    /// Returns the medium that carries the frames which arrive over `link`.
    pub fn get_medium(&self, link: usize) -> Medium {
        self.by_link[link]
    }

    /// Returns the links over which `medium` delivers frames.
    pub fn get_links<'a>(&'a self, medium: &'a Medium) -> &'a [usize] {
        match medium {
            Medium::Link(link) => std::slice::from_ref(link),
            Medium::Net(net) => &self.nets[*net].links,
        }
    }

    /// Returns a link that has the rate, the frame format and the budget of `medium`.
    pub fn get_settings_link(&self, medium: Medium) -> usize {
        self.get_links(&medium)[0]
    }

    /// Returns the index of `node` among the transmitters of `medium`: the direction of a link, or a station of a net.
    pub fn find_transmitter(&self, links: &[Link], medium: Medium, node: usize) -> Option<usize> {
        match medium {
            Medium::Link(link) => links[link].get_ends().iter().position(|&end| end == node),
            Medium::Net(net) => self.nets[net].find_station(node),
        }
    }

    /// Returns the nets of which `node` is a station, in ascending order.
    pub fn list_nets(&self, node: usize) -> Vec<usize> {
        (0..self.nets.len()).filter(|&net| self.nets[net].find_station(node).is_some()).collect()
    }
}

impl Scenario {
    /// Returns the index of the net that `link` names, if any.
    pub fn find_net(&self, link: &Link) -> Option<usize> {
        let name = link.net.as_ref()?;
        self.nets.iter().position(|net| net.name == *name)
    }

    pub fn get_medium_name(&self, medium: Medium) -> &str {
        match medium {
            Medium::Link(link) => &self.links[link].name,
            Medium::Net(net) => &self.nets[net].name,
        }
    }
}
