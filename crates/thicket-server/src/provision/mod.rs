//! Writes the roster, each camp's directory and the signed updates from a federation file.
//!
//! The roster in the output directory records the federation's state, so a second run changes only what the file does.

mod camp_files;
mod camp_names;
mod confusables;
mod connections;
mod file;
mod nets;
pub mod planning;
mod rebuild;
mod rooms;
mod spreadsheet;

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
pub use file::{Camp, FederationFile, Link, Room};
pub use nets::Net;
pub use rebuild::{FEDERATION_FILE_NAME, ServerExport, rebuild_directory, replace_coalition_key};
use thicket_core::{Key, Layout, ServerId, plan_layout};

use crate::config::{LinkConfig, NetConfig, ServerConfig};
use crate::files::{create_directory, read_text, write_text};
use crate::keys::{CoalitionKey, PublicKey, ServerKey};
use crate::problems::Problems;
use crate::roster::{ConnectionUpdate, Roster, RosterHistory, RosterRoom, RosterServer, Update, format_update_file};

pub const COALITION_KEY_FILE_NAME: &str = "coalition.key";
pub const UPDATE_FILE_NAME: &str = "roster-updates.txt";
pub const CAMPS_DIRECTORY_NAME: &str = "camps";
pub const ROSTER_FILE_NAME: &str = "roster.toml";
const HISTORY_FILE_NAME: &str = "roster-history.txt";
const KEY_FILE_NAME: &str = "server.key";

#[derive(Debug, Default)]
pub struct ProvisionSummary {
    /// Whether this run created the roster.
    pub is_new_federation: bool,
    /// The entries that this run added to an existing roster or changed in it.
    pub changed_entries: Vec<RosterServer>,
    /// The same for its rooms.
    pub changed_rooms: Vec<RosterRoom>,
    /// The same for its links and nets.
    pub changed_connections: Vec<ConnectionUpdate>,
    /// The camps whose configuration file is new, or has changes that the updates do not carry.
    pub changed_camps: Vec<String>,
    /// The other camps that have a neighbour with a new key. After a disk loss, only their roster file lets them reach it.
    pub neighbors_of_rekeyed_camps: Vec<String>,
}

