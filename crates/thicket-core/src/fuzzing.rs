//! Entry points for the `cargo fuzz` targets in `fuzz/`, and property tests of the same functions.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use crate::bundle::{Opener, Sealer};
use crate::link::Link;
use crate::wire::batch::BatchCoder;
use crate::wire::bits::{BitReader, BitWriter};
use crate::wire::control::Record;
use crate::wire::durability::DurabilityRecord;
use crate::wire::field_model::FieldModel;
use crate::wire::file::{Chunk, FileRecord, LINK_FILE_KIND};
use crate::wire::frame::FrameHeader;
use crate::wire::item::ItemContext;
use crate::wire::item_coder::{EncodedItems, ItemEncoder, decode_items};
use crate::wire::lineage::{decode_lineage, encode_lineage};
use crate::wire::net_frame::NetFrame;
use crate::wire::net_item::NetItem;
use crate::wire::vouched::{decode_vouched, encode_vouched};
use crate::*;

const TREE_COUNT: usize = 2;
const NODE_COUNT: usize = 3;
const LATENCY: Duration = Duration::from_millis(500);
/// More timeouts and datagrams than this in one operation of a script mean that a node is in a busy loop.
const MAX_STEP_COUNT: usize = 200_000;

fn decode_records(payload: &Payload) -> Vec<Record> {
    let (mut reader, mut coder) = (BitReader::new(payload), BatchCoder::new(TREE_COUNT));
    std::iter::from_fn(|| coder.decode(&mut reader).ok()).collect()
}

/// Decodes `input` as each part of the wire format, and asserts that a decoded value survives a round trip.
pub fn check_wire_round_trips(input: &[u8]) {
    let payload = Payload::from(input.to_vec());
    let encode_records = |records: Vec<Record>| {
        let (mut writer, mut coder) = (BitWriter::default(), BatchCoder::new(TREE_COUNT));
        records.iter().for_each(|record| coder.encode(record, &mut writer));
        (records.len(), writer.into_payload())
    };
    // The decoder accepts fields that the encoder omits as unused, so the comparison is between encodings.
    let encoded = encode_records(decode_records(&payload));
    assert_eq!(encode_records(decode_records(&encoded.1)), encoded);

    if let Ok(entries) = decode_lineage(&payload) {
        assert_eq!(decode_lineage(&encode_lineage(&entries)), Ok(entries));
    }
    if let Ok((log, sequences)) = decode_vouched(&payload) {
        let Record::Optional { body, .. } = encode_vouched(log, &sequences) else { panic!("the record is optional") };
        assert_eq!(decode_vouched(&body), Ok((log, sequences)));
    }
    if let Ok(record) = DurabilityRecord::decode(&payload) {
        assert_eq!(DurabilityRecord::decode(&record.encode()), Ok(record));
    }
    if let Ok(record) = FileRecord::decode(&payload) {
        assert_eq!(FileRecord::decode(&record.encode()), Ok(record));
    }
    Chunk::decode_section(&payload).ok();
    let message =
        Draft { kind: MessageKind::FILE, ..Draft::from_lineage(payload.clone()) }.into_message(MessageId::MIN, 0, 0);
    if let Some((attachment, caption)) = message.get_attachment().zip(message.get_text()) {
        assert_eq!(attachment.encode(&caption), payload);
    }
    if let Ok(header) = FrameHeader::decode(&mut BitReader::new(&payload)) {
        let mut writer = BitWriter::default();
        header.encode(&mut writer);
        assert_eq!(FrameHeader::decode(&mut BitReader::new(writer.as_payload())), Ok(header));
    }
    let station_count = 2 + input.len() % 31;
    if let Ok(mut frame) = NetFrame::decode(&mut BitReader::new(&payload), station_count) {
        // The decoder accepts a `window_length` without `repairs`, which the encoder omits.
        let segments = [
            frame.segment.as_mut().map(|entry| &mut entry.1),
            frame.forwarded.as_mut().map(|entry| &mut entry.1),
            frame.catch_up_segment.as_mut(),
        ];
        for segment in segments.into_iter().flatten().filter(|segment| segment.repairs.is_empty()) {
            segment.window_length = 0;
        }
        let encoded = frame.encode(station_count);
        assert_eq!(NetFrame::decode(&mut BitReader::new(encoded.as_payload()), station_count), Ok(frame));
    }
    if let Ok(item) = NetItem::decode(&mut BitReader::new(&payload), 5) {
        let mut writer = BitWriter::default();
        item.encode(5, &mut writer);
        assert!(NetItem::decode(&mut BitReader::new(writer.as_payload()), 5).is_ok(), "{item:?}");
    }
    let (context, mut model) = (ItemContext::new(5, 30_000_000), FieldModel::default());
    if let Ok((items, observations)) = decode_items(&mut BitReader::new(&payload), context, &model) {
        model.add_observations(observations.into_iter().map(|observation| (observation, 1)));
        let mut encoder = ItemEncoder::new(context);
        let encoded = items.iter().fold(EncodedItems::default(), |_, item| {
            encoder.add_item(item, &model, usize::MAX).expect("no code exceeds usize::MAX bits").0
        });
        let decoded = decode_items(&mut BitReader::new(encoded.code.as_payload()), context, &model);
        assert_eq!(decoded, Ok((items, encoded.observations)));
    }
}

