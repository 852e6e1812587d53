//! The last message of each origin in a set of a room's messages.

use serde::{Deserialize, Serialize};

use crate::message::{RANK_ORIGIN_SHIFT, ServerId};

/// The highest [rank](crate::Message::get_rank) of each origin, in ascending order of origin. A rank names its origin.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Frontier(Vec<u64>);

fn get_origin(rank: u64) -> ServerId {
    ServerId((rank >> RANK_ORIGIN_SHIFT) as u16)
}

impl Frontier {
    /// Returns 0 if the set has no message of `origin`.
    pub fn get_rank(&self, origin: ServerId) -> u64 {
        self.0.iter().copied().find(|&rank| get_origin(rank) == origin).unwrap_or(0)
    }

    pub fn count_origins(&self) -> usize {
        self.0.len()
    }

    /// Keeps only the messages that `other` has too.
    pub fn intersect(&mut self, other: &Self) {
        self.0.iter_mut().for_each(|rank| *rank = other.get_rank(get_origin(*rank)).min(*rank));
        self.0.retain(|&rank| rank > 0);
    }

    pub fn merge(&mut self, other: &Self) {
        self.extend(other.0.iter().copied());
    }
}

impl Extend<u64> for Frontier {
    fn extend<T: IntoIterator<Item = u64>>(&mut self, ranks: T) {
        for rank in ranks.into_iter().filter(|&rank| rank > 0) {
            match self.0.binary_search_by_key(&get_origin(rank), |&other| get_origin(other)) {
                Ok(index) => self.0[index] = self.0[index].max(rank),
                Err(index) => self.0.insert(index, rank),
            }
        }
    }
}
