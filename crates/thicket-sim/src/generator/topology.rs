//! Generates nodes and links: HF districts on a satellite backbone, or an overlay on shared uplinks.

use std::cmp::Reverse;

use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_distr::{Distribution, StandardNormal, UnitDisc};
use rustc_hash::FxHashSet;

use super::Random;
use crate::scenario::{Budget, Fade, HalfDuplex, Link, Modem, Net, Node, Scenario};

pub(super) const MAX_SATELLITE_BPS: u32 = 2000;
const NODES_PER_DISTRICT: usize = 24;
const NODES_PER_HUB: usize = 8;
const JITTER: f64 = 0.4;
/// The probability of a further link from a camp to each of its six nearest sites.
const BACKUP_LINK_PROBABILITY: f64 = 0.22;
const HF_OVERHEAD_BYTES: u32 = 6;
/// Districts lie on a hexagonal grid with a spacing of 1, so neighboring districts nearly touch.
const DISTRICT_RADIUS: f64 = 0.48;
/// The HF modes: the longest effective distance, and the rate in bps.
const HF_MODES: [(f64, u32); 5] = [(0.055, 1200), (0.11, 600), (0.2, 300), (0.29, 150), (f64::INFINITY, 100)];
/// A hub's larger antenna divides the effective distance by this.
const HUB_ANTENNA_GAIN: f64 = 1.8;
/// The rates of shared satellite modems, one entry for each twentieth of the camps.
const UPLINK_RATES_BPS: [u32; 20] =
    [2000, 1200, 600, 2000, 300, 1200, 2000, 100, 1200, 600, 2000, 1200, 2000, 600, 300, 1200, 2000, 600, 1200, 2000];

/// The nets that hubs feed: the rate in bps, and the share of a district's camps on this net or a faster one.
const HUB_NETS: [(u32, f64); 3] = [(1200, 0.45), (600, 0.72), (300, 0.9)];
/// The rate of the net on which two camps relay for those that no hub serves.
const OUTLYING_NET_BPS: u32 = 150;
/// Two camps of a net that are further apart than this are hidden from each other.
const MAX_AUDIBLE_DISTANCE: f64 = 0.62;

/// The rate of the links between the first hubs of mixed districts.
const TRUNK_BPS: u32 = 32_000;
const TERMINAL_RATES_BPS: [u32; 4] = [300, 600, 1200, 2000];
const TERMINAL_BUDGET: Budget = Budget { bytes: 2_000_000, window_s: 86_400.0 };

/// Camps in one area. The first ones are its hubs, which have satellite terminals.
pub(super) struct District {
    pub(super) nodes: Vec<usize>,
}

impl District {
    pub(super) fn get_hubs(&self) -> &[usize] {
        &self.nodes[..self.nodes.len().div_ceil(NODES_PER_HUB)]
    }
}

/// Adds the nodes and assigns them to districts at random, so that a name says nothing about a node's role.
pub(super) fn add_nodes(scenario: &mut Scenario, node_count: usize, rng: &mut Random) -> Vec<District> {
    scenario.nodes = (0..node_count).map(|index| Node::new(format!("camp-{index:03}"))).collect();
    let mut nodes: Vec<usize> = (0..node_count).collect();
    nodes.shuffle(rng);
    split_districts(nodes)
}

pub(super) fn split_districts(nodes: Vec<usize>) -> Vec<District> {
    let district_count = nodes.len().div_ceil(NODES_PER_DISTRICT).max(2).min(nodes.len());
    let get_start = |district: usize| district * nodes.len() / district_count;
    (0..district_count)
        .map(|index| District { nodes: nodes[get_start(index)..get_start(index + 1)].to_vec() })
        .collect()
}

pub(super) fn add_district_links(scenario: &mut Scenario, districts: &[District], rng: &mut Random) {
    let sites = place_sites(districts, rng);
    let mut builder = LinkBuilder::new(&mut scenario.links, rng);
    builder.add_backbone(districts);
    builder.add_hf_mesh(districts.iter(), &sites);
}

