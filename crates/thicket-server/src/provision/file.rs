//! `federation.toml`: the one file that lists a federation's camps, links, nets and rooms.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use toml::Table;

use super::camp_names;
use super::nets::{Net, convert_shared_links};
use super::planning::{self, CampPlanning, LinkPlanning};
use super::spreadsheet::read_rows;
use crate::config::{
    DialConfig, KissConfig, LinkConfig, NAT_KEEP_ALIVE_S, RemoteAddress, SBD_BPS, SBD_JITTER, SBD_LATENCY_MS,
    SBD_UPLINK_MTU_BYTES, SbdConfig, ServerConfig, UdpConfig,
};
use crate::files::read_toml;
use crate::keys::PublicKey;
use crate::problems::Problems;
use crate::roster::Roster;

const CAMP_FIELDS: [&str; 8] =
    ["public_key", "address", "retired", "keep_config", "latitude", "longitude", "staff", "hours"];
const LINK_FIELDS: [&str; 12] =
    ["a", "b", "a_udp", "b_udp", "a_kiss", "b_kiss", "a_dial", "b_dial", "loss", "bit_error_rate", "fade", "hours"];

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FederationFile {
    pub tree_count: Option<usize>,
    pub redundancy: Option<usize>,
    /// CSV files with further camps and links, relative to this file.
    camps_file: Option<PathBuf>,
    links_file: Option<PathBuf>,
    #[serde(default)]
    pub camps: Vec<Camp>,
    #[serde(default)]
    pub links: Vec<Link>,
    /// After loading, also the links that share a KISS port.
    #[serde(default)]
    pub nets: Vec<Net>,
    #[serde(default)]
    pub rooms: Vec<Room>,
}

#[derive(Debug, Deserialize)]
pub struct Camp {
    pub name: String,
    /// The public half of a key that the camp made. Without it, provisioning generates the key.
    pub public_key: Option<PublicKey>,
    /// The UDP address at which other camps reach this one. A camp without one, as behind a NAT, reaches its peers.
    pub address: Option<RemoteAddress>,
    #[serde(default)]
    pub retired: bool,
    /// Writes no files for this camp, because this file does not describe all of its settings and links.
    #[serde(default)]
    pub keep_config: bool,
    #[serde(flatten)]
    pub planning: CampPlanning,
    /// Fields of [`ServerConfig`], copied to the camp's configuration.
    #[serde(flatten)]
    settings: Table,
}

#[derive(Debug, Deserialize)]
pub struct Link {
    name: Option<String>,
    pub a: String,
    pub b: String,
    /// The expected fraction of lost frames. Only planning uses it.
    #[serde(default)]
    pub loss: f64,
    a_udp: Option<UdpConfig>,
    b_udp: Option<UdpConfig>,
    a_kiss: Option<KissConfig>,
    b_kiss: Option<KissConfig>,
    a_dial: Option<DialConfig>,
    b_dial: Option<DialConfig>,
    #[serde(flatten)]
    pub planning: LinkPlanning,
    /// Fields of [`LinkConfig`], copied to both ends.
    #[serde(flatten)]
    pub settings: Table,
}

#[derive(Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Room {
    pub name: String,
    /// `None` means every camp, including those that are added later.
    pub camps: Option<Vec<String>>,
    /// Those of `camps` that follow only the room's urgent messages, until their operators choose otherwise.
    #[serde(default)]
    pub urgent_only_camps: Vec<String>,
    /// Users as `USER@CAMP`.
    #[serde(default)]
    pub administrators: Vec<String>,
    /// Whether only the administrators may post, until one of them changes that or names others.
    #[serde(default)]
    pub restricted: bool,
    /// Whether every message and change carries its origin's signature. It cannot be changed later.
    #[serde(default)]
    pub signed: bool,
    #[serde(default)]
    pub urgent: bool,
    /// The room's fraction of all messages. Only planning uses it.
    pub traffic_share: Option<f64>,
}

impl Link {
    pub fn get_name(&self) -> String {
        self.name.clone().unwrap_or_else(|| format!("{}-{}", self.a, self.b))
    }

    /// Such a link has `direct_ip` at end `a`, and `sbd` at end `b`.
    pub fn is_sbd(&self) -> bool {
        ["sbd", "direct_ip", "mailbox"].iter().any(|&field| self.settings.contains_key(field))
    }

