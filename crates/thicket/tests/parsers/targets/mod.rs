//! Passes arbitrary bytes to each parser outside the wire format. The `cargo fuzz` targets include this module too.

mod client_api;
mod database;
mod emulator;

use std::fs;
use std::path::Path;
use std::sync::LazyLock;

pub use client_api::ApiTarget;
pub use database::{read_edited_file, read_edited_rows};
pub use emulator::{apply_link_command, send_tunnel_datagram};
use thicket_cluster::cluster::RunSettings;
use thicket_cluster::cluster::hosts::{MergePlan, compute_scenario_crc32};
use thicket_codec::{MAX_TEXT_BYTES, Model};
use thicket_core::{
    Config, Draft, Federation, Instant, MemoryStorage, MessageId, MessageKind, Node, Priority, RoomId, ServerId,
};
use thicket_server::config::ServerConfig;
use thicket_server::keys::{CoalitionKey, PublicKey, ServerKey};
use thicket_server::provision::provision_federation;
use thicket_server::roster::{Roster, parse_update_file};
use thicket_sim::checker::check_files;
use thicket_sim::scenario::Scenario;
use thicket_store::timeline::Cursor;

/// The file name and a valid content of each file of a run.
pub const RUN_FILES: [(&str, &str); 4] = [
    ("scenario.json", include_str!("../samples/scenario.json")),
    ("workload.jsonl", include_str!("../samples/workload.jsonl")),
    ("history.jsonl", include_str!("../samples/history.jsonl")),
    ("frames.jsonl", include_str!("../samples/frames.jsonl")),
];

static SCENARIO: LazyLock<Scenario> = LazyLock::new(|| {
    load_run(tempfile::tempdir().unwrap().path(), 0, RUN_FILES[0].1.as_bytes()).expect("the sample scenario is valid")
});

/// Decodes `input` as coded text, and checks its round trip as text.
pub fn check_text_codec(input: &[u8]) {
    let model = Model::get_builtin();
    if let Ok(text) = model.decode(input, input.len() * 8 - input.len() % 8) {
        assert!(text.len() <= MAX_TEXT_BYTES);
    }
    let text = String::from_utf8_lossy(input);
    if let Ok(coded) = model.encode(&text) {
        assert_eq!(model.decode(&coded.bytes, coded.bit_count).unwrap(), text);
    }
}

/// Makes a node apply the records that `input` separates by 0xff.
pub fn apply_directory_records(input: &[u8]) {
    let config = Config {
        server: ServerId(0),
        private_key: [1; 32],
        previous_private_key: None,
        history_limit: None,
        carried_servers: Vec::new(),
        federation: Federation::new(vec![vec![ServerId(0)]], 1, 1).unwrap().into(),
        roster: Default::default(),
        accepts_any_user: true,
        links: Vec::new(),
        modems: Vec::new(),
        nets: Vec::new(),
        text_model: 0,
    };
    let mut node = Node::new(config, MemoryStorage::default(), [0; 32], Instant::default(), 0).unwrap();
    for bytes in input.split(|&byte| byte == 0xff) {
        let (room, kind, payload) = (RoomId::FEDERATION, MessageKind::Directory, bytes.to_vec().into());
        _ = node.send_message(
            Instant::default(),
            Draft { room, kind, priority: Priority::Normal, user: "amina".into(), payload },
        );
        node.commit(Instant::default()).unwrap();
    }
    node.get_room_table().unwrap().list_rooms().for_each(|room| drop(room.list_members()));
}

/// Parses `input` as each file and each identifier that an operator or a client supplies. Nothing is started.
pub fn parse_operator_input(input: &[u8]) {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, input).unwrap();
    _ = (ServerConfig::load(file.path()), Roster::load(file.path()));
    // A federation file is no coalition key, so provisioning validates each camp's configuration and writes nothing.
    _ = provision_federation(file.path(), &file.path().with_extension("site"), file.path());
    _ = (ServerKey::load(file.path()), CoalitionKey::load(file.path()), Model::open(file.path()));
    let text = String::from_utf8_lossy(input);
    _ = (text.parse::<MessageId>(), text.parse::<Cursor>(), text.parse::<PublicKey>());
    let roster = Roster { coalition_key: Some(PublicKey([9; 32])), ..Roster::default() };
    assert!(roster.verify_update(input).is_err() && parse_update_file(&text, &roster).is_err());
}

/// Writes [`RUN_FILES`] to `directory`, with `input` in place of entry `file_index`, and loads the scenario.
fn load_run(directory: &Path, file_index: usize, input: &[u8]) -> Option<Scenario> {
    for (index, (name, content)) in RUN_FILES.into_iter().enumerate() {
        fs::write(directory.join(name), if index == file_index { input } else { content.as_bytes() }).unwrap();
    }
    Scenario::load(&directory.join(RUN_FILES[0].0)).ok()
}

/// Checks a run in which `input` replaces entry `file_index` of [`RUN_FILES`]. Returns whether every file parsed.
pub fn parse_run_file(file_index: usize, input: &[u8]) -> bool {
    let directory = tempfile::tempdir().unwrap();
    load_run(directory.path(), file_index, input)
        .is_some_and(|scenario| check_files(&scenario, directory.path(), 1).is_ok())
}

/// Merges `input` as the log of a cluster's only host, with the scenario's checksum for `$CRC`. Returns whether it is valid.
pub fn merge_host_log(input: &[u8]) -> bool {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("host-0.jsonl.gz");
    let lines = String::from_utf8_lossy(input).replace("$CRC", &compute_scenario_crc32(&SCENARIO).to_string());
    fs::write(&path, thicket_cluster::cluster::hosts::compress_block(lines.as_bytes())).unwrap();
    let settings = RunSettings { seed: 1, tree_count: 1, redundancy: 1, rate_scale: 1.0 };
    MergePlan::read_logs(&SCENARIO, settings, &[path])
        .is_ok_and(|plan| plan.write_results(directory.path(), true).is_ok())
}