/// Puts the districts in turn on HF links, on nets and on metered terminals, and joins their first hubs by fast trunks.
pub(super) fn add_mixed_districts(scenario: &mut Scenario, districts: &[District], rng: &mut Random) {
    let sites = place_sites(districts, rng);
    let mut builder = LinkBuilder::new(&mut scenario.links, rng);
    let mut trunk_hubs: Vec<_> = districts.iter().map(|district| district.get_hubs()[0]).collect();
    builder.add_satellite_ring(&trunk_hubs, &[TRUNK_BPS]);
    for _ in 0..2 {
        trunk_hubs.shuffle(builder.rng);
        builder.add_satellite_ring(&trunk_hubs, &[TRUNK_BPS]);
    }
    builder.add_backbone(districts);
    builder.add_hf_mesh(districts.iter().step_by(3), &sites);
    for district in districts.iter().skip(2).step_by(3) {
        let (hubs, camps) = district.nodes.split_at(district.get_hubs().len());
        for &camp in camps {
            let bps = *TERMINAL_RATES_BPS.choose(builder.rng).expect("the array is not empty");
            let (modem, first_link) =
                (Modem { name: "terminal".to_owned(), bps, budget: Some(TERMINAL_BUDGET) }, builder.links.len());
            for hub in Vec::from_iter(hubs.sample(builder.rng, 2).copied()) {
                builder.add_satellite_link(hub, camp, bps);
            }
            builder.links[first_link..].iter_mut().for_each(|link| link.modem = Some(modem.name.clone()));
            scenario.nodes[camp].modems.push(modem);
        }
    }
    add_nets(scenario, districts.iter().skip(1).step_by(3), &sites, rng);
}

/// Joins the hubs by satellite, and puts each camp on a net. Every station of a net hears its two feeders.
pub(super) fn add_district_nets(scenario: &mut Scenario, districts: &[District], rng: &mut Random) {
    let sites = place_sites(districts, rng);
    LinkBuilder::new(&mut scenario.links, rng).add_backbone(districts);
    add_nets(scenario, districts.iter(), &sites, rng);
}

fn add_nets<'a>(
    scenario: &mut Scenario,
    districts: impl Iterator<Item = &'a District>,
    sites: &[Site],
    rng: &mut Random,
) {
    for district in districts {
        let (hubs, camps) = district.nodes.split_at(district.get_hubs().len());
        let mut start = 0;
        for (index, (bps, share)) in HUB_NETS.into_iter().enumerate() {
            let end = (share * camps.len() as f64).ceil() as usize;
            let feeders: Vec<_> = hubs.iter().cycle().skip(index).take(hubs.len().min(2)).copied().collect();
            add_net(scenario, &feeders, &camps[start..end], bps, sites, rng);
            start = end;
        }
        add_net(scenario, &camps[..start.min(2)], &camps[start..], OUTLYING_NET_BPS, sites, rng);
    }
}

/// Does nothing if `camps` is empty.
fn add_net(scenario: &mut Scenario, feeders: &[usize], camps: &[usize], bps: u32, sites: &[Site], rng: &mut Random) {
    if camps.is_empty() {
        return;
    }
    let (net, stations) = (Net::new(format!("hf-{}", scenario.nets.len())), [feeders, camps].concat());
    let latency_ms = 50 * rng.random_range(30..=80);
    for (index, &a) in stations.iter().enumerate() {
        for &b in &stations[index + 1..] {
            if index < feeders.len() || compute_effective_distance(sites[a], sites[b]) <= MAX_AUDIBLE_DISTANCE {
                scenario.links.push(Link {
                    net: Some(net.name.clone()),
                    jitter: JITTER,
                    loss: f64::from(rng.random_range(5..=55)) / 1000.0,
                    bit_error_rate: 4e-5,
                    fade: Some(Fade { mean_interval_s: 240.0, mean_duration_s: 7.0 }),
                    frame_overhead_bytes: HF_OVERHEAD_BYTES,
                    mtu_bytes: (bps / 2).clamp(120, 240),
                    preamble_ms: 700,
                    ..Link::new(format!("link-{}", scenario.links.len()), a, b, bps, latency_ms)
                });
            }
        }
    }
    scenario.nets.push(net);
}