/// Validates everything before it writes anything. Never replaces a key file.
pub fn provision_federation(
    federation_path: &Path,
    output_directory: &Path,
    coalition_key_path: &Path,
) -> Result<ProvisionSummary> {
    let roster_path = output_directory.join(ROSTER_FILE_NAME);
    let camps_directory = output_directory.join(CAMPS_DIRECTORY_NAME);
    let previous = roster_path.try_exists()?.then(|| Roster::load(&roster_path)).transpose()?;
    let file = &FederationFile::load_for_roster(federation_path, previous.as_ref().unwrap_or(&Roster::default()))?;
    let mut configs = file.build_configs()?;
    let mut summary = ProvisionSummary { is_new_federation: previous.is_none(), ..ProvisionSummary::default() };

    if summary.is_new_federation {
        check_no_earlier_federation(file, &camps_directory)?;
    }

    let is_new_key = summary.is_new_federation && !coalition_key_path.try_exists()?;
    let coalition_key = if is_new_key { CoalitionKey::generate() } else { CoalitionKey::load(coalition_key_path)? };
    let mut roster = previous.unwrap_or_else(|| build_empty_roster(file, Some(coalition_key.get_public_key())));
    ensure!(
        roster.coalition_key == Some(coalition_key.get_public_key()),
        "{} is not the coalition_key of {}",
        coalition_key_path.display(),
        roster_path.display()
    );
    let conflicts = find_forbidden_changes(file, &roster).into_result();
    conflicts.with_context(|| format!("the file conflicts with {}", roster_path.display()))?;
    if roster.connections.is_empty() {
        let existing = Vec::from_iter(
            roster.servers.iter().filter_map(|server| camp_files::read_config(&camps_directory, &server.name)),
        );
        connections::record_existing_connections(&mut roster, &existing);
    }
    let (previous_roster, mut new_keys) = (roster.clone(), Vec::new());
    summary.changed_connections = connections::update_connections(file, &mut configs, &mut roster)?;
    for camp in &file.camps {
        let public_key = match camp.public_key.or(roster.find_entry(&camp.name).map(|entry| entry.public_key)) {
            Some(public_key) => public_key,
            None => prepare_key(camps_directory.join(&camp.name).join(KEY_FILE_NAME), &mut new_keys)?,
        };
        let entry = RosterServer { retired: camp.retired, ..RosterServer::new(&camp.name, public_key) };
        if summary.is_new_federation {
            roster.servers.push(entry);
        } else {
            summary.changed_entries.extend(update_entry(&mut roster, entry));
        }
    }
    summary.changed_rooms = rooms::update_rooms(file, &mut roster, summary.is_new_federation)?;
    roster.find_problems().into_result()?;
    if summary.is_new_federation {
        roster.layout = plan_roster_layout(&roster, &configs)?;
    }
    roster.list_updates().iter().try_for_each(Update::check_length)?;
    let history_path = output_directory.join(HISTORY_FILE_NAME);
    let history_text = history_path.try_exists()?.then(|| read_text(&history_path)).transpose()?.unwrap_or_default();
    let mut history = RosterHistory::parse_lines(&history_text);
    history.record_superseded(&previous_roster, &roster);
    let history_text = history.format_lines();

    for camp in &file.camps {
        create_directory(&camps_directory.join(&camp.name))?;
    }
    if is_new_key {
        coalition_key.save(coalition_key_path)?;
    }
    new_keys.iter().try_for_each(|(path, key)| key.save(path))?;
    if !history_text.is_empty() {
        write_text(&history_path, &history_text)?;
    }
    roster.save(&roster_path)?;
    let updates = format_update_file(&roster, &coalition_key);
    if !updates.is_empty() {
        write_text(&output_directory.join(UPDATE_FILE_NAME), &(updates + &history_text))?;
    }
    summary.changed_camps =
        camp_files::write_camp_files(&camps_directory, &configs, roster.clone(), &summary.changed_connections)?;
    let is_rekeyed = |name: &String| {
        let keys = [&previous_roster, &roster].map(|roster| roster.find_entry(name).map(|entry| entry.public_key));
        keys[0] != keys[1]
    };
    let neighbors = configs.iter().filter(|config| {
        let stations = config.nets.iter().flat_map(NetConfig::list_stations);
        !summary.changed_camps.contains(&config.name)
            && config.links.iter().map(|link| &link.peer).chain(stations).any(is_rekeyed)
    });
    summary.neighbors_of_rekeyed_camps = neighbors.map(|config| config.name.clone()).collect();
    Ok(summary)
}

/// Fails if a camp's directory belongs to a federation whose roster is lost. No server of it could start with a new one's files.
fn check_no_earlier_federation(file: &FederationFile, camps_directory: &Path) -> Result<()> {
    for path in file.camps.iter().map(|camp| camps_directory.join(&camp.name).join(ROSTER_FILE_NAME)) {
        ensure!(
            !path.try_exists()?,
            "{} belongs to an existing federation, but the output directory has no {ROSTER_FILE_NAME}; recover it with \
             `thicket roster export` and `thicket roster rebuild`, or found a new federation in an empty directory",
            path.display()
        );
    }
    Ok(())
}

/// Returns the roster of a new federation whose camps have `configs`, with the keys of `get_public_key` and no coalition key.
pub fn build_founding_roster(
    file: &FederationFile,
    configs: &[ServerConfig],
    get_public_key: impl Fn(&str) -> PublicKey,
) -> Result<Roster> {
    let build_entry = |camp: &Camp| RosterServer {
        retired: camp.retired,
        ..RosterServer::new(&camp.name, get_public_key(&camp.name))
    };
    let mut roster = Roster { servers: file.camps.iter().map(build_entry).collect(), ..build_empty_roster(file, None) };
    rooms::update_rooms(file, &mut roster, true)?;
    roster.find_problems().into_result()?;
    roster.layout = plan_roster_layout(&roster, configs)?;
    Ok(roster)
}

