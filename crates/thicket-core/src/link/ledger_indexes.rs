//! Gives each link and modem the index under which its spending is stored, whatever its position in the configuration.
//!
//! The index follows the name. A budget with an unknown name takes over the fullest ledger whose name is gone, so that
//! renaming does not reset it. The name that is gone keeps a copy, in case it was another link and returns. A link that
//! keeps its name and gets another peer takes its spending along.

use std::collections::BTreeMap;

use super::medium::allowance::Ledger;
use crate::config::Config;
use crate::message::ServerId;
use crate::storage::{StateKey, StorageError, Store, StoredState};

/// By position in the configuration. The index of a link counts among the links to its peer.
#[derive(Default)]
pub(super) struct LedgerIndexes {
    pub links: Vec<usize>,
    pub modems: Vec<usize>,
}

/// The stored names by index: of the links to each peer, and under `None` of the modems. State version 4 has none.
type LedgerNames = BTreeMap<Option<ServerId>, BTreeMap<usize, String>>;

/// By peer and name: the index that another name has taken over, and its ledger at that time.
type ReplacedLedgers = BTreeMap<(Option<ServerId>, String), (usize, Ledger)>;

/// The name of a link or a modem, and whether it has a budget.
type Owner<'a> = (&'a str, bool);

/// Returns the index of each of `owners`, and enters it in `names`. `spent_bytes` has the stored ledgers by index.
fn assign_indexes(
    owners: &[Owner],
    names: &mut BTreeMap<usize, String>,
    spent_bytes: &BTreeMap<usize, u64>,
) -> Vec<usize> {
    let is_first = names.is_empty();
    let mut indexes = Vec::from_iter(owners.iter().enumerate().map(|(position, &(name, has_budget))| {
        let named = names.iter().find(|(_, other)| *other == name).map(|(&index, _)| index);
        // Ledgers without names are stored by position.
        named.or((is_first && has_budget == spent_bytes.contains_key(&position)).then_some(position))
    }));
    for (position, &(name, has_budget)) in owners.iter().enumerate() {
        let is_free = |index: &usize| !indexes.contains(&Some(*index));
        let orphans = spent_bytes.iter().filter(|(index, _)| has_budget && is_free(index));
        let inherited = orphans.max_by_key(|&(_, bytes)| bytes).map(|(&index, _)| index);
        let unused =
            (0..).find(|index| is_free(index) && !names.contains_key(index) && !spent_bytes.contains_key(index));
        indexes[position] = indexes[position].or(inherited).or(unused);
        names.extend(indexes[position].map(|index| (index, name.to_owned())));
    }
    indexes.into_iter().flatten().collect()
}

/// Stores a copy of each ledger that has changed its name, and adds such a copy to the ledger of a name that has returned.
/// Returns the latter ledgers.
fn move_replaced_ledgers(
    stored: &StoredState,
    store: &mut Store,
    [old_names, new_names]: [&LedgerNames; 2],
) -> Result<BTreeMap<StateKey, Ledger>, StorageError> {
    let mut replaced: ReplacedLedgers = stored.get_value(StateKey::ReplacedLedgers)?.unwrap_or_default();
    let mut returned = BTreeMap::new();
    for (&peer, names) in new_names {
        let get_key = |index| peer.map_or(StateKey::ModemLedger(index), |peer| StateKey::LinkLedger(peer, index));
        let read_ledger = |index| stored.get_value::<Ledger>(get_key(index)).map(Option::unwrap_or_default);
        for (&index, name) in names.iter().filter(|(_, name)| !name.is_empty()) {
            let mut ledger = read_ledger(index)?;
            if let Some(old_name) = old_names.get(&peer).and_then(|names| names.get(&index)).filter(|old| *old != name)
            {
                replaced.insert((peer, old_name.clone()), (index, ledger.clone()));
            }
            // At its old index, the ledger still includes the copy.
            if let Some((old_index, copy)) = replaced.remove(&(peer, name.clone())).filter(|copy| copy.0 != index) {
                ledger.add_replaced(&copy, &read_ledger(old_index)?);
                store.put_value(get_key(index), &ledger);
                returned.insert(get_key(index), ledger);
            }
        }
    }
    match replaced.is_empty() {
        true => store.delete_value(StateKey::ReplacedLedgers),
        false => store.put_value(StateKey::ReplacedLedgers, &replaced),
    }
    Ok(returned)
}

