//! Changes the links and nets of the running node: runs the trials of updates, and opens and closes modems.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Result;
use thicket_core::{Instant, LinkId, Message, MessageKind, ServerId};

use super::Driver;
use crate::config::ServerConfig;
use crate::connections::trials::{Trial, decode_check, encode_check};
use crate::connections::{find_endangered_peers, reconcile_entry};
use crate::keys::generate_secret;
use crate::loaded_config::ResolvedConfig;
use crate::roster::{Connection, ConnectionUpdate, Roster};

/// Trials are reviewed, and sockets bound again, this often.
const REVIEW_INTERVAL_S: f64 = 2.0;
const IDLE_REVIEW_INTERVAL_S: f64 = 3600.0;

#[derive(Default)]
pub(super) struct PendingUpdates {
    /// By label, as the following.
    trials: BTreeMap<String, Trial>,
    /// The updates that only add something, but need an address or a device that is missing or in use. A trial may free that.
    blocked_additions: Vec<ConnectionUpdate>,
    /// Why an entry is not in effect.
    problems: BTreeMap<String, String>,
    /// The checks to answer.
    received_checks: Vec<(ServerId, u64)>,
    pub review_at: Instant,
}

fn draw_random_value() -> u64 {
    u64::from_be_bytes(*generate_secret().first_chunk().expect("a secret has 32 bytes"))
}

impl Driver {
    pub(super) fn handle_path_check(&mut self, message: &Message) {
        let (peer, pending) = (message.id.log.origin, &mut self.pending_updates);
        match decode_check(&message.payload.bytes) {
            Some((true, nonce)) => {
                pending.trials.values_mut().for_each(|trial| trial.handle_answer(self.clock.get_now(), peer, nonce))
            }
            Some((false, nonce)) => pending.received_checks.push((peer, nonce)),
            None => {}
        }
        pending.review_at = Instant::default();
    }

    /// Accepts each new update of `roster` that endangers no connection, and starts a trial for each other one.
    fn classify_updates(&mut self, now: Instant, roster: &Roster) {
        let (sources, pending) = (&mut self.files.connections, &mut self.pending_updates);
        let (accepted_config, previous_accepted) = (sources.build_config(&[]).0, sources.accepted.clone());
        let mut previous_trials = std::mem::take(&mut pending.trials);
        let mut additions = Vec::new();
        pending.problems.clear();
        for (label, update) in roster.connections.iter().filter(|(_, update)| sources.is_pending(update)) {
            let update = match reconcile_entry(&accepted_config, &update.entry) {
                Ok(entry) => ConnectionUpdate { version: update.version, entry },
                Err(error) => {
                    pending.problems.insert(label.clone(), error.to_string());
                    continue;
                }
            };
            let is_active = |server: &ServerId| roster.get_server(*server).is_some_and(|entry| !entry.retired);
            let names = find_endangered_peers(&accepted_config, &update.entry);
            let peers = BTreeSet::from_iter(names.iter().filter_map(|name| roster.find_server(name)).filter(is_active));
            if peers.is_empty() {
                additions.push(update);
                continue;
            }
            let mut trial = previous_trials.remove(label).filter(|trial| trial.update == update);
            trial.iter_mut().for_each(|trial| trial.retain_peers(is_active));
            pending
                .trials
                .insert(label.clone(), trial.unwrap_or_else(|| Trial::new(now, update, peers, draw_random_value())));
        }
        // An addition must not displace a connection that works, so each is tried on top of what has been accepted.
        additions.sort_by_key(|update| !matches!(update.entry, Connection::RemovedLink { .. }));
        let known_problems = sources.build_config(&[]).1;
        additions.retain(|update| {
            let label = update.entry.get_label();
            let problems = sources.build_config(&[update]).1;
            let problem = problems.iter().find(|(other, _)| **other == label || !known_problems.contains_key(*other));
            match problem {
                Some((_, problem)) => drop(pending.problems.insert(label, problem.clone())),
                None => {
                    // A change of a link that needs no trial is a larger budget.
                    if let Connection::Link { link, .. } = &update.entry
                        && let Some(old) = accepted_config.links.iter().find(|old| old.name == link.name)
                        && let Some(old_budget) = old.budget.filter(|_| old.budget != link.budget)
                    {
                        sources.accepted.raised_budgets.entry(link.name.clone()).or_insert(old_budget);
                    }
                    sources.accepted.updates.insert(label, update.clone());
                }
            }
            problem.is_some()
        });
        pending.blocked_additions = additions;
        if sources.accepted != previous_accepted {
            self.save_accepted_changes();
        }
    }

    pub(super) fn save_accepted_changes(&self) {
        if let Err(error) = self.files.connections.save_accepted_changes() {
            tracing::warn!(
                error = format!("{error:#}"),
                "the next start has to try the changes of links and nets again"
            );
        }
    }

    /// Returns the configuration with the running trials, and with the additions that those make possible.
    fn build_trial_config(&mut self) -> ServerConfig {
        let (sources, pending) = (&self.files.connections, &mut self.pending_updates);
        let mut updates =
            Vec::from_iter(pending.trials.values().filter(|trial| trial.is_in_effect()).map(|trial| &trial.update));
        let (mut config, mut problems) = sources.build_config(&updates);
        for addition in pending.blocked_additions.iter().filter(|_| pending.trials.values().any(Trial::is_in_effect)) {
            let result = sources.build_config(&[&updates[..], &[addition]].concat());
            if result.1.keys().all(|label| problems.contains_key(label)) {
                updates.push(addition);
                pending.problems.remove(&addition.entry.get_label());
                (config, problems) = result;
            }
        }
        pending.problems.extend(problems);
        config
    }