fn plan_roster_layout(roster: &Roster, configs: &[ServerConfig]) -> Result<Option<Layout>> {
    let ids: HashMap<_, _> = roster.servers.iter().map(|server| &server.name).zip(0..=u16::MAX).collect();
    let mut links_by_server = vec![Vec::new(); roster.servers.len()];
    for config in configs {
        let convert_link =
            |link: &LinkConfig| link.to_core_config(ServerId(ids[&link.peer]), Key::default(), &config.modems);
        links_by_server[usize::from(ids[&config.name])] = config.links.iter().map(convert_link).collect();
    }
    Ok(plan_layout(&roster.build_federation()?, &links_by_server))
}

/// Returns a roster with the settings of `file`, and no servers or rooms.
fn build_empty_roster(file: &FederationFile, coalition_key: Option<PublicKey>) -> Roster {
    let defaults = Roster::default();
    Roster {
        coalition_key,
        tree_count: file.tree_count.unwrap_or(defaults.tree_count),
        redundancy: file.redundancy.unwrap_or(defaults.redundancy),
        ..defaults
    }
}

/// Finds the changes that would make new configurations incompatible with running servers.
fn find_forbidden_changes(file: &FederationFile, roster: &Roster) -> Problems {
    let mut problems = Problems::default();
    for (field, value, fixed_value) in
        [("tree_count", file.tree_count, roster.tree_count), ("redundancy", file.redundancy, roster.redundancy)]
    {
        let value = value.unwrap_or(fixed_value);
        problems.check_value(value == fixed_value, field, value, format_args!("{fixed_value}, as at the founding"));
    }
    let camps = file.index_camps();
    for server in roster.servers.iter().filter(|server| !server.retired && !camps.contains_key(&server.name)) {
        problems.add_problem(format!("camp {:?} is missing; to remove it, set retired = true", server.name));
    }
    for camp in file.list_active_camps() {
        if roster.find_entry(&camp.name).is_some_and(|entry| entry.retired) {
            problems.add_problem(format!("camp {:?} is retired permanently; add it under a new name", camp.name));
        }
        let is_current = camp.public_key == roster.find_entry(&camp.name).map(|entry| entry.public_key);
        let replaced_keys = roster.replaced_keys.get(&camp.name).filter(|_| !is_current);
        if let Some(key) = camp.public_key.filter(|key| replaced_keys.is_some_and(|keys| keys.contains(key))) {
            problems.add_problem(format!(
                "camp {:?}: public_key {key} has been replaced, and may be stolen; use the present key or generate another",
                camp.name
            ));
        }
    }
    problems
}

/// Returns the public half of the key at `path`, which an interrupted run may have left, or adds a key to `new_keys`.
fn prepare_key(path: PathBuf, new_keys: &mut Vec<(PathBuf, ServerKey)>) -> Result<PublicKey> {
    if path.try_exists()? {
        return Ok(ServerKey::load(&path)?.get_public_key());
    }
    let key = ServerKey::generate();
    let public_key = key.get_public_key();
    new_keys.push((path, key));
    Ok(public_key)
}

/// Stores `entry` with the next version and returns it, unless `roster` already has its key and retirement.
fn update_entry(roster: &mut Roster, mut entry: RosterServer) -> Option<RosterServer> {
    match roster.servers.iter_mut().find(|current| current.name == entry.name) {
        Some(current) if (current.public_key, current.retired) == (entry.public_key, entry.retired) => return None,
        Some(current) => {
            entry.version = current.version.saturating_add(1);
            let previous = std::mem::replace(current, entry.clone());
            roster.record_replaced_key(&previous);
        }
        None => {
            entry.version = 1;
            roster.servers.push(entry.clone());
        }
    }
    Some(entry)
}
