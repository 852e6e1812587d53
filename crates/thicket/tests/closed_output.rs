//! Commands whose standard output is closed or full.
#![cfg(target_os = "linux")]

use std::fs::{self, File};
use std::path::Path;
use std::process::{Command, Stdio};

use thicket_server::Server;
use thicket_server::config::ServerConfig;

/// Returns the exit code and standard error.
fn run_command(working_directory: &Path, arguments: &str, stdout: impl Into<Stdio>) -> (Option<i32>, String) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_thicket"));
    let output = command.current_dir(working_directory).args(arguments.split(' ')).stdout(stdout).output().unwrap();
    (output.status.code(), String::from_utf8(output.stderr).unwrap())
}

/// One test, because a process that another test spawns could briefly inherit the read end of the pipe.
#[test]
fn closed_pipe_ends_commands_quietly_and_full_device_is_an_error() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let assert_quiet_exit = |arguments: &str| {
        let (_, writer) = std::io::pipe().unwrap();
        assert_eq!(run_command(directory, arguments, writer), (Some(141), String::new()), "thicket {arguments}");
    };
    fs::write(directory.join("federation.toml"), "rooms = [{ name = 'ops' }]\ncamps = [{ name = 'hq' }]").unwrap();
    for arguments in [
        "provision federation.toml --out .",
        "key show camps/hq/server.key",
        "codec measure federation.toml",
        "scenario generate demo --out demo",
        "scenario bounds demo/scenario.json",
        "sim run demo/scenario.json --out run",
        "scenario check demo/scenario.json run",
        "demo --nodes 4",
    ] {
        assert_quiet_exit(arguments);
    }

    let config_path = "camps/hq/thicket.toml";
    let add_config = |arguments| format!("{arguments} --config {config_path}");
    for arguments in ["config check", "user add amina --room ops", "user list", "backup copy.db", "restore copy.db"] {
        assert_quiet_exit(&add_config(arguments));
    }
    run_command(directory, &add_config("user token amina"), File::create(directory.join("token")).unwrap());
    let token = fs::read_to_string(directory.join("token")).unwrap();

    let mut config = ServerConfig::load(&directory.join(config_path)).unwrap();
    config.listen.set_port(0);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let server = runtime.block_on(Server::start(config)).unwrap();
    for arguments in ["status", "status --json", "roster show"] {
        assert_quiet_exit(&add_config(arguments));
    }
    for arguments in ["send ops text", "tail ops"] {
        let address = server.get_client_address();
        assert_quiet_exit(&format!("{arguments} --url http://{address} --token={}", token.trim()));
    }

    let full_device = File::options().write(true).open("/dev/full").unwrap();
    let (exit_code, stderr) = run_command(directory, &add_config("config check"), full_device);
    assert_eq!(exit_code, Some(1));
    assert!(stderr.starts_with("error: cannot write to standard output: No space left"), "{stderr}");
}
