//! Tells the logs of the first release from later ones. Its lineage records give its own built-in text model the code that
//! now means the present one, and a message that is decoded with the wrong model reads as other, fluent text.

use super::{LogIndex, Logs};
use crate::config::BUILTIN_TEXT_MODEL;
use crate::message::LogId;

/// No later release writes a log with this model.
const FIRST_BUILTIN_TEXT_MODEL: u32 = 0;

impl Logs {
    /// Applies the statement that log `index` has `text_model`. Only the present built-in model can be a misreading, and the
    /// predecessors of a log of the first release are of that release too.
    pub(super) fn correct_text_model(&mut self, index: LogIndex, text_model: u32) {
        let mut pending = Vec::from_iter((text_model == FIRST_BUILTIN_TEXT_MODEL).then_some(index));
        while let Some(index) = pending.pop() {
            // A supplier names a log before it sends any of its text.
            let state = &self[index].state;
            if state.text_model == BUILTIN_TEXT_MODEL && state.shown_end <= 1 && !self.is_current(index) {
                self.edit_state(index).text_model = FIRST_BUILTIN_TEXT_MODEL;
                let (id, predecessors) = (self[index].id, &self[index].state.predecessors);
                pending
                    .extend(predecessors.iter().filter_map(|&incarnation| self.find_log(LogId { incarnation, ..id })));
            }
        }
    }
}
