//! `thicket user`, `send`, `tail`, `search` and `export` against a server that uses TLS.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};

use thicket_server::Server;
use thicket_server::config::{ServerConfig, TlsConfig};

const CONFIG_PATH: &str = "camps/hq/thicket.toml";

/// Returns standard output if the command succeeds, and standard error otherwise.
fn run_command(command: &mut Command) -> Result<String, String> {
    let output = command.output().unwrap();
    let decode_text = |bytes: &[u8]| String::from_utf8_lossy(bytes).trim().to_owned();
    if output.status.success() { Ok(decode_text(&output.stdout)) } else { Err(decode_text(&output.stderr)) }
}

fn provision_server(directory: &Path) -> ServerConfig {
    use thicket_server::provision::provision_federation;
    let path = directory.join("federation.toml");
    std::fs::write(&path, "rooms = [{ name = 'field ops' }]\ncamps = [{ name = 'hq' }]").unwrap();
    provision_federation(&path, directory, &directory.join("coalition.key")).unwrap();
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let tls = TlsConfig { certificate_file: directory.join("certificate.pem"), key_file: directory.join("key.pem") };
    std::fs::write(&tls.certificate_file, identity.cert.pem()).unwrap();
    std::fs::write(&tls.key_file, identity.signing_key.serialize_pem()).unwrap();
    let mut config = ServerConfig::load(&directory.join(CONFIG_PATH)).unwrap();
    config.listen.set_port(0);
    config.client.tls = Some(tls);
    config
}

#[test]
fn user_sends_and_tails_over_tls_until_the_token_is_revoked() {
    let directory = tempfile::tempdir().unwrap();
    let config = provision_server(directory.path());
    let build_command = |arguments: &[&str]| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_thicket"));
        command.args(arguments).current_dir(directory.path());
        command
    };
    let edit_user =
        |arguments: &[&str]| run_command(build_command(&["user"]).args(arguments).args(["--config", CONFIG_PATH]));
    edit_user(&["add", "amina", "--room", "field ops"]).unwrap();
    assert!(edit_user(&["add", "amina"]).unwrap_err().contains("\"amina\" already exists"));
    assert!(edit_user(&["join", "amina", "absent"]).unwrap_err().contains("room \"absent\""));

    let runtime = tokio::runtime::Runtime::new().unwrap();
    let server = runtime.block_on(Server::start(config)).unwrap();
    let (url, token) = (format!("https://{}", server.get_client_address()), edit_user(&["token", "amina"]).unwrap());
    let variables = [("THICKET_URL", &*url), ("THICKET_TOKEN", &token), ("THICKET_CA_FILE", "certificate.pem")];
    let send_text = |body: &str| run_command(build_command(&["send", "--urgent", "field ops", body]).envs(variables));
    send_text("clear\u{1b}[2J\nscreen").unwrap();
    let untrusted =
        run_command(build_command(&["send", "field ops", "a"]).envs(variables).env_remove("THICKET_CA_FILE"));
    assert!(untrusted.unwrap_err().contains("certificate"));

    let mut tail = build_command(&["tail", "field ops"])
        .envs(variables)
        .stdout(Stdio::piped())
        .stderr(Stdio::null())
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(tail.stdout.take().unwrap()).lines().map(Result::unwrap);
    let mut read_line = || {
        let line = lines.next().unwrap();
        let (time, rest) = line.split_at("2027-01-09 14:30".len());
        (time.to_owned(), rest.trim_start().to_owned())
    };
    assert_eq!(read_line().1, r"[field ops] amina@hq URGENT: clear\u{1b}[2J\nscreen");
    let live_id = send_text("live").unwrap();
    let (time, line) = read_line();
    assert_eq!(line, "[field ops] amina@hq URGENT: live");

    let run_client = |arguments: &[&str]| run_command(build_command(arguments).envs(variables));
    for date in [&time[..10], &time[..10].replace('-', "")] {
        assert_eq!(
            run_client(&["search", "LIV", "--since", &time, "--until", date]).unwrap(),
            format!("{time} {line}")
        );
    }
    assert_eq!(run_client(&["search", "live", "--until", &time]).unwrap(), "");
    assert!(run_client(&["search", "live", "--since", "09/01/2027"]).unwrap_err().contains("YYYY-MM-DD"));
    assert!(
        run_client(&["export", "--room", "field ops", "--semicolons"])
            .unwrap()
            .contains(r#""amina";"";"urgent";"live""#)
    );
    for (option, body, expected) in [
        ("--reply-to", "copy", r#"[field ops] amina@hq (reply to amina@hq "live"): copy"#),
        ("--correct", "alive", r#"[field ops] amina@hq URGENT (corrects amina@hq "live"): alive"#),
    ] {
        run_client(&["send", "field ops", option, &live_id, body]).unwrap();
        assert_eq!(read_line().1, expected);
    }
    let certificate = std::fs::read(directory.path().join("certificate.pem")).unwrap();
    let roots = ureq::tls::RootCerts::new_with_certs(&[ureq::tls::Certificate::from_pem(&certificate).unwrap()]);
    let provider = thicket_server::config::create_crypto_provider();
    let tls = ureq::tls::TlsConfig::builder().unversioned_rustls_crypto_provider(provider).root_certs(roots).build();
    let agent = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).tls_config(tls).build());
    for (operation, expected) in [
        ("acknowledgements", r#"amina@hq acknowledged amina@hq "live""#.to_owned()),
        ("withdrawal", format!("amina@hq withdrew the message of amina@hq of {time}")),
    ] {
        let request = agent.post(format!("{url}/v1/rooms/field%20ops/messages/{live_id}/{operation}"));
        request.header("Authorization", format!("Bearer {token}")).send_empty().unwrap();
        assert_eq!(read_line().1, format!("[field ops] -- {expected}"));
    }
    send_text("need 2\" pipe").unwrap();
    assert_eq!(run_client(&["search", "2\" pipe"]).unwrap().lines().count(), 1);
    edit_user(&["revoke", "amina"]).unwrap();
    assert!(send_text("refused").unwrap_err().contains("HTTP 401"));
    assert!(!tail.wait().unwrap().success());
}