    fn add_sbd_defaults(&mut self) {
        if self.is_sbd() {
            let defaults = toml::toml! {
                bps = SBD_BPS
                latency_ms = SBD_LATENCY_MS
                jitter = SBD_JITTER
                frame_overhead_bytes = 0
                mtu_bytes = SBD_UPLINK_MTU_BYTES
                mailbox = {}
            };
            self.settings = defaults.into_iter().chain(std::mem::take(&mut self.settings)).collect();
        }
    }

    /// Returns the settings of the connected modem at the end `camp`, with the address of the other end.
    pub fn find_dial(&self, camp: &str) -> Option<DialConfig> {
        let (own, other) = if camp == self.a { (&self.a_dial, &self.b_dial) } else { (&self.b_dial, &self.a_dial) };
        let mut dial = own.clone()?;
        if let Some(other) = other.as_ref().filter(|_| dial.peer_address.is_empty()) {
            dial.peer_address.clone_from(&other.address);
        }
        Some(dial)
    }

    /// Returns the camp and the TNC of each end that has one.
    pub(super) fn list_kiss_ends(&self) -> impl Iterator<Item = (&str, &KissConfig)> {
        let ends = [(&self.a, &self.a_kiss), (&self.b, &self.b_kiss)];
        ends.into_iter().filter_map(|(camp, kiss)| Some((camp.as_str(), kiss.as_ref()?)))
    }
}

impl FederationFile {
    /// Parses the file, and checks its names, its references and the types of its fields.
    pub fn load(path: &Path) -> Result<Self> {
        Self::load_for_roster(path, &Roster::default())
    }

    /// Like [`Self::load`], for a federation that has the camps of `roster`. Their names stay valid, and keep their spelling.
    pub(super) fn load_for_roster(path: &Path, roster: &Roster) -> Result<Self> {
        let mut file: Self = read_toml(path)?;
        let directory = path.parent().unwrap_or(Path::new(""));
        let inline_camp_count = file.camps.len();
        if let Some(camps_file) = &file.camps_file {
            file.camps.extend(read_rows::<Camp>(&directory.join(camps_file), &["name"])?);
        }
        if let Some(links_file) = &file.links_file {
            file.links.extend(read_rows::<Link>(&directory.join(links_file), &["a", "b"])?);
        }
        file.links.iter_mut().for_each(Link::add_sbd_defaults);
        camp_names::unify_spellings(&mut file, roster);
        let rows = &file.camps[inline_camp_count..];
        if let Some(camps_file) = &file.camps_file
            && let Some(note) = rows.iter().find(|row| file.is_probable_note(row, rows))
        {
            bail!(
                "{} is invalid: {:?} looks like a note, a heading or a row of totals, since it has no address, link or net; \
                 delete it, or list it under [[camps]] if it is a camp",
                directory.join(camps_file).display(),
                note.name
            );
        }
        let describe_file = || format!("{} is invalid", path.display());
        file.find_problems().into_result().with_context(describe_file)?;
        camp_names::find_problems(&file, roster).into_result().with_context(describe_file)?;
        file.nets.extend(convert_shared_links(&mut file.links, &file.camps).with_context(describe_file)?);
        file.find_problems().into_result().with_context(describe_file)?;
        Ok(file)
    }

    /// Returns whether `camp` has only a name, or also the total staff of the other `rows`, and this file connects other camps
    /// but never mentions that one.
    fn is_probable_note(&self, camp: &Camp, rows: &[Camp]) -> bool {
        let link_ends = self.links.iter().flat_map(|link| [&link.a, &link.b]);
        let mut connected = link_ends.chain(self.nets.iter().flat_map(|net| &net.stations)).peekable();
        let members = self.rooms.iter().flat_map(|room| room.camps.iter().flatten());
        let Camp { name, public_key: None, address: None, retired: false, keep_config: false, planning, settings } =
            camp
        else {
            return false;
        };
        let staff_sum: u64 = rows.iter().filter_map(|row| row.planning.staff).map(u64::from).sum();
        matches!(planning, CampPlanning { latitude: None, longitude: None, hours: None, .. })
            && planning.staff.is_none_or(|staff| 2 * u64::from(staff) == staff_sum)
            && settings.is_empty()
            && connected.peek().is_some()
            && !connected.chain(members).any(|other| other == name)
    }

    pub(super) fn index_camps(&self) -> HashMap<&String, &Camp> {
        self.camps.iter().map(|camp| (&camp.name, camp)).collect()
    }

    pub fn list_active_camps(&self) -> impl Iterator<Item = &Camp> {
        self.camps.iter().filter(|camp| !camp.retired)
    }

