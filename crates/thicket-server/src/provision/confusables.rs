//! Finds a name that a reader could mistake for another, in constant time for each name.

use std::collections::HashMap;

use thicket_core::directory::list_skeletons;

#[derive(Default)]
pub(super) struct ConfusableNames {
    names_by_skeleton: HashMap<String, String>,
}

impl ConfusableNames {
    /// Adds `name`, and returns a different, earlier name that looks like it.
    pub fn insert_name(&mut self, name: &str) -> Option<String> {
        let names = list_skeletons(name)
            .map(|skeleton| self.names_by_skeleton.entry(skeleton).or_insert_with(|| name.to_owned()).clone());
        names.into_iter().find(|other| other != name)
    }
}

impl<'a> FromIterator<&'a String> for ConfusableNames {
    fn from_iter<Names: IntoIterator<Item = &'a String>>(names: Names) -> Self {
        let mut result = Self::default();
        names.into_iter().for_each(|name| _ = result.insert_name(name));
        result
    }
}
