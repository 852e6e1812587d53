use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use thicket_core::{Addressing, Delivery, LogId, Message, MessageId, MessageKind, Payload, Priority, RoomId, ServerId};

use crate::fuzzing::{parse_definition, run_parsers};
use crate::*;

const ROOM: RoomId = RoomId::from_configured_index(0);
const PERIOD: u32 = 20_831;
const CONNECTED: Isolation = Isolation { is_cut_off: false, is_catching_up: false, unreachable_count: 0 };
const STOCK: &str = r#"
    name = "stock"
    period_hours = 24
    fields = [
        { name = "water", type = "count", label = "Water (litres)" },
        { name = "road", type = "choice", choices = ["open", "closed"] },
    ]"#;

fn build_message(origin: u16, incarnation: u32, sequence: u32, kind: MessageKind, payload: Payload) -> Message {
    Message {
        id: MessageId { log: LogId { origin: ServerId(origin), incarnation }, sequence },
        room: RoomId::UNDISCLOSED,
        kind,
        priority: Priority::Normal,
        user: "amina".into(),
        sent_minute: 0,
        room_clock: 0,
        text_model: 1,
        payload,
        addressing: Addressing { key_selector: Some(0), ..Addressing::default() },
    }
}

/// `id` is an origin, an incarnation and a sequence number.
fn build_definition_message(id: (u16, u32, u32), version: &Version) -> Message {
    let bytes = postcard::to_stdvec(&ROOM).unwrap().into_iter().chain(version.encode().unwrap().bytes);
    build_message(id.0, id.1, id.2, MessageKind::FORM, Vec::from_iter(bytes).into())
}

/// An origin's incarnations ascend in its send order, whatever the order of `messages`.
fn read_catalog(messages: &[Message]) -> Catalog {
    let arrivals = (0..).map(|position| Arrival { position, delivery: Delivery::Recovered });
    Catalog::new(messages.iter().zip(arrivals), &mut |id, other| id.cmp(&other))
}

/// Returns the version `number` of the form `stock`, from a server that has only `known_messages`.
fn post_version(
    known_messages: &[Message],
    id: (u16, u32, u32),
    file: &str,
    number: u32,
    isolation: Isolation,
) -> Message {
    let version =
        read_catalog(known_messages).plan_version((ROOM, "stock"), parse_definition(file).ok(), number, isolation);
    build_definition_message(id, &version.unwrap())
}

/// Posts each of `files` as the next version of the form `stock`.
fn build_catalog(files: &[&str]) -> Catalog {
    let mut messages = Vec::new();
    for (file, sequence) in files.iter().zip(1..) {
        messages.push(post_version(&messages, (0, 1, sequence), file, 7, CONNECTED));
    }
    read_catalog(&messages)
}

/// Returns each rotation of `items` and of its reverse.
fn list_arrival_orders<T: Clone>(items: &[T]) -> Vec<Vec<T>> {
    let rotations = (0..items.len()).map(|count| [&items[count..], &items[..count]].concat());
    rotations.flat_map(|rotation| [rotation.iter().rev().cloned().collect(), rotation]).collect()
}

fn list_version_numbers(catalog: &Catalog, name: &str) -> Vec<u32> {
    catalog.find_form(ROOM, name).unwrap().versions.iter().map(|version| version.number).collect()
}

fn build_values(version: &StoredVersion, input: &[(&str, &str)]) -> Body {
    let input = BTreeMap::from_iter(input.iter().map(|&(name, text)| (name.to_owned(), text.to_owned())));
    Body::Values { values: parse_values(&version.definition.fields, &input).unwrap().0, text: Payload::default() }
}

/// The answers of one server's timeline.
struct Timeline<'a> {
    form: &'a Form,
    answers: Vec<Received>,
}

impl<'a> Timeline<'a> {
    fn new(catalog: &'a Catalog) -> Self {
        Self { form: catalog.find_form(ROOM, "Stock").unwrap(), answers: Vec::new() }
    }

    /// `id` is an origin, an incarnation and a sequence number.
    fn add_answer(&mut self, id: (u16, u32, u32), delivery: Delivery, version: &StoredVersion, body: Body) {
        let payload = Answer { version: version.number, slot: PERIOD, body }.encode(&version.definition);
        let message = build_message(id.0, id.1, id.2, MessageKind::FORM_ANSWER, payload);
        let arrival = Arrival { position: self.answers.len() as u64, delivery };
        self.answers.push(Received::decode(self.form, &message, arrival).unwrap());
    }

