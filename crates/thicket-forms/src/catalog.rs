//! Groups the versions that a server has into forms, and their fields into columns.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use thicket_core::directory::UserId;
use thicket_core::{Message, MessageId, RoomId, ServerId};

use crate::answer::{Answer, Key, VERSION_BITS};
use crate::definition::{Definition, Field, Isolation, Version};
use crate::error::{FormError, Refusal, ensure};
use crate::order::{Arrival, Change, CompareSendOrder, list_heads, sort_changes};

/// A version and its message.
struct Posting<'a> {
    message: &'a Message,
    arrival: Arrival,
    version: Version,
}

impl Posting<'_> {
    fn get_change(&self) -> Change<'_, Isolation> {
        let Self { message, arrival, version } = self;
        Change {
            id: message.id,
            arrival: *arrival,
            number: version.number,
            predecessors: &version.predecessors,
            rank: version.isolation,
        }
    }
}

/// A version with a definition.
#[derive(Debug)]
pub struct StoredVersion {
    pub id: MessageId,
    pub author: UserId,
    pub number: u32,
    pub definition: Definition,
    /// For each field, its index in [`Form::columns`].
    pub column_indexes: Vec<usize>,
}

/// The fields of a form's versions that have one meaning: the same name and type, and no label that differs.
#[derive(Debug)]
pub struct Column {
    /// It has the choices of all those fields. Its name has a suffix such as `.2` if a later column has the same.
    pub field: Field,
    name: String,
}

impl Column {
    fn accepts_field(&self, field: &Field) -> bool {
        let mut choice_pairs = field
            .choices
            .iter()
            .filter_map(|choice| Some((choice, self.field.choices.iter().find(|other| other.name == choice.name)?)));
        (&self.name, self.field.kind) == (&field.name, field.kind)
            && self.field.label.is_compatible(&field.label)
            && choice_pairs.all(|(choice, other)| choice.label.is_compatible(&other.label))
    }
}

/// Returns the index of the column of `field`, which it adds or extends.
fn add_column(columns: &mut Vec<Column>, field: &Field) -> usize {
    if let Some(index) = columns.iter().position(|column| column.accepts_field(field)) {
        let choices = &mut columns[index].field.choices;
        let is_new = |name: &String| choices.iter().all(|choice| choice.name != *name);
        choices.extend(Vec::from_iter(field.choices.iter().filter(|choice| is_new(&choice.name)).cloned()));
        return index;
    }
    let name = match columns.iter().filter(|column| column.name == field.name).count() {
        0 => field.name.clone(),
        count => format!("{}.{}", field.name, count + 1),
    };
    columns.push(Column { field: Field { name, ..field.clone() }, name: field.name.clone() });
    columns.len() - 1
}

#[derive(Debug)]
pub struct Form {
    pub room: RoomId,
    /// It has a suffix such as `.2` if an older form of the room has the same name and another schedule.
    pub name: String,
    /// Newest first, and never empty. All have the same schedule.
    pub versions: Vec<StoredVersion>,
    /// Those of the newest version come first, in its order.
    pub columns: Vec<Column>,
    /// The message and the author of the last change, which may be the closing.
    pub last_change: (MessageId, Arc<str>),
    /// The authors' earliest clock at any version, and at the closing if the form is closed. Both count from the Unix epoch.
    pub created_minute: u32,
    pub closed_minute: Option<u32>,
    /// The name in its versions.
    posted_name: String,
}

impl Form {
    /// `postings` is oldest first. Returns `None` if none has a definition.
    fn from_postings(room: RoomId, name: String, postings: Vec<Posting<'_>>) -> Option<Self> {
        let Posting { message: newest_message, version: newest, .. } = postings.last()?;
        let closed_minute = newest.definition.is_none().then_some(newest_message.sent_minute);
        let created_minute = postings.iter().map(|posting| posting.message.sent_minute).min()?;
        let (last_change, posted_name) = ((newest_message.id, newest_message.user.clone()), newest.name.clone());
        let mut columns = Vec::new();
        let build_version = |Posting { message, version, .. }| {
            let definition = version.definition?;
            let column_indexes = definition.fields.iter().map(|field| add_column(&mut columns, field)).collect();
            let author = UserId { server: message.id.log.origin, name: message.user.clone() };
            Some(StoredVersion { id: message.id, author, number: version.number, definition, column_indexes })
        };
        let versions = Vec::from_iter(postings.into_iter().rev().filter_map(build_version));
        let form = Self { room, name, versions, columns, last_change, created_minute, closed_minute, posted_name };
        (!form.versions.is_empty()).then_some(form)
    }

    pub fn get_definition(&self) -> &Definition {
        &self.versions[0].definition
    }

    /// Returns `None` if the form is closed.
    pub fn get_open_definition(&self) -> Option<&Definition> {
        self.closed_minute.is_none().then(|| self.get_definition())
    }