/// Reads `input` as a bundle. Then has node 1 import a bundle of node 0, whose plaintext is edited as `input` says before it is
/// sealed. Each edit is the arguments of [`edit_bytes`]. Returns whether that bundle was valid.
pub fn import_edited_bundle(input: &[u8]) -> bool {
    let mut network = Network::new(1);
    let build_entry = |config: &Config| directory::RosterServer {
        public_key: derive_public_key(&config.private_key),
        version: 0,
        is_retired: false,
    };
    let roster = directory::Roster { servers: network.configs.iter().map(build_entry).collect(), ..Default::default() };
    network.configs.iter_mut().for_each(|config| config.roster = Arc::new(roster.clone()));
    (0..NODE_COUNT).for_each(|node| network.restart_node(node));
    network.exchange_messages(90);
    let (now, keys) = (network.now, network.nodes[1].get_bundle_keys());
    assert!(BundleReader::open(keys.clone(), input).is_err());

    let mut export = network.nodes[0].begin_bundle_export(now, ServerId(1), true).unwrap();
    let parts = std::iter::from_fn(|| network.nodes[0].export_bundle_part(now, &mut export).unwrap());
    let original = Vec::from_iter(parts.flatten());
    let (mut opener, _) = Opener::open(&network.configs[1], &original[..]).unwrap();
    let mut records = Vec::from_iter(std::iter::from_fn(|| opener.read_record().ok()));
    let record_count = records.len();
    for &[code, offset, operand] in input.as_chunks().0 {
        edit_bytes(&mut records[if code < 224 { 0 } else { record_count - 1 }], code, offset, operand);
    }
    let mut sealer = Sealer::new(&network.configs[0], &roster, ServerId(1), [1; 32]).unwrap();
    records.iter().for_each(|record| sealer.write_record(record));

    // On an empty disk every message is new.
    if input.len().is_multiple_of(2) {
        network.nodes.remove(1);
        network.start_node(1, MemoryStorage::default());
    }
    let (mut reader, mut import) = (BundleReader::open(keys, &sealer.output[..]).unwrap(), BundleImport::default());
    let is_valid = loop {
        match reader.read_part() {
            Ok(Some(part)) => network.nodes[1].import_bundle_part(now, &mut import, part).unwrap(),
            result => break result.is_ok(),
        }
    };
    network.nodes[1].list_held_origins(now).unwrap();
    network.exchange_messages(60);
    network.restart_node(1);
    network.advance_time(30);
    is_valid
}

