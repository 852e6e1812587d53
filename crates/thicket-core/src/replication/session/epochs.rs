//! The field models of one direction of a session. The model of epoch `e` has the received frames of the epochs up to `e - 2`.
//!
//! The sender begins epoch `e` only after a frame of `e - 1` is acknowledged. Acknowledgements are cumulative and losses are
//! final, so both ends then know which frames of `e - 2` count, and only frames of `e - 1` and `e` can still arrive.

use rustc_hash::FxHashMap;

use crate::wire::field_model::{FieldModel, Observation};

#[derive(Default)]
pub struct EpochModels {
    epoch: u64,
    model: FieldModel,
    previous_model: FieldModel,
    /// Indexed by the parity of the epoch.
    observed: [FxHashMap<Observation, u16>; 2],
}

impl EpochModels {
    /// `epoch` differs by at most 1 from the highest one so far.
    pub fn begin_epoch(&mut self, epoch: u64) {
        if epoch > self.epoch {
            (self.previous_model, self.epoch) = (self.model.clone(), epoch);
            self.model.add_observations(std::mem::take(&mut self.observed[(epoch % 2) as usize]));
        }
    }

    pub fn get_model(&self, epoch: u64) -> &FieldModel {
        if epoch == self.epoch { &self.model } else { &self.previous_model }
    }

    /// Frees the model that no frame of `first_epoch` or a later one needs.
    pub fn discard_earlier_model(&mut self, first_epoch: u64) {
        if first_epoch == self.epoch {
            self.previous_model = FieldModel::default();
        }
    }

    /// Records the fields of a frame of `epoch` that has arrived.
    pub fn record_frame(&mut self, epoch: u64, observations: &[Observation]) {
        for &observation in observations {
            let count = self.observed[(epoch % 2) as usize].entry(observation).or_default();
            *count = count.saturating_add(1);
        }
    }
}