    /// Returns those of the servers `room_servers` of the form's room from which an answer is expected in each period.
    pub fn list_expected_servers(&self, room_servers: &BTreeSet<ServerId>) -> BTreeSet<ServerId> {
        room_servers - &self.get_definition().exempt_servers
    }

    /// Returns the index of the version of the plaintext answer `message`, and its content.
    pub fn decode_answer(&self, message: &Message) -> Option<(usize, Answer)> {
        let number = Key::decode(&message.payload.bytes)?.version;
        let index = self.versions.iter().position(|version| version.number == number)?;
        Some((index, Answer::decode(&message.payload, &self.versions[index].definition)?))
    }
}

/// All forms that a server has.
#[derive(Debug, Default)]
pub struct Catalog {
    forms: BTreeMap<(RoomId, String), Arc<Form>>,
    /// The predecessors for the next version with each room and name.
    heads: BTreeMap<(RoomId, String), Vec<u32>>,
    /// How many different versions have each number.
    number_counts: HashMap<u32, usize>,
}

impl Catalog {
    /// `messages` are the shown definitions, in any order. Versions that share a number are left out, since an answer to one
    /// could be read with the other.
    pub fn new<'a>(
        messages: impl IntoIterator<Item = (&'a Message, Arrival)>,
        compare_send_order: CompareSendOrder<'_>,
    ) -> Self {
        let (mut groups, mut catalog) = (BTreeMap::<_, Vec<Posting<'_>>>::new(), Self::default());
        for (message, arrival) in messages {
            let Some((room, bytes)) = message.get_form_definition() else { continue };
            let Some(version) = Version::decode(bytes) else { continue };
            *catalog.number_counts.entry(version.number).or_default() += 1;
            groups.entry((room, version.name.clone())).or_default().push(Posting { message, arrival, version });
        }
        for ((room, name), mut postings) in groups {
            postings.retain(|posting| catalog.number_counts[&posting.version.number] == 1);
            let postings = sort_changes(postings, Posting::get_change, compare_send_order);
            catalog.heads.insert((room, name.clone()), list_heads(postings.iter().map(Posting::get_change)));
            catalog.add_forms(room, &name, postings);
        }
        catalog
    }

    /// A camp that is cut off, or has lost its disk, can post an existing name with another schedule. Periods of different
    /// schedules do not compare, so each schedule is a form of its own. `postings` is oldest first.
    fn add_forms(&mut self, room: RoomId, posted_name: &str, mut postings: Vec<Posting<'_>>) {
        let mut form_count = 0;
        while let Some(schedule) = postings.first().map(|posting| posting.version.schedule) {
            let name =
                if form_count == 0 { posted_name.to_owned() } else { format!("{posted_name}.{}", form_count + 1) };
            let own_postings = postings.extract_if(.., |posting| posting.version.schedule == schedule).collect();
            if let Some(form) = Form::from_postings(room, name.clone(), own_postings) {
                self.forms.insert((room, name), Arc::new(form));
                form_count += 1;
            }
        }
    }

    /// The result is sorted by room and name.
    pub fn list_forms(&self) -> impl Iterator<Item = &Arc<Form>> {
        self.forms.values()
    }

    pub fn find_form(&self, room: RoomId, name: &str) -> Option<&Arc<Form>> {
        self.forms.get(&(room, name.to_lowercase()))
    }

    /// Returns the form that has the version `number`.
    pub fn find_form_by_version(&self, number: u32) -> Option<&Arc<Form>> {
        self.list_forms().find(|form| form.versions.iter().any(|version| version.number == number))
    }

    /// Returns the version that gives the form `name` of `room` the `definition`. A `definition` of `None` closes it.
    pub fn plan_version(
        &self,
        (room, name): (RoomId, &str),
        definition: Option<Definition>,
        random_bits: u32,
        isolation: Isolation,
    ) -> Result<Version, FormError> {
        let form = self.find_form(room, name);
        if let Some((form, definition)) = form.zip(definition.as_ref()) {
            let description = form.get_definition().schedule.map_or("no period_hours".to_owned(), |schedule| {
                format!("period_hours {} and utc_offset {}", schedule.period_hours, schedule.format_offset())
            });
            ensure!(
                form.get_definition().schedule == definition.schedule => Refusal::ChangedSchedule { name: name.to_owned() },
                "form {name:?} has {description}, which cannot change; give the new form another name"
            );
        }
        let mut numbers = (0..1 << VERSION_BITS).map(|offset| random_bits.wrapping_add(offset) % (1 << VERSION_BITS));
        let number = numbers.find(|number| !self.number_counts.contains_key(number));
        let number = number.ok_or_else(|| {
            FormError::new("every version number is in use".to_owned()).with_refusal(Refusal::NoVersionNumber)
        })?;
        let version = Version::new(form.map_or(name, |form| &form.posted_name), definition);
        let predecessors = self.heads.get(&(room, version.name.clone())).cloned().unwrap_or_default();
        let schedule = form.map_or(version.schedule, |form| form.get_definition().schedule);
        Ok(Version { number, schedule, predecessors, isolation, ..version })
    }
}