    /// Gives the node the links and nets that result from `roster` and the trials. No transaction may be open.
    pub(super) fn apply_connections(&mut self, roster: &Roster) -> Result<()> {
        let now = self.clock.get_now();
        self.classify_updates(now, roster);
        self.pending_updates.review_at = now;
        let mut config = self.build_trial_config();
        self.raised_budgets.apply_provisional_budgets(&mut config);
        let previous_config = self.files.config.clone();
        if config != *previous_config {
            let names = Vec::from_iter(
                config.links.iter().map(|link| &link.name).chain(config.nets.iter().map(|net| &net.name)),
            );
            tracing::info!(?names, "the links or nets have changed");
            self.modems = self.adapters.open_modems(&config)?;
            self.files.config = Arc::new(config);
            self.serial_devices.identified.clear();
            self.load_peer_addresses();
        }
        let mut resolved = ResolvedConfig::new(&self.files, roster)?;
        // The node keeps its own instance of an unchanged value, and each takes megabytes in a large federation.
        if resolved.core.roster == self.resolved.core.roster {
            resolved.core.roster = self.resolved.core.roster.clone();
        }
        if resolved.core.federation == self.resolved.core.federation {
            resolved.core.federation = self.resolved.core.federation.clone();
        }
        self.node.set_roster(now, resolved.core.roster.clone());
        if resolved.core.links != self.resolved.core.links || resolved.core.nets != self.resolved.core.nets {
            let find_previous_link = |link: &thicket_core::LinkConfig| {
                let mut links = self.resolved.core.links.iter();
                links.position(|previous| (&previous.name, previous.peer) == (&link.name, link.peer)).map(LinkId)
            };
            let previous_links = Vec::from_iter(resolved.core.links.iter().map(find_previous_link));
            if self.node.update_neighbors(now, resolved.core.clone(), &previous_links)? {
                self.rooms.record_restart();
            }
        }
        self.resolved = resolved;
        self.update_dialers();
        Ok(())
    }

    /// Marks the roster as stale if a trial starts or ends. Otherwise sends the checks and answers that are due.
    pub(super) fn review_connections(&mut self, now: Instant) {
        let are_sockets_bound = self.adapters.list_sockets().iter().filter(|socket| !socket.try_bind()).count() == 0;
        self.expire_unlisted_links(now);
        let pending = &mut self.pending_updates;
        let is_idle = are_sockets_bound && pending.trials.is_empty();
        pending.review_at = now.add_seconds(if is_idle { IDLE_REVIEW_INTERVAL_S } else { REVIEW_INTERVAL_S });
        let mut has_accepted = false;
        for (label, trial) in &mut pending.trials {
            if trial.is_in_effect() && pending.problems.contains_key(label) {
                trial.postpone_checks(now, draw_random_value());
                continue;
            } else if trial.has_passed() {
                tracing::info!(update = %trial.update, "every peer has answered, so the update stays");
                self.files.connections.accepted.updates.insert(label.clone(), trial.update.clone());
                has_accepted = true;
                continue;
            }
            let is_link_down = matches!(&trial.update.entry, Connection::Link { link, .. } if {
                let index = self.resolved.core.links.iter().position(|other| *other.name == link.name);
                index.is_some_and(|index| self.node.is_peer_responsive(LinkId(index)) != Some(true))
            });
            self.is_roster_stale |= trial.update_state(now, is_link_down, draw_random_value());
        }
        if has_accepted {
            self.save_accepted_changes();
            self.is_roster_stale = true;
        }
        // A check must not leave over a connection that is about to change.
        if self.is_roster_stale {
            return;
        }
        let pending = &mut self.pending_updates;
        let mut checks =
            Vec::from_iter(pending.received_checks.drain(..).map(|(peer, nonce)| (peer, encode_check(true, nonce))));
        for trial in pending.trials.values_mut() {
            checks.extend(trial.take_due_checks(now).into_iter().map(|peer| (peer, encode_check(false, trial.nonce))));
        }
        if !checks.is_empty() {
            // The next iteration commits and transmits them.
            pending.review_at = now;
        }
        for (peer, payload) in checks {
            // A refused check or answer is repeated like a lost one.
            self.node.send_server_message(now, peer, MessageKind::PATH_CHECK, payload.into()).ok();
        }
    }

    pub(super) fn list_update_warnings(&self, roster: &Roster) -> Vec<String> {
        let PendingUpdates { trials, problems, .. } = &self.pending_updates;
        let describe_trial = |trial: &Trial| {
            let peers = Vec::from_iter(trial.silent_peers.iter().map(|&peer| roster.get_server_name(peer))).join(", ");
            match (trial.is_in_effect(), trial.failure_count) {
                (true, _) => format!("{} is on trial, and is undone unless {peers} can still be reached", trial.update),
                (false, 0) if peers.is_empty() => format!("{} goes on trial within a minute", trial.update),
                (false, 0) => format!("{} waits until {peers} can be reached", trial.update),
                (false, _) => format!("{} was undone because it cut a camp off, and will be tried again", trial.update),
            }
        };
        let trials =
            trials.iter().filter(|(label, _)| !problems.contains_key(*label)).map(|(_, trial)| describe_trial(trial));
        problems
            .iter()
            .map(|(label, problem)| format!("the change of {label} is not in effect: {problem}"))
            .chain(trials)
            .collect()
    }
}
