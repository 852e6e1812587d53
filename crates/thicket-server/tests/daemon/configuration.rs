//! Errors in configuration and key files.

use std::os::unix::fs::PermissionsExt;

use thicket_server::accounts::generate_token;
use thicket_server::config::ServerConfig;
use thicket_server::keys::ServerKey;
use thicket_server::loaded_config::LoadedFiles;

use crate::support::*;

fn load_files(deployment: &Deployment, config_text: &str) -> anyhow::Result<LoadedFiles> {
    let path = deployment.get_path("camps/hq/thicket.toml");
    std::fs::write(&path, config_text)?;
    LoadedFiles::load(ServerConfig::load(&path)?)
}

#[test]
fn every_invalid_value_is_reported_with_its_field() {
    let config_text = r#"
        name = "hq2"
        operator.listen = "0.0.0.0:9000"
        retention = { days = 30, min_days = 40 }
        text.model = "absent.bin"
        [[links]]
        name = "satellite"
        peer = "north"
        bps = 1200
        latency_ms = 700
        jitter = 40
        modem = "iridium"
        udp = { bind = "127.0.0.1:7400", remote = "[::1]:7400" }
        [[links]]
        name = "satellite"
        peer = "south"
        bps = 300
        latency_ms = 700
        mtu_bytes = 47
    "#;
    assert_contains(
        load_files(&Deployment::new(SINGLE_CAMP), config_text).err().unwrap(),
        &[
            "10 problems",
            r#"name is "hq2""#,
            "operator.listen is 0.0.0.0:9000",
            "retention.min_days is 40",
            "absent.bin",
            "links[0] (satellite): jitter is 40",
            r#"links[0] (satellite): modem is "iridium""#,
            "links[0] (satellite): udp.remote is [::1]:7400",
            r#"links[1].name is "satellite", but must be unique"#,
            "links[1] (satellite): mtu_bytes is 47",
            "links[1] (satellite): exactly one of udp and kiss",
        ],
    );
}

#[test]
fn ambiguous_or_invalid_kiss_links_are_rejected() {
    let deployment = Deployment::new(SINGLE_CAMP);
    for (fields, expected) in [
        ("port = 0", "must all differ in peer_station"),
        ("station = 1, peer_station = 3", "must have the same modem"),
        ("port = 1, baud = 1200", "different values of baud"),
        ("port = 16", "port is 16"),
        ("station = 1", "set both station and peer_station"),
        ("callsign = 'HQ', peer_callsign = 'SOUTHERN'", r#"callsign "SOUTHERN""#),
    ] {
        let common_fields = "bps = 300, latency_ms = 500, kiss = { serial = 'tty'";
        let config_text = format!(
            "name = 'hq'\nlinks = [{{ name = 'a', peer = 'a', {common_fields}, station = 1, peer_station = 2 }} }},
                                  {{ name = 'b', peer = 'b', {common_fields}, {fields} }} }}]"
        );
        assert_contains(load_files(&deployment, &config_text).err().unwrap(), &["links[1] (b)", expected]);
    }
}

#[test]
fn parse_error_quotes_line() {
    let deployment = Deployment::new(SINGLE_CAMP);
    for line in ["lisen = '127.0.0.1:80'", "listen = 'localhost'", "retention.days = '90'"] {
        assert_contains(load_files(&deployment, &format!("name = 'hq'\n{line}")).err().unwrap(), &["line 2", line]);
    }
}

#[test]
fn key_that_differs_from_roster_is_a_conflict() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let key = ServerKey::generate();
    key.save(&deployment.get_path("camps/hq/other.key")).unwrap();
    let files = load_files(&deployment, "name = 'hq'\nkey_file = 'other.key'").unwrap();
    let conflicts = files.find_roster_conflicts(&files.read_effective_roster().unwrap());
    assert_contains(conflicts, &[&format!("key_file has public key {}", key.get_public_key())]);
}

#[test]
fn key_file_is_private_never_overwritten_and_never_quoted() {
    let deployment = Deployment::new(SINGLE_CAMP);
    let (path, coalition_path) = (deployment.get_path("camps/hq/server.key"), deployment.get_path("coalition.key"));
    for path in [&path, &coalition_path] {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
        assert!(ServerKey::generate().save(path).is_err());
    }
    let secret = deployment.read_file("coalition.key").split_whitespace().last().unwrap().to_owned();
    for error in [ServerKey::load(&coalition_path).err(), ServerConfig::load(&coalition_path).err()] {
        assert!(!format!("{:#}", error.unwrap()).contains(&secret));
    }
    std::fs::set_permissions(&path, PermissionsExt::from_mode(0o644)).unwrap();
    assert_contains(ServerKey::load(&path).err().unwrap(), &["mode 644", "chmod 600"]);
}

#[test]
fn service_token_file_must_be_private() {
    let (deployment, token) = (Deployment::new(SINGLE_CAMP), generate_token());
    let path = deployment.get_path("camps/hq/service.token");
    std::fs::write(&path, token).unwrap();
    let load_with_mode = |mode| {
        std::fs::set_permissions(&path, PermissionsExt::from_mode(mode)).unwrap();
        load_files(&deployment, "name = 'hq'\nclient.service_token_file = 'service.token'")
    };
    for mode in [0o644, 0o640, 0o602] {
        let error = load_with_mode(mode).err().unwrap();
        assert_contains(error, &["client.service_token_file", &format!("mode {mode:o}"), "chmod 600"]);
    }
    load_with_mode(0o600).unwrap();
}