/// Runs three nodes in memory, of which node 0 has valid keys and misbehaves as `script` says. Each operation is a
/// code, a parameter, a length and that many bytes.
pub fn run_hostile_peer(mut script: &[u8]) {
    let mut network = Network::new(1 + script.len() % 2);
    network.advance_time(90);
    let mut files = Vec::new();
    while let [code, parameter, length, rest @ ..] = script {
        let (bytes, parameter) = (&rest[..rest.len().min(usize::from(length % 32))], usize::from(*parameter));
        script = &rest[bytes.len()..];
        let (now, node, link) = (network.now, parameter % NODE_COUNT, LinkId(parameter % 2));
        let room = RoomId::from_configured_index(bytes.len() % 2);
        match code % 16 {
            0..3 => {
                let sessions = network.get_link(0, link).session.iter_mut();
                for (session, records) in sessions.zip([decode_records(&bytes.to_vec().into())]) {
                    records.into_iter().for_each(|record| _ = session.control.enqueue_record(record));
                }
            }
            4..7 => network.edits.push_back(Edit::ReplaceTail { offset: parameter, bytes: bytes.to_vec() }),
            7..9 => network.edits.push_back(Edit::FlipBit(parameter)),
            11 => files.extend(network.post_file(node, &bytes.repeat(1 + parameter))),
            3 => network.forge_file_record(link, files.last().copied(), parameter, bytes),
            9..11 => {
                let payload = bytes.repeat(1 + parameter / 32).into();
                let draft =
                    Draft { room, kind: MessageKind::Text, priority: Priority::Normal, user: "amina".into(), payload };
                _ = network.nodes[node].send_message(now, draft);
            }
            12 => network.nodes[node].send_hint(now, "amina".into(), HintKind::Typing(room)),
            13 => _ = network.nodes[node].handle_datagram(now, link, &bytes.repeat(2)),
            14 => network.restart_node(node),
            _ => network.advance_time(parameter as u64 * 8),
        }
        network.advance_time(3);
    }
    network.advance_time(60);
}

/// Restarts a node of a running network on stored state that `edits` has changed. Each edit is 4 bytes: the index of an
/// entry, and the arguments of [`edit_bytes`]. Returns whether the node accepted the state.
pub fn run_on_edited_state(edits: &[u8]) -> bool {
    let mut network = Network::new(1 + edits.len() % 2);
    network.nodes[1].retire_server(ServerId(7));
    for node in 0..NODE_COUNT {
        network.restart_node(node);
        network.exchange_messages(90);
    }
    let mut storage = network.nodes.remove(1).into_storage();
    for &[entry_index, code, offset, operand] in edits.as_chunks().0 {
        let mut entries = storage.load_state().unwrap();
        let (mut key, mut value) = entries.swap_remove(usize::from(entry_index) % entries.len());
        edit_bytes(if code < 224 { &mut value } else { &mut key }, code, offset, operand);
        storage.put_state(&key, &value).unwrap();
    }
    storage.commit().unwrap();
    network.start_node(1, storage);
    if network.nodes[1].get_status(network.now).storage_error.is_some() {
        return false;
    }
    // This exceeds the timeout after which an origin declares its missing messages lost.
    network.exchange_messages(1500);
    network.nodes[1].list_held_messages(100);
    // No node may have derived state that it then rejects.
    (0..NODE_COUNT).for_each(|node| network.restart_node(node));
    network.exchange_messages(90);
    true
}

/// Applies the operation `code` to one of the variable-length integers of which `bytes` consists.
fn edit_bytes(bytes: &mut Vec<u8>, code: u8, offset: u8, operand: u8) {
    let mut fields: Vec<_> = bytes.split_inclusive(|&byte| byte < 0x80).map(Vec::from).collect();
    fields.push(Vec::new());
    let index = usize::from(offset) % fields.len();
    let encode_integer = |value: u64| postcard::to_extend(&value, Vec::new()).unwrap();
    match code % 8 {
        0..3 => fields[index] = vec![operand % 8],
        3 => fields[index] = encode_integer(u64::from(u32::MAX) - u64::from(operand % 4)),
        4 => fields[index] = encode_integer(1 << (operand % 64)),
        5 => fields[index] = vec![operand],
        // This turns an empty list of ranges into a list of one.
        6 => fields[index] = vec![1, operand % 8, operand / 32],
        _ => fields.truncate(index),
    }
    *bytes = fields.concat();
}