    fn add_water(&mut self, id: (u16, u32, u32), delivery: Delivery, water: &str) {
        let version = &self.form.versions[0];
        self.add_answer(id, delivery, version, build_values(version, &[("water", water), ("road", "open")]));
    }

    /// An origin's incarnations ascend in its send order.
    fn summarize_period(&self) -> PeriodSummary {
        PeriodSummary::new(self.form, &select_current(&self.answers, &mut |id, other| id.cmp(&other)))
    }
}

#[test]
fn ten_typical_counts_take_about_130_bits() {
    let definition = parse_definition(TEMPLATES[0].1).unwrap();
    let values = [412, 37, 0, 3, 12, 2, 1800, 950, 14, 60].map(|count| Some(Value::Count(count))).to_vec();
    let answer = Answer { version: 1, slot: PERIOD, body: Body::Values { values, text: Payload::default() } };
    let payload = answer.encode(&definition);
    assert_eq!(payload.bit_count, 137);
    assert_eq!(Key::decode(&payload.bytes), Some(Key { version: 1, period: PERIOD }));
}

#[test]
fn templates_have_every_label_in_four_languages() {
    for (name, text) in TEMPLATES {
        assert_eq!(FormFile::parse_toml(text).unwrap().name, name);
        let Definition { title, fields, states, .. } = parse_definition(text).unwrap();
        let choices = fields.iter().flat_map(|field| &field.choices).chain(&states).map(|choice| &choice.label);
        for label in fields.iter().map(|field| &field.label).chain(choices).chain([&title]) {
            assert!(label.0.keys().eq(["ar", "en", "es", "fr"]), "{label:?}");
        }
    }
}

#[test]
fn unknown_is_not_zero_and_a_withdrawal_does_not_restore_the_replaced_answer() {
    let catalog = build_catalog(&[STOCK]);
    let mut timeline = Timeline::new(&catalog);
    for (id, water) in
        [((1, 1, 1), "100"), ((2, 1, 1), "0"), ((3, 1, 1), "?"), ((1, 1, 2), "40"), ((4, 1, 1), "7"), ((4, 1, 2), "8")]
    {
        timeline.add_water(id, Delivery::InOrder, water);
    }
    timeline.add_answer((4, 1, 3), Delivery::InOrder, &timeline.form.versions[0], Body::Withdrawal);
    let summary = timeline.summarize_period();
    assert_eq!(summary.totals[0], Total { known_count: 2, sum: 40, choice_counts: Vec::new() });
    assert_eq!(summary.totals[1].choice_counts, [3, 0]);
    assert_eq!(summary.list_missing_servers(&BTreeSet::from_iter((0..5).map(ServerId))), [ServerId(0), ServerId(4)]);
}

#[test]
fn send_order_decides_between_recovered_answers_in_either_order_of_arrival() {
    let catalog = build_catalog(&[STOCK]);
    for later_id in [(1, 1, 9), (1, 2, 1)] {
        for is_reversed in [false, true] {
            let (mut timeline, mut answers) = (Timeline::new(&catalog), [((1, 1, 5), "5"), (later_id, "9")]);
            answers.rotate_left(is_reversed.into());
            timeline.add_water(answers[0].0, Delivery::InOrder, answers[0].1);
            timeline.add_water(answers[1].0, Delivery::Recovered, answers[1].1);
            assert_eq!(timeline.summarize_period().totals[0].sum, 9, "later_id={later_id:?} is_reversed={is_reversed}");
        }
    }
}

#[test]
fn camp_is_missing_while_only_its_clock_says_that_the_answer_of_its_lost_disk_is_the_later() {
    let catalog = build_catalog(&[STOCK]);
    for (new_minute, new_water, expected_sum) in [(101, "9", Some(9)), (40, "9", None), (40, "5", Some(5))] {
        let mut timeline = Timeline::new(&catalog);
        timeline.add_water((1, 1, 5), Delivery::InOrder, "5");
        timeline.add_water((1, 2, 1), Delivery::Recovered, new_water);
        (timeline.answers[0].sent_minute, timeline.answers[1].sent_minute) = (100, new_minute);
        let current = select_current(&timeline.answers, &mut |_, _| Ordering::Equal);
        let summary = PeriodSummary::new(timeline.form, &current);
        let sum = (!summary.answered_servers.is_empty()).then_some(summary.totals[0].sum);
        assert_eq!(sum, expected_sum, "new_minute={new_minute} new_water={new_water}");
        assert_eq!(timeline.summarize_period().totals[0].sum.to_string(), new_water, "with lineage records");
    }
}

