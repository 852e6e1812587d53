//! `thicket bundle` against servers in this process.

use std::process::Command;

use thicket_server::Server;
use thicket_server::config::ServerConfig;
use thicket_server::provision::provision_federation;

const FEDERATION: &str = "rooms = [{ name = 'ops' }]
                          camps = [{ name = 'hq', listen = '127.0.0.1:0' }, { name = 'north', listen = '127.0.0.1:0' }]";

#[test]
fn bundle_is_exported_and_imported() {
    let (directory, runtime) = (tempfile::tempdir().unwrap(), tokio::runtime::Runtime::new().unwrap());
    let get_path = |name: &str| directory.path().join(name);
    std::fs::write(get_path("federation.toml"), FEDERATION).unwrap();
    provision_federation(&get_path("federation.toml"), directory.path(), &get_path("coalition.key")).unwrap();
    let _servers = ["hq", "north"].map(|camp| {
        let config = ServerConfig::load(&get_path(&format!("camps/{camp}/thicket.toml"))).unwrap();
        runtime.block_on(Server::start(config)).unwrap()
    });
    let assert_output = |camp: &str, arguments: &str, expected_success: bool, expected_text: &str| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_thicket"));
        command.arg("bundle").args(arguments.split(' ')).arg(format!("--config=camps/{camp}/thicket.toml"));
        let output = command.current_dir(directory.path()).output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(output.status.success() == expected_success && text.contains(expected_text), "{arguments}: {text}");
    };

    assert_output("hq", "export --for north stick", true, "stick has 1 messages and records");
    assert_output("hq", "export --for north stick", false, "stick exists already");
    assert_output("hq", "export --for south other", false, r#"camp "south" is not in the roster"#);
    assert!(!get_path("other").exists());
    assert_output("hq", "export --for north --all", true, "for-north-20");
    assert_output("hq", "import stick", false, r#"the bundle is for "north", not for "hq""#);
    assert_output("north", "import stick", true, "imported 1 new messages and records from hq");
    assert_output("north", "import federation.toml", false, "not a Thicket bundle");
    assert_output("north", "import camps", false, "not a regular file");
    // The file is sparse.
    std::fs::File::create(get_path("huge")).unwrap().set_len(1 << 32).unwrap();
    assert_output("north", "import huge", false, "exceeds the limit");
}
