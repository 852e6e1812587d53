//! Nets in the federation file, and links that become one.

use thicket_server::config::BudgetConfig;
use thicket_server::provision::{FederationFile, ServerExport, rebuild_directory};

use crate::support::*;

const CAMPS: &str = "camps = [{ name = 'hq' }, { name = 'north' }, { name = 'south' }, { name = 'east' }]\n";
const NET: &str = "
[[nets]]
name = 'valley'
stations = ['south', 'hq', 'north']
profile = 'mercury-datac3'
radios.north = { kiss = { serial = '/dev/ttyUSB0' }, budget = { bytes = 9000, window_s = 3600 } }
";

#[test]
fn each_station_gets_the_net_with_its_own_radio() {
    let deployment = Deployment::new(&format!("{CAMPS}{NET}"));
    let [hq, north, east] = ["hq", "north", "east"].map(|name| deployment.load_config(name).nets);
    assert!(east.is_empty());
    assert_eq!(hq[0].stations, north[0].stations);
    assert_eq!(hq[0].resolve_kiss().unwrap().tcp, Some("127.0.0.1:8100".parse().unwrap()));
    assert_eq!((north[0].resolve_kiss().unwrap().tcp, north[0].budget.unwrap().bytes), (None, 9000));
    let properties = hq[0].resolve_properties().unwrap();
    assert_eq!((properties.mtu_bytes, properties.carrier_sense, hq[0].budget), (123, false, None));
}

#[test]
fn rebuilt_federation_file_has_the_nets() {
    let (original, rebuilt) = (Deployment::new(&format!("{CAMPS}{NET}")), Deployment::new_empty());
    let export_camp = |name| ServerExport::read_from_server(&original.get_path(&format!("camps/{name}/thicket.toml")));
    rebuild_directory(&["hq", "north"].map(|name| export_camp(name).unwrap()), &rebuilt.get_path("")).unwrap();
    std::fs::copy(original.get_path("coalition.key"), rebuilt.get_path("coalition.key")).unwrap();
    rebuilt.provision_text(&rebuilt.read_file("federation.toml")).unwrap();
    for name in ["hq", "north"] {
        assert_eq!(rebuilt.load_config(name).nets, original.load_config(name).nets);
    }
}

#[test]
fn invalid_net_is_rejected_with_its_cause() {
    let profile = "profile = 'mercury-datac3'";
    for (original, replacement, expected) in [
        ("'south', 'hq'", "'west', 'hq'", r#"an entry of stations is "west""#),
        ("'south', 'hq'", "'hq', 'hq'", r#"stations[1] is "hq", but must be unique"#),
        ("radios.north", "radios.east", r#"a key of radios is "east""#),
        ("mercury-datac3", "mercury", "expected one of `direwolf-300`"),
        (profile, "latency_ms = 500", "set profile or bps"),
        (profile, "bps = 300\nlatency_ms = 500", "exactly one of udp and kiss"),
        (profile, &format!("{profile}\nmtu_bytes = 240"), "mtu_bytes is 240, but must be at most 123"),
        (profile, &format!("{profile}\njitter = 40"), "jitter is 40"),
        (profile, &format!("{profile}\nkiss.station = 1"), "apply only to a link"),
        ("'/dev/ttyUSB0'", "'/dev/ttyUSB0', callsign = 'NORTH'", "set for all stations or for none"),
        ("[[nets]]", &format!("{}[[nets]]", NET.replace("valley", "ridge")), "a net needs a port of its own"),
    ] {
        let text = format!("{CAMPS}{}", NET.replace(original, replacement));
        assert_contains(Deployment::new_empty().provision_text(&text).unwrap_err(), &[expected]);
    }
}

#[test]
fn links_that_share_a_kiss_port_become_one_net() {
    let format_link = |peer: &str, station: u8, port: u8, settings: &str| {
        let format_end = |local, remote| {
            format!("{{ tcp = '127.0.0.1:8001', port = {port}, station = {local}, peer_station = {remote} }}")
        };
        let (a_kiss, b_kiss) = (format_end(0, station), format_end(station, 0));
        format!(
            "[[links]]\na = 'hq'\nb = '{peer}'\nlatency_ms = 200\na_kiss = {a_kiss}\nb_kiss = {b_kiss}\n{settings}\n"
        )
    };
    let links = [
        format_link("north", 1, 0, "bps = 1200\nframe_overhead_bytes = 6\nbudget = { bytes = 9000, window_s = 60 }"),
        format_link("east", 3, 1, "bps = 300"),
        format_link("south", 2, 0, "bps = 1100\nframe_overhead_bytes = 6\nmtu_bytes = 200\npreamble_ms = 400"),
    ];
    let deployment = Deployment::new(&format!("{CAMPS}{}", links.concat()));
    let [hq, south, east] = ["hq", "south", "east"].map(|name| deployment.load_config(name));
    assert_eq!([&hq, &south, &east].map(|camp| (camp.links.len(), camp.nets.len())), [(1, 1), (0, 1), (1, 0)]);
    assert_eq!(south.nets[0].stations, ["hq", "north", "south"]);
    let properties = south.nets[0].resolve_properties().unwrap();
    assert_eq!((properties.bps, properties.mtu_bytes, properties.frame_overhead_bytes), (1100, 200, 4 + 55));
    assert_eq!((hq.nets[0].budget, south.nets[0].budget), (Some(BudgetConfig { bytes: 9000, window_s: 60.0 }), None));
}

#[test]
fn net_that_replaces_links_has_their_worst_conditions() {
    let build_link = |peer: &str, station: u8, fields: &str| {
        format!(
            "[[links]]\na = 'hq'\nb = '{peer}'\nbps = 1200\nlatency_ms = 300\n{fields}
             a_kiss = {{ tcp = '127.0.0.1:8001', station = 0, peer_station = {station} }}
             b_kiss = {{ tcp = '127.0.0.1:8001', station = {station}, peer_station = 0 }}\n"
        )
    };
    let fields = "bit_error_rate = 0.02\nhours = '6-7'\nfade = { mean_interval_s = 600, mean_duration_s = 60 }";
    let deployment =
        Deployment::new(&format!("{CAMPS}{}{}", build_link("north", 1, ""), build_link("south", 2, fields)));
    let planning = &FederationFile::load(&deployment.get_path("federation.toml")).unwrap().nets[0].planning;
    assert_eq!((planning.bit_error_rate, planning.fade.is_some(), planning.hours.is_some()), (0.02, true, true));
}
