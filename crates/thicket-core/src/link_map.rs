//! A map for the few links that have a session.

use std::ops::Index;

use smallvec::SmallVec;

use crate::message::LinkId;

/// Behaves like a `BTreeMap<LinkId, T>`, but a search reads no memory outside the map.
pub(crate) struct LinkMap<T> {
    /// In ascending order.
    links: SmallVec<[LinkId; 8]>,
    values: Vec<T>,
}

pub(crate) struct Entry<'a, T> {
    map: &'a mut LinkMap<T>,
    link: LinkId,
}

impl<T> Default for LinkMap<T> {
    fn default() -> Self {
        Self { links: SmallVec::new(), values: Vec::new() }
    }
}

impl<T> LinkMap<T> {
    fn find_index(&self, link: &LinkId) -> Option<usize> {
        self.links.binary_search(link).ok()
    }

    pub fn contains_key(&self, link: &LinkId) -> bool {
        self.find_index(link).is_some()
    }

    pub fn get(&self, link: &LinkId) -> Option<&T> {
        self.find_index(link).map(|index| &self.values[index])
    }

    pub fn get_mut(&mut self, link: &LinkId) -> Option<&mut T> {
        self.find_index(link).map(|index| &mut self.values[index])
    }

    pub fn entry(&mut self, link: LinkId) -> Entry<'_, T> {
        Entry { map: self, link }
    }

    pub fn insert(&mut self, link: LinkId, value: T) {
        self.remove(&link);
        self.entry(link).or_insert_with(|| value);
    }

    pub fn remove(&mut self, link: &LinkId) -> Option<T> {
        let index = self.find_index(link)?;
        self.links.remove(index);
        Some(self.values.remove(index))
    }

    pub fn keys(&self) -> impl Iterator<Item = &LinkId> {
        self.links.iter()
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.values.iter()
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.values.iter_mut()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&LinkId, &T)> + Clone {
        self.links.iter().zip(&self.values)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&LinkId, &mut T)> {
        self.links.iter().zip(&mut self.values)
    }
}

impl<'a, T> Entry<'a, T> {
    pub fn and_modify(self, modify: impl FnOnce(&mut T)) {
        self.map.get_mut(&self.link).map(modify);
    }

    pub fn or_insert_with(self, create: impl FnOnce() -> T) -> &'a mut T {
        let index = self.map.links.binary_search(&self.link).unwrap_or_else(|index| {
            self.map.links.insert(index, self.link);
            self.map.values.insert(index, create());
            index
        });
        &mut self.map.values[index]
    }

    pub fn or_default(self) -> &'a mut T
    where
        T: Default,
    {
        self.or_insert_with(T::default)
    }
}

impl<T> Index<&LinkId> for LinkMap<T> {
    type Output = T;

    fn index(&self, link: &LinkId) -> &T {
        self.get(link).unwrap_or_else(|| panic!("the map has no entry for {link:?}"))
    }
}
