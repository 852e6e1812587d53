//! Brings the roster's rooms in line with the federation file.

use std::collections::{BTreeSet, HashMap, HashSet};

use thicket_core::directory::normalize_room_name;

use super::confusables::ConfusableNames;
use super::{FederationFile, Room};
use crate::accounts::normalize_account_name;
use crate::problems::Problems;
use crate::roster::{Roster, RosterRoom};

/// Adds and changes the rooms of `roster`, which has all its servers. Returns those that need a signed update.
pub(super) fn update_rooms(
    file: &FederationFile,
    roster: &mut Roster,
    is_founding: bool,
) -> Result<Vec<RosterRoom>, Problems> {
    let (mut problems, mut changed_rooms) = (Problems::default(), Vec::new());
    let listed_names = HashSet::<_>::from_iter(file.rooms.iter().map(|room| &room.name));
    for room in roster.rooms.iter().filter(|room| !listed_names.contains(&room.name)) {
        problems.add_problem(format!("room {:?} is missing; to close it, set camps = []", room.name));
    }
    let indexes: HashMap<_, _> = roster.rooms.iter().map(|room| room.name.clone()).zip(0..).collect();
    let mut names = ConfusableNames::from_iter(roster.rooms.iter().map(|room| &room.name));
    let active_camps = roster.servers.iter().filter(|server| !server.retired).map(|server| server.name.clone());
    let active_camps = HashSet::from_iter(active_camps);
    for room in &file.rooms {
        let mut entry = build_entry(file, room);
        let index = indexes.get(&room.name).copied().unwrap_or(roster.rooms.len());
        if index == roster.rooms.len()
            && let Some(other) = names.insert_name(&room.name)
        {
            problems.add_problem(format!("room {:?}: the name looks like that of room {other:?}", room.name));
        }
        problems.add_problems(format_args!("room {:?}", room.name), find_problems(&entry, roster, index));
        let founding_names = roster.rooms.get(index).map_or(&[][..], |current| &current.urgent_only_servers);
        if !is_founding && BTreeSet::from_iter(founding_names) != BTreeSet::from_iter(&entry.urgent_only_servers) {
            problems.add_problem(format!(
                "room {:?}: urgent_only_camps must stay {founding_names:?}, as at the founding; a camp's operator changes it with \
                 `thicket room follow`",
                room.name
            ));
        }
        if roster.rooms.get(index).is_some_and(|current| current.signed != room.signed) {
            problems.add_problem(format!(
                "room {:?}: signed must stay {}, as when the room was added; add a room with another name instead",
                room.name, !room.signed
            ));
        }
        match roster.rooms.get(index) {
            Some(current) if is_unchanged(&active_camps, current, &entry) => continue,
            Some(current) => {
                entry.version = current.version.saturating_add(1);
                entry.unrestricted_version = (!current.restricted).then_some(current.version);
            }
            None => entry.version = u16::from(!is_founding),
        }
        changed_rooms.extend((!is_founding).then(|| entry.clone()));
        roster.put_room(index, entry);
    }
    problems.into_result().map(|()| changed_rooms)
}

fn build_entry(file: &FederationFile, room: &Room) -> RosterRoom {
    let list_all_camps = || file.list_active_camps().map(|camp| camp.name.clone()).collect();
    RosterRoom {
        name: room.name.clone(),
        servers: room.camps.clone().unwrap_or_else(list_all_camps),
        urgent_only_servers: room.urgent_only_camps.clone(),
        urgent: room.urgent,
        administrators: room.administrators.clone(),
        restricted: room.restricted,
        signed: room.signed,
        ..RosterRoom::default()
    }
}

/// Ignores retired camps: their retirement already removes them from every room.
fn is_unchanged(active_camps: &HashSet<String>, current: &RosterRoom, entry: &RosterRoom) -> bool {
    let describe_room = |room: &RosterRoom| {
        let servers = BTreeSet::from_iter(room.servers.iter().filter(|name| active_camps.contains(*name)).cloned());
        (servers, room.urgent, room.restricted, BTreeSet::from_iter(room.administrators.clone()))
    };
    describe_room(current) == describe_room(entry)
}

/// Checks `entry`, which is to be stored at `index` of the rooms of `roster`.
fn find_problems(entry: &RosterRoom, roster: &Roster, index: usize) -> Problems {
    let mut problems = Problems::default();
    if index == roster.rooms.len() {
        problems.record_error("name", normalize_room_name(&entry.name));
    }
    for address in &entry.administrators {
        if let Some(user) = problems.record_error("administrators", roster.parse_user(address)) {
            let context = format_args!("administrators has {address:?}, but each entry is one USER@CAMP");
            problems.record_error(context, normalize_account_name(&user.name));
            let is_listed = roster
                .get_server(user.server)
                .is_some_and(|server| server.retired || entry.servers.contains(&server.name));
            problems.check_value(is_listed, "an entry of administrators", address, "a user of one of the room's camps");
        }
    }
    for name in entry.urgent_only_servers.iter().filter(|_| index == roster.rooms.len()) {
        problems.check_value(
            entry.servers.contains(name),
            "an entry of urgent_only_camps",
            name,
            "one of the room's camps",
        );
    }
    let has_poster = !entry.restricted || !entry.administrators.is_empty();
    problems.check_value(has_poster, "administrators", &entry.administrators, "non-empty if restricted is true");
    problems
}
