//! Keeps a budget although serial devices can exchange their names.
//!
//! A device is *identified* once it has had a datagram of its own link or net since it was opened. Until it or a metered modem is,
//! it may be that modem, and gets only a small share of that budget.

use std::collections::BTreeMap;
use std::path::PathBuf;

use thicket_config::AX25_HEADER_BYTES;
use thicket_core::{Budget, Instant, LinkId};

use super::Driver;
use crate::config::ServerConfig;
use crate::files::{read_text, write_text};

/// What unidentified devices may send in each window of that budget, and at once. An allowance leaves a margin of 9%.
const UNIDENTIFIED_WINDOW_SHARE: f64 = 0.03;
const UNIDENTIFIED_BURST_SHARE: f64 = 0.02;
/// In the data directory. It has [`SerialDevices::refilled_at`] in Unix seconds, so that a restart allows no further burst.
const REFILL_FILE_NAME: &str = "unidentified-devices";
/// Two radios may hear each other's peers. So a device that has had a datagram of its own within this time is not exchanged.
const ACCEPTANCE_TIMEOUT_S: f64 = 300.0;

#[derive(Default)]
pub(super) struct SerialDevices {
    /// When each device last had a datagram of its own link or net.
    accepted_at: BTreeMap<PathBuf, Instant>,
    /// The exchanged devices, each with the other one. The core notices that for two links.
    pairs: BTreeMap<PathBuf, PathBuf>,
    /// Each device's count of disconnections when it was identified. Clear it when the modems are replaced.
    pub identified: BTreeMap<PathBuf, u64>,
    /// When unidentified devices may send a whole burst again.
    refilled_at: Instant,
}

/// `index` is in `config.links` followed by `config.nets`, as in the driver's modems.
fn get_serial_path(config: &ServerConfig, index: usize) -> Option<&PathBuf> {
    let kiss = match index.checked_sub(config.links.len()) {
        Some(net) => &config.nets[net].kiss,
        None => &config.links[index].kiss,
    };
    kiss.as_ref()?.serial.as_ref()
}

fn get_mean_rate(budget: Budget) -> f64 {
    budget.bytes as f64 / budget.window.as_secs_f64()
}

impl Driver {
    /// Call it for each datagram of the modem at `index`.
    pub(super) fn check_serial_datagram(&mut self, now: Instant, index: usize, datagram: &[u8], is_accepted: bool) {
        let config = self.files.config.clone();
        let Some(device) = get_serial_path(&config, index) else { return };
        if is_accepted || self.find_net(index).is_some_and(|net| self.node.is_from_net(net, datagram)) {
            self.serial_devices.accepted_at.insert(device.clone(), now);
            self.serial_devices.identified.insert(device.clone(), self.modems[index].count_disconnections());
            self.serial_devices.pairs.retain(|first, second| first != device && second != device);
            return;
        }
        for other_index in 0..self.modems.len() {
            let Some(other_device) = get_serial_path(&config, other_index).filter(|other| *other != device) else {
                continue;
            };
            let is_foreign = match (self.find_link(index), self.find_link(other_index), self.find_net(other_index)) {
                (Some(link), Some(other), _) => {
                    self.node.check_crossed_links(now, link, other, datagram);
                    false
                }
                (None, Some(other), _) => self.node.is_from_peer(other, datagram),
                (_, None, other) => other.is_some_and(|other| self.node.is_from_net(other, datagram)),
            };
            let SerialDevices { accepted_at, pairs, .. } = &mut self.serial_devices;
            let is_silent =
                |device| accepted_at.get(device).is_none_or(|&time| now.get_seconds_since(time) > ACCEPTANCE_TIMEOUT_S);
            if is_foreign && is_silent(device) && is_silent(other_device) {
                pairs.extend([(device.clone(), other_device.clone()), (other_device.clone(), device.clone())]);
            }
        }
    }

    pub(super) fn list_device_warnings(&self, now: Instant) -> Vec<String> {
        let pairs = self.serial_devices.pairs.iter().filter(|(first, second)| first < second);
        let exchanges = pairs.map(|(first, second)| {
            let (first, second) = (first.display(), second.display());
            format!("the serial devices {first} and {second} have exchanged their names here or at another camp, so no net transmits on them; use the names in /dev/serial/by-id/")
        });
        let limits = (0..self.modems.len()).filter_map(|index| {
            let (link, _) = self.find_endangered_budget(index).filter(|&(_, budget)| self.is_burst_spent(now, budget))?;
            let (device, name) = (get_serial_path(&self.files.config, index)?.display(), &self.resolved.core.links[link.0].name);
            Some(format!(
                "the serial device {device} may be the metered modem of link {name:?}, so it transmits rarely until one of the two hears its own peer"
            ))
        });
        exchanges.chain(limits).collect()
    }