#[test]
#[should_panic(expected = "the answer of the lost disk counts")]
fn known_issue_delayed_answer_of_a_lost_disk_counts_if_the_new_disks_clock_is_slow() {
    let catalog = build_catalog(&[STOCK]);
    let mut timeline = Timeline::new(&catalog);
    timeline.add_water((1, 2, 1), Delivery::InOrder, "9");
    timeline.add_water((1, 1, 5), Delivery::Recovered, "5");
    (timeline.answers[0].sent_minute, timeline.answers[1].sent_minute) = (40, 100);
    let current = select_current(&timeline.answers, &mut |_, _| Ordering::Equal);
    assert_ne!(PeriodSummary::new(timeline.form, &current).totals[0].sum, 5, "the answer of the lost disk counts");
}

#[test]
fn changed_form_keeps_the_meaning_of_earlier_answers() {
    let changed = r#"
        name = "stock"
        period_hours = 24
        fields = [
            { name = "road", type = "choice", choices = ["flooded", "closed"], label = { und = "road", fr = "Route" } },
            { name = "water", type = "count", label = "Water (cubic metres)" },
        ]"#;
    let catalog = build_catalog(&[STOCK, changed]);
    let mut timeline = Timeline::new(&catalog);
    let [new, old] = &timeline.form.versions[..] else { panic!("the form has two versions") };
    timeline.add_answer((1, 1, 1), Delivery::InOrder, old, build_values(old, &[("water", "900"), ("road", "open")]));
    timeline.add_answer((2, 1, 1), Delivery::InOrder, old, build_values(old, &[("road", "closed")]));
    timeline.add_answer((3, 1, 1), Delivery::InOrder, new, build_values(new, &[("water", "2"), ("road", "Closed")]));
    assert!(timeline.form.columns.iter().map(|column| &column.field.name).eq(["road", "water", "water.2"]));
    assert!(timeline.form.columns[0].field.choices.iter().map(|choice| &choice.name).eq(["flooded", "closed", "open"]));
    let totals = timeline.summarize_period().totals;
    assert_eq!((&totals[0].choice_counts[..], totals[1].sum, totals[2].sum), (&[0, 2, 1][..], 2, 900));
}

#[test]
fn next_version_is_planned_only_if_it_keeps_the_schedule() {
    let (catalog, key) = (build_catalog(&[STOCK]), (ROOM, "stock"));
    assert_eq!(catalog.find_form(ROOM, "stock").unwrap().get_open_definition(), parse_definition(STOCK).ok().as_ref());
    let closing = catalog.plan_version(key, None, 7, CONNECTED).unwrap();
    assert_eq!((closing.number, closing.predecessors), (8, vec![7]));
    let error = catalog.plan_version(key, parse_definition(&STOCK.replace("24", "12")).ok(), 7, CONNECTED).unwrap_err();
    assert!(error.message.contains("cannot change"), "{error}");
}

#[test]
fn version_saved_after_a_disk_loss_wins_unless_its_schedule_differs() {
    let files = [STOCK, STOCK, &STOCK.replace("litres", "tonnes"), &STOCK.replace("24", "168")];
    let messages =
        [1, 2, 3, 4].map(|disk| post_version(&[], (0, disk, 1), files[disk as usize - 1], 9 - disk, CONNECTED));
    for mut messages in list_arrival_orders(&messages) {
        let catalog = read_catalog(&messages);
        assert_eq!(["stock", "stock.2"].map(|name| list_version_numbers(&catalog, name)), [vec![6, 7, 8], vec![5]]);
        let closing = catalog.plan_version((ROOM, "stock.2"), None, 1, CONNECTED).unwrap();
        messages.push(build_definition_message((0, 4, 2), &closing));
        assert!(read_catalog(&messages).list_forms().map(|form| form.closed_minute.is_some()).eq([false, true]));
    }
}