/// Gives each node one shared modem. Unless `is_complete`, each links to a few peers, preferring fast ones.
pub(super) fn add_uplinks(scenario: &mut Scenario, is_complete: bool, rng: &mut Random) {
    let mut rates: Vec<u32> = UPLINK_RATES_BPS.into_iter().cycle().take(scenario.nodes.len()).collect();
    rates.shuffle(rng);
    let mut ranking: Vec<usize> = (0..rates.len()).collect();
    ranking.shuffle(rng);
    ranking.sort_by_key(|&node| Reverse(rates[node]));
    let relays = &ranking[..ranking.partition_point(|&node| rates[node] >= 1200)];
    let mut builder = LinkBuilder::new(&mut scenario.links, rng);
    for (rank, &node) in ranking.iter().enumerate().skip(1) {
        let mut peers = ranking[..rank].to_vec();
        if !is_complete {
            // A link to a relay of lower rank keeps the overlay connected.
            peers = vec![relays[builder.rng.random_range(0..rank.min(relays.len()))]];
            peers.extend(relays.sample(builder.rng, if rates[node] < 600 { 1 } else { 4 }));
        }
        peers.into_iter().for_each(|peer| builder.add_satellite_link(node, peer, rates[node].min(rates[peer])));
    }
    scenario.links.iter_mut().for_each(|link| link.modem = Some("satellite".to_owned()));
    for (node, bps) in scenario.nodes.iter_mut().zip(rates) {
        node.modems = vec![Modem { name: "satellite".to_owned(), bps, budget: None }];
    }
}

/// Moves all HF links of each node onto one half-duplex radio, as fast as the fastest of them.
pub(super) fn share_field_radios(scenario: &mut Scenario) {
    for link in scenario.links.iter_mut().filter(|link| link.frame_overhead_bytes == HF_OVERHEAD_BYTES) {
        link.modem = Some("hf".to_owned());
        link.half_duplex = Some(HalfDuplex { turnaround_ms: 900 });
        link.preamble_ms = 700;
        // About 4 s of airtime.
        link.mtu_bytes = link.bps / 2;
        link.bit_error_rate = 4e-5;
        link.fade = Some(Fade { mean_interval_s: 240.0, mean_duration_s: 7.0 });
        for node in link.get_ends() {
            let modems = &mut scenario.nodes[node].modems;
            let bps = modems.first().map_or(link.bps, |modem| modem.bps.max(link.bps));
            *modems = vec![Modem { name: "hf".to_owned(), bps, budget: None }];
        }
    }
}

#[derive(Clone, Copy, Default)]
struct Site {
    x: f64,
    y: f64,
    is_hub: bool,
}

fn place_sites(districts: &[District], rng: &mut Random) -> Vec<Site> {
    let mut sites = vec![Site::default(); districts.iter().map(|district| district.nodes.len()).sum()];
    let column_count = districts.len().isqrt() + 1;
    for (index, district) in districts.iter().enumerate() {
        let (row, column) = (index / column_count, index % column_count);
        let (center_x, center_y) = (column as f64 + (row % 2) as f64 / 2.0, row as f64 * 0.75f64.sqrt());
        for &node in &district.nodes {
            let [x, y]: [f64; 2] = UnitDisc.sample(rng);
            let is_hub = district.get_hubs().contains(&node);
            sites[node] = Site { x: center_x + DISTRICT_RADIUS * x, y: center_y + DISTRICT_RADIUS * y, is_hub };
        }
    }
    sites
}

fn compute_effective_distance(a: Site, b: Site) -> f64 {
    (a.x - b.x).hypot(a.y - b.y) / if a.is_hub || b.is_hub { HUB_ANTENNA_GAIN } else { 1.0 }
}

