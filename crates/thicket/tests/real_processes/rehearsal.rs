use std::fs;
use std::path::Path;

use nix::sys::signal::Signal;
use thicket_cluster::demo::Manifest;

use crate::support::{Program, find_printed_arguments, list_node_processes, read_json, request_messages, wait_until};

const ARGUMENTS: &str = "rehearse federation.toml --dir run";
/// `hq` has a link to `hub`, which shares a net with `clinic`. The adapters and files of the field do not exist here.
const FEDERATION: &str = r#"
camps = [
    { name = "closed", retired = true },
    { name = "hub", client.tls = { certificate_file = "absent.pem", key_file = "absent.key" } },
    { name = "hq", data_directory = "field-data" },
    { name = "clinic" },
]
rooms = [
    { name = "medical", camps = ["clinic", "closed"] },
    { name = "orders", urgent = true, restricted = true, administrators = ["chief@hq"] },
]

[[links]]
a = "hq"
b = "hub"
bps = 2000
latency_ms = 100
a_kiss.serial = "absent-tty"
b_kiss.serial = "absent-tty"

[[nets]]
name = "valley"
profile = "direwolf-1200"
stations = ["hub", "clinic"]
"#;

fn start_rehearsal(directory: &Path, federation: impl AsRef<[u8]>) -> Program {
    fs::write(directory.join("federation.toml"), federation).unwrap();
    Program::spawn(directory, ARGUMENTS)
}

#[test]
fn runs_rooms_of_the_file_over_its_link_and_net() {
    let directory = tempfile::tempdir().unwrap();
    let (directory, manifest_path) = (directory.path(), directory.path().join("run/demo.json"));
    let mut rehearsal = start_rehearsal(directory, FEDERATION);
    rehearsal.wait_while_running(|_| manifest_path.exists());
    let manifest: Manifest = serde_json::from_value(read_json(manifest_path)).unwrap();
    assert_eq!(Vec::from_iter(manifest.nodes.iter().map(|node| &node.name)), ["hub", "hq", "clinic"]);
    assert_eq!((manifest.room.as_str(), manifest.nodes[1].user.as_str()), ("orders", "chief"));

    assert_eq!(request_messages(&manifest, 0, Some("not an administrator")), None);
    request_messages(&manifest, 1, Some("Evacuate the school")).unwrap();
    let is_shown = |page: String| page.contains("Evacuate the school") && page.contains(r#""priority":"urgent""#);
    wait_until(|| request_messages(&manifest, 2, None).is_some_and(is_shown));
    rehearsal.send_signal(Signal::SIGINT);
    rehearsal.expect_success();
    assert!(list_node_processes(directory).is_empty() && !directory.join("field-data").exists());

    start_rehearsal(directory, FEDERATION.replace("medical", "health")).expect_error("use another directory");
    let mut rehearsal = start_rehearsal(directory, FEDERATION.replace("bps = 2000", "bps = 600"));
    rehearsal.wait_while_running(|rehearsal| rehearsal.read_output().contains("You can sign in"));
    assert!(rehearsal.read_output().contains("of 600 to 1180 bps"), "{}", rehearsal.read_output());
    let tail_arguments = find_printed_arguments(&rehearsal, "tail --url") + " --no-follow";
    assert!(Program::spawn(directory, &tail_arguments).expect_success().contains("Evacuate the school"));
}

#[test]
fn rate_in_kilobits_is_refused_with_the_value_to_write() {
    let directory = tempfile::tempdir().unwrap();
    for (old_text, new_text, expected) in [
        ("bps = 2000", "bps = 2", "for 2 kbit/s, write 2000"),
        ("bps = 2000", "bps = '2 kbps'", "a whole number of bits per second"),
        ("profile =", "bps = 1.2\nprofile =", "for 1.2 kbit/s, write 1200"),
        ("\"clinic\" }", "\"clinic\", modems = [{ name = 'hf', bps = 9.6 }] }", "for 9.6 kbit/s, write 9600"),
    ] {
        start_rehearsal(directory.path(), FEDERATION.replace(old_text, new_text)).expect_error(expected);
    }
}

#[test]
fn file_in_another_encoding_is_refused_with_advice() {
    let directory = tempfile::tempdir().unwrap();
    let encode_utf16 = |text: &str, get_bytes| Vec::from_iter(text.encode_utf16().flat_map(get_bytes));
    for bytes in [
        encode_utf16(&format!("\u{feff}{FEDERATION}"), u16::to_le_bytes as fn(u16) -> [u8; 2]),
        encode_utf16(FEDERATION, u16::to_le_bytes),
        encode_utf16(FEDERATION, u16::to_be_bytes),
        b"camps = [{ name = 'J\xe9r\xe9mie' }]".to_vec(),
    ] {
        start_rehearsal(directory.path(), bytes).expect_error("save the file again with the encoding UTF-8");
    }
}