/// A change to the plaintext of a frame.
enum Edit {
    FlipBit(usize),
    ReplaceTail { offset: usize, bytes: Vec<u8> },
}

/// A ring in which link 0 of each node leads to link 1 of the next.
pub(crate) struct Network {
    pub now: Instant,
    pub configs: Vec<Config>,
    nodes: Vec<Node<MemoryStorage>>,
    /// The arrival time, the receiver, its link and the datagram.
    in_flight: VecDeque<(Instant, usize, LinkId, Vec<u8>)>,
    /// Applied to the next frames of node 0.
    edits: VecDeque<Edit>,
}

fn get_peer(node: usize, link: LinkId) -> (usize, LinkId) {
    ((node + 1 + link.0) % NODE_COUNT, LinkId(1 - link.0))
}

pub(crate) fn build_config(node: usize, federation: &Arc<Federation>) -> Config {
    let get_private_key = |node: usize| [node as u8 + 1; 32];
    let build_link = |link: LinkId| LinkConfig {
        name: format!("link{}", link.0).into(),
        peer: ServerId(get_peer(node, link).0 as u16),
        peer_public_key: derive_public_key(&get_private_key(get_peer(node, link).0)),
        keep_alive: None,
        on_demand: None,
        mailbox: None,
        bps: 2000.0,
        latency: LATENCY,
        jitter: 0.4,
        frame_overhead_bytes: 6,
        mtu_bytes: 100,
        block_bytes: 1,
        preamble: Duration::ZERO,
        turnaround: None,
        budget: None,
        modem: (node == 1).then_some(0),
    };
    Config {
        server: ServerId(node as u16),
        private_key: get_private_key(node),
        previous_private_key: None,
        history_limit: None,
        carried_servers: Vec::new(),
        roster: Default::default(),
        accepts_any_user: true,
        federation: federation.clone(),
        links: [LinkId(0), LinkId(1)].map(build_link).into(),
        modems: vec![ModemConfig { name: "modem".into(), bps: 2000.0, budget: None }],
        nets: Vec::new(),
        text_model: 0,
    }
}

impl Network {
    pub fn new(redundancy: usize) -> Self {
        let rooms = [&[0, 1, 2][..], &[0, 2]].map(|members| members.iter().copied().map(ServerId).collect());
        let federation = Arc::new(Federation::new(rooms.into(), TREE_COUNT, redundancy).unwrap());
        let configs = (0..NODE_COUNT).map(|node| build_config(node, &federation)).collect();
        let (now, nodes, in_flight, edits) = Default::default();
        let mut network = Self { now, configs, nodes, in_flight, edits };
        (0..NODE_COUNT).for_each(|node| network.start_node(node, MemoryStorage::default()));
        network
    }

    fn start_node(&mut self, node: usize, storage: MemoryStorage) {
        let mut seed = [node as u8; 32];
        seed[..8].copy_from_slice(&self.now.as_micros().to_le_bytes());
        self.nodes.insert(node, Node::new(self.configs[node].clone(), storage, seed, self.now, 0).unwrap());
    }

    fn restart_node(&mut self, node: usize) {
        let storage = self.nodes.remove(node).into_storage();
        self.start_node(node, storage);
    }

    fn exchange_messages(&mut self, seconds: u64) {
        for node in &mut self.nodes {
            let (room, payload) = (RoomId::from_configured_index(0), vec![1; 10].into());
            let draft =
                Draft { room, kind: MessageKind::Text, priority: Priority::Normal, user: "amina".into(), payload };
            _ = node.send_message(self.now, draft);
        }
        self.advance_time(seconds);
    }