    /// Returns the longest silence of the ends `a` and `b` of `link`, where their adapters limit it.
    pub fn get_keep_alive_intervals_s(link: &Link, [a, b]: [&Camp; 2]) -> [Option<f64>; 2] {
        [(a, b, &link.a_udp, &link.a_kiss), (b, a, &link.b_udp, &link.b_kiss)].map(
            |(camp, peer, udp, kiss)| match udp {
                Some(udp) => udp.keep_alive_s,
                None if kiss.is_none()
                    && !link.is_sbd()
                    && link.find_dial(&camp.name).is_none()
                    && peer.address.is_some() =>
                {
                    build_udp_config(camp, peer).ok()?.keep_alive_s
                }
                None => None,
            },
        )
    }

    /// Returns each link between two camps that are not retired, with its ends `a` and `b`.
    pub fn list_active_links(&self) -> impl Iterator<Item = (&Link, [&Camp; 2])> {
        let camps = self.index_camps();
        let find_active_camp = move |name| camps.get(name).copied().filter(|camp| !camp.retired);
        self.links.iter().filter_map(move |link| Some((link, [find_active_camp(&link.a)?, find_active_camp(&link.b)?])))
    }

    fn find_problems(&self) -> Problems {
        let (mut problems, camps) = (planning::find_problems(self), self.index_camps());
        problems.check_value(!self.camps.is_empty(), "camps", &self.camps, "non-empty");
        problems.check_server_names("camps", self.camps.iter().map(|camp| &camp.name));
        problems.check_names("links", self.links.iter().map(Link::get_name).collect::<Vec<_>>().iter());
        problems.check_names("rooms", self.rooms.iter().map(|room| &room.name));
        for (index, camp) in self.camps.iter().enumerate() {
            problems.record_error(format_args!("camps[{index}] ({})", camp.name), camp.build_config());
        }
        for (index, link) in self.links.iter().enumerate() {
            for (field, name) in [("a", &link.a), ("b", &link.b)] {
                let field = format_args!("links[{index}].{field}");
                problems.check_value(camps.contains_key(name), field, name, "the name of a camp");
            }
            let field = format_args!("links[{index}].loss");
            problems.check_value((0.0..=1.0).contains(&link.loss), field, link.loss, "between 0 and 1");
            problems.record_error(format_args!("links[{index}] ({})", link.get_name()), build_link(link, &link.b));
        }
        problems.check_names("nets", self.nets.iter().map(|net| &net.name));
        for (index, net) in self.nets.iter().enumerate() {
            problems.add_problems(format_args!("nets[{index}] ({})", net.name), net.find_problems(&camps));
        }
        for (index, room) in self.rooms.iter().enumerate() {
            for name in room.camps.iter().flatten() {
                let field = format_args!("an entry of rooms[{index}].camps");
                problems.check_value(camps.contains_key(name), field, name, "the name of a camp");
            }
        }
        problems
    }

    /// Returns the validated configuration of each camp that is neither retired nor keeps its own.
    pub(super) fn build_configs(&self) -> Result<Vec<ServerConfig>> {
        let mut configs = self
            .list_active_camps()
            .filter(|camp| !camp.keep_config)
            .map(Camp::build_config)
            .collect::<Result<Vec<_>>>()?;
        let mut problems = Problems::default();
        for (link, ends) in self.list_active_links() {
            problems.record_error(format_args!("link {}", link.get_name()), add_link(&mut configs, link, ends));
        }
        for config in &mut configs {
            for net in self.nets.iter().filter(|net| net.stations.contains(&config.name)) {
                config.nets.push(net.build_config(&config.name)?);
            }
            problems.add_problems(format_args!("camp {}", config.name), config.find_problems());
        }
        problems.into_result()?;
        Ok(configs)
    }
}

impl Camp {
    /// Returns the camp's configuration without its links.
    pub fn build_config(&self) -> Result<ServerConfig> {
        ensure!(!self.settings.contains_key("links"), "links must be listed in [[links]], outside the camp");
        ensure!(!self.settings.contains_key("nets"), "nets must be listed in [[nets]], outside the camp");
        ensure!(!self.settings.contains_key("versions"), "versions is set by `thicket provision`");
        parse_settings(&self.settings, &[("name", &self.name)], &CAMP_FIELDS)
    }
}