/// Finds each link that has moved to another peer, and returns its position in `config`, its old peer and its old index. That
/// index gets an empty name and is not used again, because the old peer may still have a record of it.
fn remove_moved_links(config: &Config, names: &mut LedgerNames) -> Vec<(usize, ServerId, usize)> {
    let mut moved = Vec::new();
    for (peer, names) in names.iter_mut().filter_map(|(peer, names)| Some(((*peer)?, names))) {
        for (&index, name) in names.iter_mut().filter(|(_, name)| !name.is_empty()) {
            let is_kept = config.links.iter().any(|link| link.peer == peer && *link.name == **name);
            if let Some(position) = config.links.iter().position(|link| !is_kept && *link.name == **name) {
                moved.push((position, peer, index));
                name.clear();
            }
        }
    }
    moved
}

impl LedgerIndexes {
    /// Stores the names if they have changed. Also returns the ledgers that then differ from those in `stored`.
    pub fn load(
        config: &Config,
        stored: &StoredState,
        store: &mut Store,
    ) -> Result<(Self, BTreeMap<StateKey, Ledger>), StorageError> {
        let mut spent_bytes = BTreeMap::<_, BTreeMap<_, _>>::new();
        for key in stored.list_keys() {
            let (peer, index) = match key {
                StateKey::LinkLedger(peer, index) => (Some(peer), index),
                StateKey::ModemLedger(index) => (None, index),
                _ => continue,
            };
            let ledger: Ledger = stored.get_value(key)?.unwrap_or_default();
            spent_bytes.entry(peer).or_default().insert(index, ledger.count_window_bytes());
        }
        let mut owners = BTreeMap::<_, Vec<Owner>>::new();
        let links = config.links.iter().map(|link| (Some(link.peer), (&*link.name, link.budget.is_some())));
        let modems = config.modems.iter().map(|modem| (None, (&*modem.name, modem.budget.is_some())));
        links.chain(modems).for_each(|(peer, owner)| owners.entry(peer).or_default().push(owner));

        let stored_names: LedgerNames = stored.get_value(StateKey::LedgerNames)?.unwrap_or_default();
        let mut names = stored_names.clone();
        let moved_links = remove_moved_links(config, &mut names);
        for &(_, peer, index) in &moved_links {
            spent_bytes.entry(Some(peer)).or_default().remove(&index);
        }
        let mut indexes = BTreeMap::from_iter(owners.into_iter().map(|(peer, owners)| {
            (
                peer,
                assign_indexes(&owners, names.entry(peer).or_default(), spent_bytes.entry(peer).or_default())
                    .into_iter(),
            )
        }));
        let mut returned = BTreeMap::new();
        if names != stored_names {
            returned = move_replaced_ledgers(stored, store, [&stored_names, &names])?;
            store.put_value(StateKey::LedgerNames, &names);
        }
        let links = Vec::from_iter(config.links.iter().filter_map(|link| indexes.get_mut(&Some(link.peer))?.next()));
        for (position, old_peer, old_index) in moved_links {
            let old_key = StateKey::LinkLedger(old_peer, old_index);
            let key = StateKey::LinkLedger(config.links[position].peer, links[position]);
            let ledger = returned.entry(key).or_insert(stored.get_value(key)?.unwrap_or_default());
            ledger.add_replaced(&stored.get_value(old_key)?.unwrap_or_default(), &Ledger::default());
            store.put_value(key, ledger);
            store.delete_value(old_key);
        }
        Ok((Self { links, modems: indexes.remove(&None).into_iter().flatten().collect() }, returned))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use super::*;
    use crate::link::Links;
    use crate::{Budget, Federation, Instant, LinkConfig, LinkId, MemoryStorage, ModemConfig};

    const BUDGET: Budget = Budget { bytes: 100_000, window: Duration::from_secs(86_400) };

    /// Starts with a link to one peer for each of `names`, and spends 10,000 bytes on the last. Each link but `radio` has a budget,
    /// or has a modem with one if `uses_modems`. A name that ends with `@` leads to another peer. Returns what the last had spent before, in units of 10,000 bytes.
    fn spend_on_last_link(store: &mut Store, names: &[&str], uses_modems: bool) -> u64 {
        let (now, federation) = (Instant::default(), Arc::new(Federation::new(Vec::new(), 1, 1).unwrap()));
        let mut config = crate::fuzzing::build_config(0, &federation);
        let get_budget = |name: &str, is_modem| (name != "radio" && is_modem == uses_modems).then_some(BUDGET);
        let build_link = |(index, &name): (usize, &&str)| LinkConfig {
            name: name.trim_end_matches('@').into(),
            peer: ServerId(1 + u16::from(name.ends_with('@'))),
            budget: get_budget(name, false),
            modem: Some(index),
            ..config.links[0].clone()
        };
        config.links = names.iter().enumerate().map(build_link).collect();
        let build_modem = |&name: &&str| ModemConfig { name: name.into(), bps: 2000.0, budget: get_budget(name, true) };
        config.modems = names.iter().map(build_modem).collect();
        let (mut links, link) = (Links::new(now, &config), LinkId(names.len() - 1));
        links.load_spending(now, &config, &StoredState::load(store).unwrap(), store).unwrap();
        let remaining_bytes = links.get_remaining_budget_bytes(link).unwrap();
        links.record_offer(now, link, &[0; 10_000]);
        links.save_spending(link, store);
        // A tenth of the budget never counts as remaining.
        (BUDGET.bytes * 95 / 100 - remaining_bytes) / 10_000
    }

    #[test]
    fn spending_follows_link_or_modem_through_removal_reordering_and_renaming() {
        for uses_modems in [false, true] {
            let mut store = Store { error: None, storage: MemoryStorage::default() };
            let starts: [(&[&str], u64); 7] = [
                (&["radio", "satellite"], 0),
                (&["satellite"], 1),
                (&["satellite", "backup"], 0),
                (&["backup", "radio", "satellite"], 2),
                (&["backup", "renamed"], 3),
                (&["satellite"], 4),
                (&["backup"], 1),
            ];
            for (names, expected) in starts {
                assert_eq!(spend_on_last_link(&mut store, names, uses_modems), expected, "names={names:?}");
            }
        }
    }

    #[test]
    fn replaced_link_or_modem_that_is_added_again_has_its_spending() {
        for uses_modems in [false, true] {
            let mut store = Store { error: None, storage: MemoryStorage::default() };
            let starts: [&[&str]; 5] = [
                &["satellite"],
                &["backup"],
                &["backup", "satellite"],
                &["backup", "satellite"],
                &["satellite", "backup"],
            ];
            assert_eq!(starts.map(|names| spend_on_last_link(&mut store, names, uses_modems)), [0, 1, 1, 2, 2]);
        }
    }

    #[test]
    fn spending_follows_link_to_another_peer_and_back() {
        let mut store = Store { error: None, storage: MemoryStorage::default() };
        let starts: [&[&str]; 5] =
            [&["satellite"], &["satellite@"], &["satellite@"], &["satellite"], &["satellite", "backup@"]];
        assert_eq!(starts.map(|names| spend_on_last_link(&mut store, names, false)), [0, 1, 2, 3, 0]);
    }

    #[test]
    fn ledgers_without_names_keep_their_positions_unless_links_were_removed() {
        let (radio, satellite, backup) = (("radio", false), ("satellite", true), ("backup", true));
        let cases: [(&[Owner], &[usize]); 3] =
            [(&[radio, satellite, backup], &[0, 1, 2]), (&[satellite], &[1]), (&[satellite, radio], &[1, 0])];
        for (owners, expected) in cases {
            assert_eq!(assign_indexes(owners, &mut BTreeMap::new(), &BTreeMap::from([(1, 900), (2, 50)])), expected);
        }
    }
}