    /// Posts `content` at `origin`, and requests it at the other nodes.
    fn post_file(&mut self, origin: usize, content: &[u8]) -> Option<FileId> {
        let (room, kind) = (RoomId::from_configured_index(0), MessageKind::FILE);
        let draft = Draft { room, kind, user: "amina".into(), ..Draft::from_lineage(Payload::default()) };
        let file = FileDraft { format: FileFormat::Plain, name: String::new(), content: content.to_vec() };
        let id = self.nodes[origin].send_file(self.now, draft, file).ok()?;
        let file = self.nodes[origin].get_storage().get_message(id)?.get_attachment()?.file;
        self.advance_time(10);
        self.nodes.iter_mut().for_each(|node| _ = node.request_file(self.now, "jean".into(), file));
        Some(file)
    }

    /// Makes node 0 send a record about `file`, that ends with `tail`.
    fn forge_file_record(&mut self, link: LinkId, file: Option<FileId>, parameter: usize, tail: &[u8]) {
        let Some(file) = file else { return };
        let record = match parameter % 3 {
            0 => FileRecord::Request(file, (0..file.byte_count).into()),
            1 => FileRecord::Chunk(Chunk { tag: file.into(), offset: parameter as u32 - 1, bytes: vec![0; 40] }),
            _ => FileRecord::Probe(file),
        };
        let mut bytes = record.encode().bytes;
        bytes.splice(bytes.len().saturating_sub(tail.len()).., tail.iter().copied());
        let sessions = self.get_link(0, link).session.iter_mut();
        sessions.zip([bytes.into()]).for_each(|(session, body)| {
            _ = session.control.enqueue_record(Record::Optional { kind: LINK_FILE_KIND, body })
        });
    }

    #[cfg(test)]
    pub fn get_engine(&self, node: usize) -> &crate::engine::Engine {
        self.nodes[node].engine.as_ref().ok().expect("the storage never fails")
    }

    pub(crate) fn get_link(&mut self, node: usize, link: LinkId) -> &mut Link {
        &mut self.nodes[node].engine.as_mut().ok().expect("the storage never fails").links[link]
    }

    pub fn advance_time(&mut self, seconds: u64) {
        let deadline = self.now + Duration::from_secs(seconds);
        (0..NODE_COUNT).for_each(|node| self.flush_node(node));
        for _ in 0..MAX_STEP_COUNT {
            let timeouts = self.nodes.iter().map(Node::poll_timeout).zip(0..);
            let (time, node) = timeouts.chain(self.in_flight.front().map(|frame| (frame.0, frame.1))).min().unwrap();
            self.now = time.clamp(self.now, deadline);
            if time > deadline {
                return self.nodes.iter().for_each(|node| assert_eq!(node.get_status(deadline).storage_error, None));
            }
            match self.in_flight.pop_front_if(|frame| (frame.0, frame.1) == (time, node)) {
                Some((.., link, datagram)) => _ = self.nodes[node].handle_datagram(self.now, link, &datagram),
                None => self.nodes[node].handle_timeout(self.now),
            }
            self.flush_node(node);
        }
        panic!("{MAX_STEP_COUNT} steps did not advance the time from {:?} to {deadline:?}", self.now);
    }

    fn flush_node(&mut self, node: usize) {
        self.nodes[node].commit(self.now).unwrap();
        while let Some(Transmit { link, datagram, .. }) = self.nodes[node].poll_transmit(self.now) {
            assert!(datagram.len() <= self.configs[node].links[link.0].mtu_bytes);
            let (peer, peer_link) = get_peer(node, link);
            let datagram = if node == 0 { self.edit_frame(link, &datagram).unwrap_or(datagram) } else { datagram };
            self.in_flight.push_back((self.now + LATENCY, peer, peer_link, datagram));
        }
        while self.nodes[node].poll_event().is_some() {}
    }