#[test]
fn version_of_a_server_that_lacks_those_of_others_is_the_later() {
    let [tonnes, gallons, barrels] = ["tonnes", "gallons", "barrels"].map(|unit| STOCK.replace("litres", unit));
    for isolation in [
        Isolation { is_cut_off: true, ..CONNECTED },
        Isolation { is_catching_up: true, ..CONNECTED },
        Isolation { unreachable_count: 1, ..CONNECTED },
    ] {
        let mut messages = vec![post_version(&[], (2, 1, 1), STOCK, 1, CONNECTED)];
        messages.push(post_version(&messages, (3, 1, 1), &tonnes, 2, CONNECTED));
        messages.push(post_version(&messages[..1], (1, 1, 1), &gallons, 3, isolation));
        messages.push(post_version(&[], (0, 1, 1), &STOCK.replace("24", "12"), 4, isolation));
        messages.push(post_version(&messages, (2, 1, 2), &barrels, 5, CONNECTED));
        for catalog in list_arrival_orders(&messages).iter().map(|messages| read_catalog(messages)) {
            assert_eq!(
                ["stock", "stock.2"].map(|name| list_version_numbers(&catalog, name)),
                [vec![5, 3, 2, 1], vec![4]]
            );
        }
    }
}

#[test]
fn versions_that_name_each_other_are_all_kept() {
    let messages = [(1, 2), (2, 1), (3, 3)].map(|(number, predecessor)| {
        let version =
            Version { number, predecessors: vec![predecessor], ..Version::new("stock", parse_definition(STOCK).ok()) };
        build_definition_message((number as u16, 1, 1), &version)
    });
    assert_eq!(list_version_numbers(&read_catalog(&messages), "stock"), [3, 2, 1]);
}

#[test]
fn translating_a_label_keeps_its_column() {
    for (english, column_count) in [("Water (litres)", 2), ("Water (tonnes)", 3)] {
        let translated = STOCK.replace("\"Water (litres)\"", &format!("{{ en = {english:?}, fr = 'Eau' }}"));
        let catalog = build_catalog(&[STOCK, &translated]);
        assert_eq!(catalog.find_form(ROOM, "stock").unwrap().columns.len(), column_count, "{english}");
    }
}

#[test]
fn versions_that_share_a_number_read_no_answer() {
    let build_version = |name| Version { number: 5, ..Version::new(name, parse_definition(STOCK).ok()) };
    let catalog =
        read_catalog(&["stock", "other"].map(|name| build_definition_message((0, 1, 1), &build_version(name))));
    assert!(catalog.find_form_by_version(5).is_none());
}

/// Returns a timeline with a supply request from each of `origins`.
fn build_requests<'a>(catalog: &'a Catalog, origins: &[u16]) -> Timeline<'a> {
    let mut timeline = Timeline::new(catalog);
    let version = &timeline.form.versions[0];
    for &origin in origins {
        let values = build_values(version, &[("item", "tents"), ("quantity", "4"), ("needed", "Hoy")]);
        timeline.add_answer((origin, 1, 1), Delivery::InOrder, version, values);
    }
    timeline
}

/// Returns a change of the request of server 1.
fn build_state(state: u32, number: u32, predecessors: &[u32], is_catching_up: bool) -> Body {
    let values_id = MessageId { log: LogId { origin: ServerId(1), incarnation: 1 }, sequence: 1 };
    let change = StateChange { values_id, number, predecessors: predecessors.to_vec(), is_catching_up, state };
    Body::State { change, text: Payload::default() }
}

#[test]
fn only_collectors_and_its_own_camp_set_the_state_of_a_record() {
    let catalog = build_catalog(&[TEMPLATES[1].1]);
    let mut timeline = build_requests(&catalog, &[1, 2]);
    for (origin, number, state) in [(1, 2, 3), (0, 1, 2), (2, 3, 4)] {
        let body = build_state(state, number, &[number - 1], false);
        timeline.add_answer((origin, 1, 2), Delivery::InOrder, &timeline.form.versions[0], body);
    }
    let records = list_records(timeline.form, &timeline.answers, &mut |_, _| Ordering::Equal);
    assert!(records.iter().map(|record| &record.get_state(timeline.form).unwrap().name).eq(["requested", "received"]));
    let next = records[1].plan_change(0, 1, false);
    assert_eq!((records[1].changes.len(), next.number, next.predecessors), (2, 3, vec![2]));
}