fn sort_by_distance(sites: &[Site], node: usize, mut peers: Vec<usize>) -> Vec<usize> {
    let get_distance = |peer: usize| compute_effective_distance(sites[node], sites[peer]);
    peers.sort_by(|&x, &y| get_distance(x).total_cmp(&get_distance(y)));
    peers
}

/// Appends links, skipping loops and repeated pairs.
struct LinkBuilder<'a> {
    links: &'a mut Vec<Link>,
    linked_pairs: FxHashSet<(usize, usize)>,
    rng: &'a mut Random,
}

impl<'a> LinkBuilder<'a> {
    fn new(links: &'a mut Vec<Link>, rng: &'a mut Random) -> Self {
        Self { links, linked_pairs: FxHashSet::default(), rng }
    }

    /// Joins the hubs by a ring in each district, a ring over all districts, and a ring in random order.
    fn add_backbone(&mut self, districts: &[District]) {
        let mut hubs: Vec<usize> = districts.iter().flat_map(District::get_hubs).copied().collect();
        districts.iter().for_each(|district| self.add_satellite_ring(district.get_hubs(), &[MAX_SATELLITE_BPS]));
        self.add_satellite_ring(&hubs, &[MAX_SATELLITE_BPS]);
        hubs.shuffle(self.rng);
        self.add_satellite_ring(&hubs, &[1200, MAX_SATELLITE_BPS]);
    }

    /// Connects the camps of each of `districts` to its hubs, and adds further links between nearby sites of them.
    fn add_hf_mesh<'d>(&mut self, districts: impl Iterator<Item = &'d District>, sites: &[Site]) {
        let mut nodes = Vec::new();
        for district in districts {
            // Each camp first links to the nearest site that is already connected.
            for (index, &camp) in district.nodes.iter().enumerate().skip(district.get_hubs().len()) {
                let peer = sort_by_distance(sites, camp, district.nodes[..index].to_vec())[0];
                self.add_hf_link(camp, peer, sites);
            }
            nodes.extend(&district.nodes);
        }
        nodes.sort_unstable();
        for &camp in &nodes {
            let peers = sort_by_distance(sites, camp, nodes.iter().copied().filter(|&peer| peer != camp).collect());
            for peer in peers.into_iter().take(6) {
                if self.rng.random_bool(BACKUP_LINK_PROBABILITY) {
                    self.add_hf_link(camp, peer, sites);
                }
            }
        }
    }

    fn add_satellite_ring(&mut self, nodes: &[usize], rates_bps: &[u32]) {
        for (index, &node) in nodes.iter().enumerate() {
            self.add_satellite_link(node, nodes[(index + 1) % nodes.len()], rates_bps[index % rates_bps.len()]);
        }
    }

    fn add_satellite_link(&mut self, a: usize, b: usize, bps: u32) {
        let latency_ms = 50 * self.rng.random_range(12..=42);
        self.add_link(Link {
            loss: 0.01,
            mtu_bytes: if bps >= 1200 { 480 } else { 240 },
            ..Link::new("", a, b, bps, latency_ms)
        });
    }

    /// The rate follows from the distance, with log-normal shadowing.
    fn add_hf_link(&mut self, a: usize, b: usize, sites: &[Site]) {
        let shadowing = (0.6 * self.rng.sample::<f64, _>(StandardNormal)).exp();
        let distance = shadowing * compute_effective_distance(sites[a], sites[b]);
        let (_, bps) = HF_MODES[HF_MODES.partition_point(|&(limit, _)| limit < distance)];
        let latency_ms = 50 * self.rng.random_range(30..=80);
        let loss = f64::from(self.rng.random_range(5..=55)) / 1000.0;
        self.add_link(Link { loss, frame_overhead_bytes: HF_OVERHEAD_BYTES, ..Link::new("", a, b, bps, latency_ms) });
    }

    fn add_link(&mut self, link: Link) {
        if link.a != link.b && self.linked_pairs.insert((link.a.min(link.b), link.a.max(link.b))) {
            self.links.push(Link { name: format!("link-{}", self.links.len()), jitter: JITTER, ..link });
        }
    }
}