    /// Returns `None` if no edit is pending, or if `datagram` of node 0 is not a frame of the receiver's session.
    fn edit_frame(&mut self, link: LinkId, datagram: &[u8]) -> Option<Vec<u8>> {
        let (peer, peer_link) = get_peer(0, link);
        let receiver = self.get_link(peer, peer_link).session.as_ref()?;
        let (number, mut plaintext) =
            receiver.cipher.decrypt_frame(receiver.get_first_unresolved_received(), datagram)?;
        let length = plaintext.len();
        match self.edits.pop_front()? {
            Edit::FlipBit(index) => plaintext[index / 8 % length] ^= 0x80 >> (index % 8),
            Edit::ReplaceTail { offset, bytes } => plaintext = [&plaintext[..offset % (length + 1)], &bytes].concat(),
        }
        Some(self.get_link(0, link).session.as_ref()?.cipher.encrypt_frame(number, &plaintext))
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::{LinkId, Network, Record};
    use crate::wire::control::ModemSharing;

    /// Runs of zeros select the long codes, and so the rare record types and the large values.
    fn generate_bytes(max_length: usize) -> impl Strategy<Value = Vec<u8>> {
        vec(prop_oneof![6 => any::<u8>(), 1 => 0..16u8, 1 => Just(0)], 0..max_length)
    }

    #[test]
    fn name_with_the_reserved_text_model_is_not_decoded() {
        super::check_wire_round_trips(&[[0x48, 0x0e, 0x0c, 0, 0].as_slice(), &[0xff; 10]].concat());
        super::check_wire_round_trips(&[[0x39].as_slice(), &[0xff; 15]].concat());
    }

    #[test]
    fn unedited_bundle_is_accepted() {
        assert!(super::import_edited_bundle(&[]));
    }

    #[test]
    fn unedited_state_is_accepted() {
        assert!(super::run_on_edited_state(&[]));
    }

    /// The edits give each log in turn an end just below `OPEN_END`, which the node then reports to that origin. The logs' entries
    /// are among the first twelve.
    #[test]
    fn false_end_does_not_exhaust_the_sequence_numbers_of_its_origin() {
        for distance in 1..4 {
            let accepted = (0..12).filter(|&entry_index| super::run_on_edited_state(&[entry_index, 211, 1, distance]));
            assert!(accepted.count() >= super::NODE_COUNT, "distance={distance}");
        }
    }

    #[test]
    fn unknown_optional_record_is_skipped_and_session_continues() {
        let mut network = Network::new(1);
        network.advance_time(90);
        let session_count = network.get_link(1, LinkId(1)).counters.established_sessions;
        let control = &mut network.get_link(0, LinkId(0)).session.as_mut().unwrap().control;
        let modem = ModemSharing { bps: 300, line_bps: 1200, link_count: 4 };
        control.enqueue_record(Record::Optional { kind: 1000, body: vec![0xff; 20].into() });
        control.enqueue_record(Record::Modem(modem));
        network.advance_time(30);
        let receiver = network.get_link(1, LinkId(1));
        assert_eq!(receiver.path.peer_modem, Some(modem), "the following record was not processed");
        assert_eq!((receiver.counters.established_sessions, receiver.counters.malformed_frames), (session_count, 0));
    }

    proptest! {
        #[test]
        fn edited_bundle_causes_no_panic(edits in vec(any::<u8>(), 3..8)) {
            super::import_edited_bundle(&edits);
        }

        #[test]
        fn edited_state_causes_no_panic_or_busy_loop(inputs in vec(vec(any::<u8>(), 4..14), 8)) {
            inputs.iter().for_each(|edits| _ = super::run_on_edited_state(edits));
        }

        #[test]
        fn decoded_values_survive_round_trip(inputs in vec(generate_bytes(64), 50)) {
            inputs.iter().for_each(|input| super::check_wire_round_trips(input));
        }

        #[test]
        fn authenticated_peer_causes_no_panic_or_busy_loop(script in generate_bytes(600)) {
            super::run_hostile_peer(&script);
        }
    }
}
