//! Gives each camp one spelling. A roster entry is permanent, so a second spelling must not found a second camp.

use std::collections::HashMap;

use thicket_core::directory::{fold_room_name, normalize_room_name};
use unicode_normalization::UnicodeNormalization;

use super::FederationFile;
use super::confusables::ConfusableNames;
use crate::accounts::INVISIBLE_MARKS;
use crate::problems::Problems;
use crate::roster::Roster;

fn clean_name(name: &str) -> String {
    name.replace(INVISIBLE_MARKS, "").nfc().collect()
}

/// Finds a name by its exact spelling, or else by a key that only it has.
struct Spellings {
    names_by_key: HashMap<String, Vec<String>>,
    get_key: fn(&str) -> String,
}

impl Spellings {
    fn new<'a>(names: impl Iterator<Item = &'a String>, get_key: fn(&str) -> String) -> Self {
        let mut names_by_key = HashMap::<_, Vec<_>>::new();
        names.for_each(|name| names_by_key.entry(get_key(name)).or_default().push(name.clone()));
        Self { names_by_key, get_key }
    }

    fn find_name(&self, text: &str) -> Option<&String> {
        match &self.names_by_key.get(&(self.get_key)(text))?[..] {
            [name] => Some(name),
            names => names.iter().find(|name| *name == text),
        }
    }
}

/// Removes invisible marks from the camps' names and composes their accents, unless `roster` has a name in another such form.
/// A reference to a camp may also differ in case, and gets that camp's spelling.
pub(super) fn unify_spellings(file: &mut FederationFile, roster: &Roster) {
    let stored = Spellings::new(roster.servers.iter().map(|server| &server.name), clean_name);
    for camp in &mut file.camps {
        camp.name = stored.find_name(&camp.name).cloned().unwrap_or_else(|| clean_name(&camp.name));
    }
    let listed = Spellings::new(file.camps.iter().map(|camp| &camp.name), |name| fold_room_name(&clean_name(name)));
    // Folding is slow, and the rooms of a large federation repeat each name many times.
    let mut spellings = HashMap::new();
    let mut respell_name = |name: &mut String| {
        let find_spelling = |name: &String| listed.find_name(name).unwrap_or(name).clone();
        *name = spellings.entry(std::mem::take(name)).or_insert_with_key(find_spelling).clone();
    };
    file.links.iter_mut().flat_map(|link| [&mut link.a, &mut link.b]).for_each(&mut respell_name);
    file.nets.iter_mut().for_each(|net| net.respell_stations(&mut respell_name));
    for room in &mut file.rooms {
        room.camps.iter_mut().flatten().chain(&mut room.urgent_only_camps).for_each(&mut respell_name);
        for address in &mut room.administrators {
            if let Some((user, camp)) = address.rsplit_once('@') {
                let mut camp = camp.to_owned();
                respell_name(&mut camp);
                *address = format!("{user}@{camp}");
            }
        }
    }
}

/// Checks the names of the camps that `roster` lacks.
pub(super) fn find_problems(file: &FederationFile, roster: &Roster) -> Problems {
    let mut problems = Problems::default();
    let stored = Spellings::new(roster.servers.iter().map(|server| &server.name), str::to_owned);
    let mut names = ConfusableNames::from_iter(roster.servers.iter().map(|server| &server.name));
    for name in file.camps.iter().map(|camp| &camp.name).filter(|name| stored.find_name(name).is_none()) {
        let field = "the name of a camp";
        problems.check_value(!name.contains('@'), field, name, "without @, which ends a user's name");
        problems.check_value(!name.starts_with('#'), field, name, "without a leading #, which marks a comment");
        problems.record_error(field, normalize_room_name(name));
        if let Some(other) = names.insert_name(name) {
            problems
                .add_problem(format!("camp {name:?} looks like camp {other:?}; delete it, or give it another name"));
        }
    }
    problems
}
