//! Gives the user names of a session or a stream their indexes.
//!
//! The first names have an index that holds for all origins, since names of roles recur at many camps. Each origin has its own
//! indexes above those, so that the code of a name does not grow with the number of users in the federation.

use std::sync::Arc;

use indexmap::IndexSet;
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::message::ServerId;

/// The indexes below this have codes of at most 8 bits.
const SHARED_USER_COUNT: u32 = 55;
/// Further user names are sent in full each time.
pub const MAX_USER_COUNT: usize = 1 << 14;

/// Identifies an entry of a [`UserTable`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct UserKey {
    /// `None` for a name that all origins share.
    origin: Option<ServerId>,
    offset: u32,
}

impl UserKey {
    pub fn new(origin: ServerId, index: u32) -> Self {
        match index.checked_sub(SHARED_USER_COUNT) {
            Some(offset) => Self { origin: Some(origin), offset },
            None => Self { origin: None, offset: index },
        }
    }
}

#[derive(Default)]
pub struct UserTable {
    names: FxHashMap<Option<ServerId>, IndexSet<Arc<str>, FxBuildHasher>>,
    name_count: usize,
}

impl UserTable {
    pub fn find_index(&self, origin: ServerId, name: &str) -> Option<u32> {
        let find_offset = |origin| Some(self.names.get(&origin)?.get_index_of(name)? as u32);
        find_offset(None).or_else(|| Some(SHARED_USER_COUNT + find_offset(Some(origin))?))
    }

    /// Returns `None` if `name` is new and the table is full.
    pub fn find_or_add_name(&mut self, origin: ServerId, name: &Arc<str>) -> Option<u32> {
        self.find_index(origin, name).or_else(|| {
            if self.name_count < MAX_USER_COUNT {
                let owner = (self.name_count >= SHARED_USER_COUNT as usize).then_some(origin);
                self.names.entry(owner).or_default().insert(name.clone());
                self.name_count += 1;
            }
            self.find_index(origin, name)
        })
    }

    pub fn get_name(&self, key: UserKey) -> Option<&Arc<str>> {
        self.names.get(&key.origin)?.get_index(key.offset as usize)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn indexes_stay_small_and_distinct_with_12000_names() {
        let users = (0..12_000).map(|number| (ServerId(number % 300), Arc::from(format!("user{number}"))));
        let mut table = UserTable::default();
        let indexes =
            Vec::from_iter(users.clone().map(|(origin, name)| table.find_or_add_name(origin, &name).unwrap()));
        assert_eq!(indexes.iter().max(), Some(&(SHARED_USER_COUNT + 39)));
        for ((origin, name), index) in users.zip(indexes) {
            assert_eq!(table.get_name(UserKey::new(origin, index)), Some(&name));
        }
        assert_eq!(table.find_index(ServerId(7), "user0"), Some(0));
        assert_eq!(table.find_index(ServerId(7), "user300"), None);
    }
}
