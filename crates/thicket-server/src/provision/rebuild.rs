//! Rebuilds the coordinator's directory from what servers export, and replaces the coalition's key.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use toml::{Table, Value};

use super::connections::record_existing_connections;
use super::{COALITION_KEY_FILE_NAME, ROSTER_FILE_NAME};
use crate::config::{LinkConfig, NetConfig, ServerConfig};
use crate::connections::apply_entry;
use crate::files::{create_directory, read_toml, write_toml};
use crate::keys::{CoalitionKey, PublicKey};
use crate::loaded_config::LoadedFiles;
use crate::roster::{Connection, Dispute, DisputedNumber, Roster, RosterServer};

pub const FEDERATION_FILE_NAME: &str = "federation.toml";

/// What one server knows of the federation. It holds no secret.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServerExport {
    /// The stored roster updates, in hexadecimal.
    updates: Vec<String>,
    roster: Roster,
    config: ServerConfig,
}

impl ServerExport {
    pub fn read_from_server(config_path: &Path) -> Result<Self> {
        let files = LoadedFiles::load(ServerConfig::load(config_path)?)?;
        let updates = files.read_roster_payloads()?.iter().map(hex::encode).collect();
        // Unlike `ServerConfig::load`, this keeps relative paths.
        let (sources, roster) = (&files.connections, files.read_effective_roster()?);
        let mut config = sources.local.apply_devices(&read_toml(config_path)?);
        // The federation file is to say what the coordinator has signed, even if that is still on trial here.
        let pending = Vec::from_iter(roster.connections.values().filter(|update| sources.is_pending(update)));
        for update in sources.list_updates(&pending) {
            apply_entry(&mut config, &update.entry, &sources.local.devices)
                .with_context(|| format!("cannot export {update}"))?;
        }
        Ok(Self { updates, roster: files.base_roster, config })
    }

    pub fn format_toml(&self) -> Result<String> {
        Ok(toml::to_string(self)?)
    }
}

/// Writes the roster and a federation file to `output_directory`, which has neither. Returns the disputed numbers,
/// which the new roster retires.
pub fn rebuild_directory(exports: &[ServerExport], output_directory: &Path) -> Result<Vec<Dispute>> {
    let [roster_path, file_path] = [ROSTER_FILE_NAME, FEDERATION_FILE_NAME].map(|name| output_directory.join(name));
    for path in [&roster_path, &file_path] {
        ensure!(!path.try_exists()?, "{} exists; rebuild into a new directory", path.display());
    }
    let mut roster = merge_rosters(exports)?;
    let disputes = std::mem::take(&mut roster.disputes);
    for dispute in &disputes {
        let version = match dispute.number {
            DisputedNumber::Server(server) => {
                let entry = &mut roster.servers[usize::from(server.0)];
                entry.retired = true;
                &mut entry.version
            }
            DisputedNumber::Room(index) => &mut roster.rooms[usize::from(index)].version,
        };
        *version = version.saturating_add(1);
    }
    roster.find_problems().into_result()?;
    record_existing_connections(&mut roster, exports.iter().map(|export| &export.config));
    let file = build_federation_file(&roster, exports)?;
    create_directory(output_directory)?;
    write_toml(&file_path, &file)?;
    roster.save(&roster_path)?;
    Ok(disputes)
}

/// Applies every export's updates to the latest of their roster files.
fn merge_rosters(exports: &[ServerExport]) -> Result<Roster> {
    let count_changes = |roster: &&Roster| {
        let versions =
            roster.servers.iter().map(|entry| entry.version).chain(roster.rooms.iter().map(|room| room.version));
        let versions = versions.chain(roster.connections.values().map(|update| update.version));
        (roster.founding_key.is_some(), versions.map(u64::from).sum::<u64>())
    };
    let latest = exports.iter().map(|export| &export.roster).max_by_key(count_changes);
    let mut roster = latest.context("no export was given")?.clone();
    let mut payloads = Vec::new();
    for ServerExport { updates, roster: other, config } in exports {
        let name = &config.name;
        ensure!(
            other.get_founding_key() == roster.get_founding_key(),
            "the export of {name:?} is from another federation"
        );
        for update in updates {
            payloads
                .push(hex::decode(update).with_context(|| format!("the export of {name:?} has an invalid update"))?);
        }
    }
    roster.apply_updates(&payloads);
    Ok(roster)
}

