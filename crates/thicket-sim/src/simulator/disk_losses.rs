//! Remembers what each disk loss has destroyed, and checks what the node's recovery has concluded from it.

use thicket_core::{MemoryStorage, MessageId, RecoveryPhase, TimelineEntry};

use super::Simulator;

/// The last loss of a node's disk.
pub(super) struct DiskLoss {
    /// The node's own messages that it had shown, and that the replacement lacked.
    lost_ids: Vec<MessageId>,
    /// The notices of earlier losses on either disk.
    notice_ids: Vec<MessageId>,
    /// What the replacement had.
    phase: RecoveryPhase,
    has_sent_loss_notice: bool,
    rollback_count: usize,
}

fn list_own_ids(disk: &MemoryStorage, node: usize) -> impl Iterator<Item = MessageId> {
    disk.get_timeline().iter().filter_map(move |entry| match *entry {
        TimelineEntry::Message(id, _) if usize::from(id.log.origin.0) == node => Some(id),
        _ => None,
    })
}

fn list_notice_ids(disk: &MemoryStorage, node: usize) -> impl Iterator<Item = MessageId> {
    disk.list_loss_notices().iter().copied().filter(move |id| usize::from(id.log.origin.0) == node)
}

impl DiskLoss {
    pub fn new(node: usize, lost: &MemoryStorage, replacement: &MemoryStorage) -> Self {
        let state = replacement.get_recovery_state();
        Self {
            lost_ids: list_own_ids(lost, node).filter(|&id| !replacement.has_message(id)).collect(),
            notice_ids: list_notice_ids(lost, node).chain(list_notice_ids(replacement, node)).collect(),
            phase: state.phase,
            has_sent_loss_notice: state.has_sent_loss_notice,
            rollback_count: replacement.list_rollbacks().len(),
        }
    }
}

impl Simulator<'_> {
    /// Describes the first wrong conclusion of the recovery of `node`, which has settled.
    pub(crate) fn find_recovery_error(&self, node: usize) -> Option<String> {
        let disk = &self.get_disk(node).contents;
        let (state, rollback_count) = (disk.get_recovery_state(), disk.list_rollbacks().len());
        if state.phase != RecoveryPhase::Current || state.needs_loss_notice {
            return Some(format!("has phase={:?} and needs_loss_notice={}", state.phase, state.needs_loss_notice));
        }
        let Some(loss) = self.disk_losses.get(&node) else {
            let notice_count = list_notice_ids(disk, node).count();
            return (rollback_count + notice_count > 0).then(|| {
                format!("has rollback_count={rollback_count} and notice_count={notice_count} without a disk loss")
            });
        };
        let returned_id = loss.lost_ids.iter().find(|&&id| disk.has_message(id))?;
        if loss.phase == RecoveryPhase::Current && rollback_count == loss.rollback_count {
            Some(format!("has revoked no access, although {returned_id} shows that its disk was rolled back"))
        } else if !loss.has_sent_loss_notice && list_notice_ids(disk, node).all(|id| loss.notice_ids.contains(&id)) {
            Some(format!("has sent no notice, although {returned_id} shows its disk loss"))
        } else {
            None
        }
    }
}