/// Deserializes `settings` together with `extra_fields`. An unknown field's error also lists `entry_fields`, which are
/// those of the entry that holds `settings`.
pub(super) fn parse_settings<T: DeserializeOwned>(
    settings: &Table,
    extra_fields: &[(&str, &str)],
    entry_fields: &[&str],
) -> Result<T> {
    let mut table = settings.clone();
    table.extend(extra_fields.iter().map(|&(name, value)| (name.to_owned(), value.into())));
    table.try_into().map_err(|error: toml::de::Error| match error.to_string().trim() {
        // The error of a nested field has its path on a second line.
        text if text.starts_with("unknown field") && !text.contains('\n') => {
            anyhow!("{text}, `{}`; in a CSV file, a column named notes is ignored", entry_fields.join("`, `"))
        }
        text => anyhow!(text.replace('\n', " ")),
    })
}

pub(super) fn build_link(link: &Link, peer: &str) -> Result<LinkConfig> {
    if let Some(field) = ["peer", "udp", "kiss", "dial"].into_iter().find(|&field| link.settings.contains_key(field)) {
        bail!("{field} differs between the two ends; use a, b, a_udp, b_udp, a_kiss, b_kiss, a_dial or b_dial");
    }
    parse_settings(&link.settings, &[("name", &link.get_name()), ("peer", peer)], &LINK_FIELDS)
}

/// Appends `link` to the configurations of both of its ends.
fn add_link(configs: &mut [ServerConfig], link: &Link, [a, b]: [&Camp; 2]) -> Result<()> {
    let mut has_modem = false;
    let drivers = [&link.a_dial, &link.b_dial].map(|dial| dial.as_ref().map(|dial| dial.driver));
    ensure!(
        drivers[0] == drivers[1] || a.keep_config || b.keep_config,
        "a_dial and b_dial must both be set, with the same driver"
    );
    for (camp, peer, udp, kiss) in [(a, b, &link.a_udp, &link.a_kiss), (b, a, &link.b_udp, &link.b_kiss)] {
        let Some(config) = configs.iter_mut().find(|config| config.name == camp.name) else { continue };
        let mut end = LinkConfig {
            udp: udp.clone(),
            kiss: kiss.clone(),
            dial: link.find_dial(&camp.name).map(Box::new),
            ..build_link(link, &peer.name)?
        };
        if link.is_sbd() {
            select_sbd_adapter(&mut end, camp.name == link.a)?;
        } else if udp.is_none() && kiss.is_none() && end.dial.is_none() {
            end.udp = Some(build_udp_config(camp, peer)?);
        }
        end.modem = end.modem.filter(|name| config.modems.iter().any(|modem| modem.name == *name));
        has_modem |= end.modem.is_some();
        config.links.push(end);
    }
    match link.settings.get("modem") {
        Some(modem) if !has_modem && !a.keep_config && !b.keep_config => {
            bail!("modem is {modem}, which neither {:?} nor {:?} lists", a.name, b.name)
        }
        _ => Ok(()),
    }
}

/// `link` has the adapters of both ends.
fn select_sbd_adapter(link: &mut LinkConfig, is_hub: bool) -> Result<()> {
    let (sbd, direct_ip) = (link.sbd.take(), link.direct_ip.take());
    if is_hub {
        link.direct_ip = Some(direct_ip.context("direct_ip is missing; it says how camp a reaches the gateway")?);
    } else {
        let sbd = sbd.context("sbd is missing; it says where the modem of camp b is")?;
        link.sbd = Some(SbdConfig { imei: sbd.imei.or(direct_ip.map(|config| config.imei)), ..sbd });
    }
    Ok(())
}

fn build_udp_config(camp: &Camp, peer: &Camp) -> Result<UdpConfig> {
    let known_address = camp.address.as_ref().or(peer.address.as_ref()).with_context(|| {
        let names = [&camp.name, &peer.name];
        format!(
            "camp {:?} has no address, and neither has {:?}; set one, or set a_udp or a_kiss, and b_udp or b_kiss",
            names[0], names[1]
        )
    })?;
    let ip_address = known_address.get_ip_address().or_else(|| peer.address.as_ref()?.get_ip_address());
    // A modem's interface may come and go, so only a loopback address is bound directly.
    let bind_ip = match ip_address.map(|address| address.ip()) {
        Some(ip) if ip.is_loopback() => ip,
        Some(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
        _ => Ipv4Addr::UNSPECIFIED.into(),
    };
    Ok(UdpConfig {
        bind: SocketAddr::new(bind_ip, camp.address.as_ref().map_or(0, RemoteAddress::get_port)),
        remote: peer.address.clone(),
        keep_alive_s: camp.address.is_none().then_some(NAT_KEEP_ALIVE_S),
    })
}