#[test]
fn withdrawn_record_is_listed_only_with_a_state_that_crossed_its_withdrawal() {
    let catalog = build_catalog(&[TEMPLATES[1].1]);
    let (dispatch, reset) = (((0, 1, 1), build_state(2, 1, &[], false)), ((1, 1, 2), build_state(0, 2, &[1], false)));
    let withdrawal = ((1, 1, 3), Body::Withdrawal);
    for (messages, expected_flags) in [
        (vec![withdrawal.clone()], &[][..]),
        (vec![dispatch.clone(), withdrawal.clone()], &[true]),
        (vec![dispatch.clone(), reset, withdrawal], &[]),
        (vec![dispatch, ((1, 1, 3), Body::Replacement)], &[]),
    ] {
        for messages in list_arrival_orders(&messages) {
            let mut timeline = build_requests(&catalog, &[1]);
            for (id, body) in messages.clone() {
                timeline.add_answer(id, Delivery::Recovered, &timeline.form.versions[0], body);
            }
            let records = list_records(timeline.form, &timeline.answers, &mut |id, other| id.cmp(&other));
            assert_eq!(
                Vec::from_iter(records.iter().map(|record| record.is_withdrawn)),
                expected_flags,
                "{messages:?}"
            );
        }
    }
}

#[test]
fn states_have_one_order_whatever_their_order_of_arrival() {
    let catalog = build_catalog(&[TEMPLATES[1].1]);
    let dispatch = [((0, 1, 1), build_state(1, 1, &[], false)), ((0, 1, 2), build_state(2, 2, &[1], false))];
    let after_restore = ((0, 2, 1), build_state(1, 3, &[], false));
    for (later_changes, expected) in [
        (vec![((1, 1, 2), build_state(0, 3, &[2], false))], "requested"),
        (vec![((1, 1, 2), build_state(0, 3, &[], false))], "dispatched"),
        (vec![((1, 1, 2), build_state(3, 3, &[], false))], "received"),
        (vec![((1, 2, 1), build_state(0, 3, &[], true))], "requested"),
        (vec![after_restore.clone()], "approved"),
        (vec![after_restore, ((1, 1, 2), build_state(0, 4, &[3], false))], "requested"),
    ] {
        for changes in list_arrival_orders(&[&dispatch[..], &later_changes].concat()) {
            let mut timeline = build_requests(&catalog, &[1]);
            for (id, body) in changes {
                timeline.add_answer(id, Delivery::Recovered, &timeline.form.versions[0], body);
            }
            let records = list_records(timeline.form, &timeline.answers, &mut |id, other| id.cmp(&other));
            assert_eq!(records[0].get_state(timeline.form).unwrap().name, expected, "{later_changes:?}");
        }
    }
}

#[test]
fn invalid_files_are_refused_with_their_cause() {
    for (old, new, expected) in [
        ("period_hours = 24", "period_hours = 5", "period_hours is 5"),
        ("period_hours = 24", "period = 24", "unknown field `period`"),
        ("period_hours = 24", "utc_offset = \"-05:00\"", "only for a form with period_hours"),
        ("period_hours = 24", "collectors = [\"jean@south\"]", "the camp \"south\""),
        ("\"road\"", "\"Water\"", "the name \"Water\" twice"),
        ("\"road\"", "\"=road\"", "a name starts with a letter"),
        ("type = \"count\"", "type = \"number\"", "unknown variant `number`"),
        ("type = \"choice\"", "type = \"text\"", "its type is not \"choice\""),
        ("\"Water (litres)\"", "{ English1 = \"Water\" }", "a language is a tag"),
        ("\"Water (litres)\"", "5", "expected a text"),
    ] {
        let error = parse_definition(&STOCK.replace(old, new)).unwrap_err();
        assert!(error.message.contains(expected), "{new:?} gives {error}");
    }
}

proptest! {
    #[test]
    fn parsers_accept_any_bytes(bytes: Vec<u8>, text in "[0-9٠-٩ .,;NW°?\t\n\r-]{0,40}") {
        run_parsers(&bytes);
        run_parsers(text.as_bytes());
    }
}
