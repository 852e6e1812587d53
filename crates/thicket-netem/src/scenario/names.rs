//! Resolves the names of nodes, links and rooms to indexes.

use rustc_hash::FxHashMap;

use super::Scenario;

/// Maps the names in one list to their indexes.
#[derive(Clone, Debug)]
pub struct NameIndex {
    list_name: &'static str,
    indexes: FxHashMap<String, usize>,
}

impl NameIndex {
    /// A repeated name resolves to its first index; [`Scenario::validate`] rejects it.
    pub(super) fn new<'a>(list_name: &'static str, names: impl Iterator<Item = &'a String>) -> Self {
        let mut indexes = FxHashMap::default();
        for (index, name) in names.enumerate() {
            indexes.entry(name.clone()).or_insert(index);
        }
        Self { list_name, indexes }
    }

    /// Returns the index of `name`, or an error message about `field`.
    pub fn resolve_name(&self, field: &str, name: &str) -> Result<usize, String> {
        let index = self.indexes.get(name).copied();
        index.ok_or_else(|| format!("{field} is {name:?}, which is not in the scenario's {}", self.list_name))
    }
}

#[derive(Clone, Debug)]
pub struct ScenarioNames {
    pub nodes: NameIndex,
    pub links: NameIndex,
    pub nets: NameIndex,
    pub rooms: NameIndex,
}

impl ScenarioNames {
    pub fn new(scenario: &Scenario) -> Self {
        Self {
            nodes: NameIndex::new("nodes", scenario.nodes.iter().map(|node| &node.name)),
            links: NameIndex::new("links", scenario.links.iter().map(|link| &link.name)),
            nets: NameIndex::new("nets", scenario.nets.iter().map(|net| &net.name)),
            rooms: NameIndex::new("rooms", scenario.rooms.iter().map(|room| &room.name)),
        }
    }
}
