//! Applies faults to the simulated links and machines.

use std::mem;

use rand::RngExt;
use thicket_core::{ConfigError, MemoryStorage, Node};

use super::disk_losses::DiskLoss;
use super::observer::Observation;
use super::{Disk, SimulationError, Simulator};
use crate::fault_schedule::{FaultPhase, FaultStep};
use crate::history::HistoryEvent;
use crate::link_model::ModemRequest;
use crate::scenario::{FaultKind, Link, NodeFault, ValidationError};

impl Simulator<'_> {
    pub(super) fn process_fault_step(&mut self) -> Result<(), SimulationError> {
        let step = self.faults.poll_step(self.now_us, |node| self.links.get_offered_wire_bytes(node));
        let Some(FaultStep { phase, index, node }) = step else { return Ok(()) };
        match phase {
            FaultPhase::Snapshot => {
                for node in node.map_or(0..self.hosts.len(), |node| node..node + 1) {
                    self.snapshots.insert((index, node), self.get_disk(node).clone());
                }
                return Ok(());
            }
            FaultPhase::Start => {
                self.add_observation(Observation::History(HistoryEvent::Fault { index, node }));
                self.links.start_fault(self.now_us, index, &self.scenario.faults[index].kind);
            }
            FaultPhase::End => self.links.end_fault(self.now_us, index),
        }
        let Some(node) = node else { return Ok(()) };
        self.apply_condition(node)?;
        if phase == FaultPhase::Start {
            self.apply_disk_loss(index, node);
        }
        Ok(())
    }

    /// Removes `fade` from every link.
    pub fn disable_fades(&mut self) -> Result<(), ValidationError> {
        let mut links = self.scenario.links.iter().enumerate();
        links.try_for_each(|(index, link)| self.links.set_link(index, Link { fade: None, ..link.clone() }))
    }

    /// Removes `loss`, `bit_error_rate`, `fade` and `corrupt` from every link.
    pub fn disable_random_loss(&mut self) -> Result<(), ValidationError> {
        self.scenario.links.iter().enumerate().try_for_each(|(index, link)| {
            self.links
                .set_link(index, Link { loss: 0.0, bit_error_rate: 0.0, fade: None, corrupt: 0.0, ..link.clone() })
        })
    }

    /// Returns the disk of a running or stopped node.
    pub fn get_disk(&self, node: usize) -> &Disk {
        self.get_node(node).map_or(&self.hosts[node].detached_disk, Node::get_storage)
    }

    pub(super) fn start_node(&mut self, node: usize) -> Result<(), ConfigError> {
        let unix_time_s = self.get_unix_time_s(node);
        let host = &mut self.hosts[node];
        host.set_time(self.now_us);
        let contents = mem::take(&mut host.detached_disk.contents);
        let mut disk = host.detached_disk.clone();
        disk.contents = contents;
        disk.contents.is_full = host.condition.is_disk_full;
        host.clock.restart(self.now_us, &mut self.seed_rng);
        let now = host.clock.get_instant(self.now_us);
        host.node = Some(Node::new(host.config.clone(), disk, self.seed_rng.random(), now, unix_time_s)?);
        host.start_dialers(self.scenario, &mut self.seed_rng);
        self.configure_modems(node);
        self.expire_timeout(node);
        Ok(())
    }

    /// Kills `node` without recording a fault, so the checker does not excuse the outage.
    pub fn stop_node(&mut self, node: usize) {
        let host = &mut self.hosts[node];
        host.socket_buffer.clear();
        host.modem_reports.clear();
        for frequency in mem::take(&mut host.dialers).into_keys() {
            self.links.request_modem(self.now_us, frequency, node, ModemRequest::Detach);
        }
        if let Some(core) = host.node.take() {
            self.stopped_totals.add_status(&core.get_status(host.clock.get_instant(self.now_us)));
            host.detached_disk = core.into_storage();
        }
    }

    /// Makes the machine of `node` match the combined effect of its active faults.
    fn apply_condition(&mut self, node: usize) -> Result<(), SimulationError> {
        let condition = self.faults.get_condition(node);
        self.hosts[node].set_time(self.now_us);
        let previous = mem::replace(&mut self.hosts[node].condition, condition);
        self.links.set_node_halted(
            self.now_us,
            node,
            condition.is_stopped || condition.is_paused,
            condition.is_stopped,
        );
        let (now, unix_time_s) = (self.get_instant(node), self.get_unix_time_s(node));
        match &mut self.hosts[node].node {
            _ if condition.is_stopped => self.stop_node(node),
            None if condition.is_paused => {}
            None => self.start_node(node)?,
            Some(core) => {
                core.get_storage_mut().contents.is_full = condition.is_disk_full;
                if condition.clock_offset_s != previous.clock_offset_s {
                    core.set_wall_clock(now, unix_time_s);
                }
            }
        }
        if previous.is_paused && (condition.is_stopped || !condition.is_paused) {
            self.release_blocked_inputs(node)?;
        }
        Ok(())
    }

    /// Passes the inputs that waited during a pause to `node`, which has been resumed or stopped.
    fn release_blocked_inputs(&mut self, node: usize) -> Result<(), SimulationError> {
        // A resumed process may run its expired timers before or after it reads its sockets.
        if self.seed_rng.random() {
            self.call_node(node, Node::handle_timeout)?;
        }
        for arrival in mem::take(&mut self.hosts[node].socket_buffer) {
            self.deliver_datagram(&arrival)?;
        }
        for report in mem::take(&mut self.hosts[node].modem_reports) {
            self.deliver_modem_report(report)?;
        }
        let (lines, other_lines) =
            self.blocked_lines.iter().partition(|&&line| self.scenario.workload[line].node == node);
        self.blocked_lines = other_lines;
        lines
            .into_iter()
            .try_for_each(|line| self.drive_host(node, |host, environment| host.perform_action(environment, line)))?;
        self.expire_timeout(node);
        Ok(())
    }

    /// Does nothing unless fault `index`, which has stopped `node`, is `wipe_node` or `restore_node`.
    fn apply_disk_loss(&mut self, index: usize, node: usize) {
        if let FaultKind::Node { fault: NodeFault::Wipe | NodeFault::Restore { .. }, .. } =
            self.scenario.faults[index].kind
        {
            let snapshot = self.snapshots.remove(&(index, node));
            let replacement = snapshot.map_or_else(MemoryStorage::default, |disk| disk.contents);
            self.disk_losses.insert(node, DiskLoss::new(node, &self.hosts[node].detached_disk.contents, &replacement));
            self.hosts[node].detached_disk.contents = replacement;
            self.snapshots.retain(|&(fault_index, _), _| fault_index != index);
        }
    }

    fn get_unix_time_s(&self, node: usize) -> u64 {
        self.hosts[node].clock.get_unix_time_s(self.now_us, self.hosts[node].condition.clock_offset_s)
    }
}