    /// Returns the device of the modem at `index`, if it is serial and not identified.
    fn find_unidentified_device(&self, index: usize) -> Option<&PathBuf> {
        get_serial_path(&self.files.config, index).filter(|path| {
            self.serial_devices.identified.get(*path) != Some(&self.modems[index].count_disconnections())
        })
    }

    /// Returns the smaller budget of `link` and its shared modem.
    fn find_budget(&self, link: LinkId) -> Option<Budget> {
        let (config, modems) = (&self.resolved.core.links[link.0], &self.resolved.core.modems);
        let budgets = config.budget.into_iter().chain(config.modem.and_then(|modem| modems[modem].budget));
        budgets.min_by(|first, second| get_mean_rate(*first).total_cmp(&get_mean_rate(*second)))
    }

    /// Returns the link with the smallest budget whose device the modem at `index` may have, unless that modem's own is no larger.
    fn find_endangered_budget(&self, index: usize) -> Option<(LinkId, Budget)> {
        let device = self.find_unidentified_device(index)?;
        let own_rate =
            self.find_link(index).and_then(|link| self.find_budget(link)).map_or(f64::INFINITY, get_mean_rate);
        (self.resolved.link_indexes.iter().enumerate())
            .filter(|&(_, &other)| self.find_unidentified_device(other).is_some_and(|other| other != device))
            .filter_map(|(link, _)| Some((LinkId(link), self.find_budget(LinkId(link))?)))
            .filter(|&(_, budget)| get_mean_rate(budget) < own_rate)
            .min_by(|first, second| get_mean_rate(first.1).total_cmp(&get_mean_rate(second.1)))
    }

    fn is_burst_spent(&self, now: Instant, budget: Budget) -> bool {
        let burst_s = budget.window.as_secs_f64() * UNIDENTIFIED_BURST_SHARE / UNIDENTIFIED_WINDOW_SHARE;
        self.serial_devices.refilled_at.get_seconds_since(now) > burst_s
    }

    /// Returns whether the modem at `index` may be offered a datagram of `byte_count` bytes, and charges it if so.
    pub(super) fn admit_serial_datagram(&mut self, now: Instant, index: usize, byte_count: usize) -> bool {
        let config = &self.files.config;
        // A link only dials, within its budget. That shows the fault to the other end, which may be the one that has it.
        if index >= config.links.len()
            && get_serial_path(config, index).is_some_and(|path| self.serial_devices.pairs.contains_key(path))
        {
            return false;
        }
        let Some((link, budget)) = self.find_endangered_budget(index) else { return true };
        if self.is_burst_spent(now, budget) {
            return false;
        }
        let wire_bytes = self.resolved.core.links[link.0].get_wire_bytes(byte_count + AX25_HEADER_BYTES);
        let refilled_at = &mut self.serial_devices.refilled_at;
        *refilled_at =
            now.max(*refilled_at).add_seconds(wire_bytes as f64 / (UNIDENTIFIED_WINDOW_SHARE * get_mean_rate(budget)));
        let refilled_s = self.clock.get_unix_time_ms() / 1000 + (*refilled_at - now).as_secs();
        if let Err(error) = write_text(&config.data_directory.join(REFILL_FILE_NAME), &refilled_s.to_string()) {
            tracing::warn!(
                error = format!("{error:#}"),
                "a restart would allow unidentified serial devices another burst"
            );
        }
        true
    }

    /// If the clock has stepped back, the wait is limited to the longest window.
    pub(super) fn load_refill_time(&mut self) {
        let text = read_text(&self.files.config.data_directory.join(REFILL_FILE_NAME)).unwrap_or_default();
        let wait_s = text.parse().unwrap_or(0u64).saturating_sub(self.clock.get_unix_time_ms() / 1000);
        let budgets = (0..self.resolved.link_indexes.len()).filter_map(|link| self.find_budget(LinkId(link)));
        let max_wait_s = budgets.map(|budget| budget.window.as_secs()).max().unwrap_or(0);
        self.serial_devices.refilled_at = self.clock.get_now().add_seconds(wait_s.min(max_wait_s) as f64);
    }
}