fn build_federation_file(roster: &Roster, exports: &[ServerExport]) -> Result<Table> {
    let find_config = |name: &str| exports.iter().map(|export| &export.config).find(|config| config.name == name);
    let (mut camps, mut links, mut nets) = (Vec::new(), Vec::<Table>::new(), Vec::new());
    for entry in &roster.servers {
        let config = find_config(&entry.name);
        camps.push(build_camp(entry, config)?);
        for link in
            config.iter().flat_map(|config| &config.links).filter(|link| roster.find_server(&link.peer).is_some())
        {
            add_link_end(&mut links, &entry.name, link)?;
        }
        for net in config.iter().flat_map(|config| &config.nets) {
            add_station(&mut nets, roster, &entry.name, net)?;
        }
    }
    let rooms = roster.rooms.iter().map(|room| {
        let (name, camps, urgent) = (room.name.clone(), room.servers.clone(), room.urgent);
        let (administrators, restricted, signed) = (room.administrators.clone(), room.restricted, room.signed);
        let mut table = toml::toml! { name = name
        urgent = urgent
        administrators = administrators
        restricted = restricted
        signed = signed };
        if !room.urgent_only_servers.is_empty() {
            table.insert("urgent_only_camps".to_owned(), room.urgent_only_servers.clone().into());
        }
        // A room of every camp also gets the camps that are added later.
        if !roster.servers.iter().all(|server| server.retired || camps.contains(&server.name)) {
            table.insert("camps".to_owned(), camps.into());
        }
        table
    });
    Ok(Table::from_iter([
        ("tree_count".to_owned(), Value::try_from(roster.tree_count)?),
        ("redundancy".to_owned(), Value::try_from(roster.redundancy)?),
        ("camps".to_owned(), camps.into()),
        ("links".to_owned(), links.into()),
        ("nets".to_owned(), nets.into()),
        ("rooms".to_owned(), rooms.collect::<Vec<_>>().into()),
    ]))
}

fn build_camp(entry: &RosterServer, config: Option<&ServerConfig>) -> Result<Table> {
    let mut camp = config.map(Table::try_from).transpose()?.unwrap_or_default();
    camp.remove("links");
    camp.remove("nets");
    camp.remove("versions");
    camp.insert("name".to_owned(), entry.name.as_str().into());
    camp.insert("public_key".to_owned(), entry.public_key.to_string().into());
    let flags = [("retired", entry.retired), ("keep_config", config.is_none() && !entry.retired)];
    camp.extend(flags.into_iter().filter(|(_, is_set)| *is_set).map(|(field, _)| (field.to_owned(), true.into())));
    Ok(camp)
}

/// Adds the end of `link` at `camp` to the entry that the other end has made, or to a new entry.
fn add_link_end(links: &mut Vec<Table>, camp: &str, link: &LinkConfig) -> Result<()> {
    let has_fields = |table: &Table, fields: [(&str, &str); 3]| {
        fields.iter().all(|(field, value)| table.get(*field).and_then(Value::as_str) == Some(value))
    };
    // Otherwise the end that comes first is `a`.
    let has_end_a = links.iter().any(|table| has_fields(table, [("name", &link.name), ("a", &link.peer), ("b", camp)]));
    let (end, a, b) = if has_end_a || link.sbd.is_some() { ("b", &*link.peer, camp) } else { ("a", camp, &*link.peer) };
    let index = links.iter().position(|table| has_fields(table, [("name", &link.name), ("a", a), ("b", b)]));
    let index = index.unwrap_or_else(|| {
        links.push(Table::from_iter([("a".to_owned(), a.into()), ("b".to_owned(), b.into())]));
        links.len() - 1
    });
    for (field, value) in Table::try_from(link)?.into_iter().filter(|(field, _)| field != "peer") {
        let field = if ["udp", "kiss", "dial"].contains(&field.as_str()) { format!("{end}_{field}") } else { field };
        links[index].entry(field).or_insert(value);
    }
    Ok(())
}

/// Adds the radio of `camp` to the entry for `net`, which the first of its stations makes.
fn add_station(nets: &mut Vec<Table>, roster: &Roster, camp: &str, net: &NetConfig) -> Result<()> {
    let latest = roster.connections.values().find_map(|update| match &update.entry {
        Connection::Net(entry) if entry.net.name == net.name => Some(entry),
        _ => None,
    });
    let latest = latest.expect("the roster has the nets of all exports");
    if !latest.has_member(&camp.to_owned()) {
        return Ok(());
    }
    let stations = latest.net.list_stations().filter(|station| latest.has_member(station)).cloned().collect();
    let mut settings = Table::try_from(NetConfig { stations, later_stations: Vec::new(), ..net.clone() })?;
    let take_field = |field: &str| Some((field.to_owned(), settings.remove(field)?));
    let radio: Table = ["udp", "kiss", "ardop", "budget"].into_iter().filter_map(take_field).collect();
    let index = nets.iter().position(|other| other["name"] == settings["name"]).unwrap_or_else(|| {
        nets.push(settings);
        nets.len() - 1
    });
    if let Value::Table(radios) = nets[index].entry("radios").or_insert(Table::new().into()) {
        radios.insert(camp.to_owned(), radio.into());
    }
    Ok(())
}

/// Gives the roster in `output_directory` a new coalition key, and returns its public half. The previous key file, if
/// there is one, gets the extension `old`.
pub fn replace_coalition_key(output_directory: &Path, key_path: Option<&Path>) -> Result<PublicKey> {
    let key_path = key_path.map_or_else(|| output_directory.join(COALITION_KEY_FILE_NAME), Path::to_owned);
    let roster_path = output_directory.join(ROSTER_FILE_NAME);
    let (mut roster, key) = (Roster::load(&roster_path)?, CoalitionKey::generate());
    roster.replace_coalition_key(key.get_public_key())?;
    if key_path.try_exists()? {
        let public_key = CoalitionKey::load(&key_path)?.get_public_key().to_string();
        let old_path = key_path.with_added_extension(format!("{}.old", &public_key[..8]));
        fs::rename(&key_path, &old_path).with_context(|| format!("cannot create {}", old_path.display()))?;
    }
    key.save(&key_path)?;
    roster.save(&roster_path)?;
    Ok(key.get_public_key())
}
