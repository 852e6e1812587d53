//! What provisioning writes, and which changes it refuses.

use thicket_server::keys::ServerKey;
use thicket_server::provision::{ServerExport, provision_federation, rebuild_directory, replace_coalition_key};
use thicket_server::roster::{Roster, parse_update_file};

use crate::support::*;

const FEDERATION: &str = r#"
[[camps]]
name = "hq"
address = "127.0.0.1:7400"

[[camps]]
name = "007"
address = "127.0.0.2:7400"
modems = [{ name = "hf", bps = 300 }]
retention.days = 30

[[links]]
a = "hq"
b = "007"
bps = 300
latency_ms = 4000
modem = "hf"

[[rooms]]
name = "operations"
"#;

#[test]
fn second_run_changes_nothing_even_with_bom_and_crlf() {
    let deployment = Deployment::new(FEDERATION);
    let read_outputs =
        || ["roster.toml", "camps/007/server.key", "coalition.key"].map(|path| deployment.read_file(path));
    let expected = read_outputs();
    let summary = deployment.provision_text(&format!("\u{feff}{}", FEDERATION.replace('\n', "\r\n"))).unwrap();
    assert!(summary.changed_camps.is_empty() && summary.changed_entries.is_empty());
    assert_eq!(read_outputs(), expected);
}

#[test]
fn each_end_gets_its_own_settings() {
    let deployment = Deployment::new(FEDERATION);
    let [hq, camp] = ["hq", "007"].map(|name| deployment.load_config(name));
    assert_eq!((hq.links[0].modem.as_deref(), camp.links[0].modem.as_deref()), (None, Some("hf")));
    assert_eq!(
        hq.links[0].udp.clone().unwrap().remote.unwrap().get_ip_address(),
        camp.links[0].udp.as_ref().map(|udp| udp.bind)
    );
    assert_eq!((hq.retention.days, camp.retention.days), (90.0, 30.0));
}

#[test]
fn camp_with_own_key_is_appended_wherever_it_is_listed() {
    let deployment = Deployment::new(FEDERATION);
    let founding_roster = Roster::load(&deployment.get_path("roster.toml")).unwrap();
    let public_key = ServerKey::generate().get_public_key();
    deployment.provision_text(&format!("[[camps]]\nname = 'east'\npublic_key = '{public_key}'\n{FEDERATION}")).unwrap();
    let roster = Roster::load(&deployment.get_path("camps/east/roster.toml")).unwrap();
    assert_eq!(roster.servers[..2], founding_roster.servers);
    assert_eq!(roster.rooms[0].founding_servers.as_ref(), Some(&founding_roster.rooms[0].servers));
    assert_eq!(roster.rooms[0].servers, ["east", "hq", "007"]);
    assert_eq!(roster.servers[2].public_key, public_key);
    assert!(!deployment.get_path("camps/east/server.key").exists());
}

#[test]
fn invalid_file_writes_nothing() {
    for (original, replacement, expected) in [
        ("latency_ms", "latency", "links[0] (hq-007): unknown field `latency`"),
        ("latency_ms = 4000", "latency_ms = '4 s'", r#"string "4 s", expected u32 in `latency_ms`"#),
        ("latency_ms = 4000", "latency_ms = 4000\njitter = 40", "jitter is 40"),
        ("b = \"007\"", "b = \"7\"", r#"links[0].b is "7""#),
        ("modem = \"hf\"", "modem = \"vhf\"", r#"modem is "vhf", which neither"#),
        ("address = ", "# address = ", r#"camp "hq" has no address, and neither has "007""#),
        ("127.0.0.2:", "127.0.0.256:", r#"address "127.0.0.256:7400" is not IP:PORT"#),
        ("retention.days", "retention.dayz", "camps[1] (007): unknown field `dayz`"),
        ("007", "../007", r#"camps[1].name is "../007""#),
    ] {
        let deployment = Deployment::new_empty();
        assert_contains(
            deployment.provision_text(&FEDERATION.replace(original, replacement)).unwrap_err(),
            &[expected],
        );
        assert_eq!(deployment.get_path("").read_dir().unwrap().count(), 1);
    }
}

#[test]
fn change_that_running_servers_cannot_follow_is_refused() {
    let deployment = Deployment::new(FEDERATION);
    for (text, expected) in [
        (format!("redundancy = 2\n{FEDERATION}"), "redundancy is 2, but must be 1"),
        (FEDERATION.replace("operations", "logistics"), r#"room "operations" is missing"#),
        (format!("{FEDERATION}[[rooms]]\nname = '0perations'"), r#"looks like that of room "operations""#),
        (format!("{FEDERATION}restricted = true"), "non-empty if restricted is true"),
        (format!("{FEDERATION}administrators = ['amina']"), r#""amina" is not USER@SERVER"#),
        (format!("{FEDERATION}camps = ['hq']\nadministrators = ['amina@007']"), "one of the room's camps"),
        (FEDERATION.replace("007", "008"), r#"camp "007" is missing"#),
    ] {
        assert_contains(deployment.provision_text(&text).unwrap_err(), &[expected]);
    }
    deployment.provision_text(&FEDERATION.replace("retention.days = 30", "retired = true")).unwrap();
    assert_contains(deployment.provision_text(FEDERATION).unwrap_err(), &["retired permanently"]);
}

#[test]
fn layout_is_planned_at_founding_and_kept_afterwards() {
    // Only a relay can be a planned root.
    let south = "[[camps]]\nname = 'south'\n[[links]]\na = 'hq'\nb = 'south'\nbps = 300\nlatency_ms = 4000\n";
    let text = format!("tree_count = 1\n{FEDERATION}{south}");
    let deployment = Deployment::new(&text);
    let load_roster = || Roster::load(&deployment.load_config("007").roster_file).unwrap();
    let layout = load_roster().layout.unwrap();
    assert_eq!((&layout.roots[..], &layout.origin_trees[..]), (&[0][..], &[0, 0, 0][..]));

    deployment.provision_text(&format!("{text}\n[[camps]]\nname = \"north\"\n")).unwrap();
    let mut roster = load_roster();
    assert_eq!((roster.servers.len(), roster.layout.as_ref()), (4, Some(&layout)));

    roster.layout.as_mut().unwrap().origin_trees[1] = 1;
    let error = roster.build_federation().unwrap_err().to_string();
    assert_eq!(error, "an entry of layout.origin_trees is 1, but must be below 1, the tree_count");
}

#[test]
fn camp_name_with_at_sign_and_oversized_room_are_refused() {
    let deployment = Deployment::new(FEDERATION);
    let administrators = Vec::from_iter((0..400).map(|index| format!("deputy.camp.manager.{index}@hq")));
    for (addition, expected) in [
        ("[[camps]]\nname = 'team@port'".to_owned(), "without @"),
        (format!("administrators = {administrators:?}"), "the limit is 8200; list fewer administrators"),
    ] {
        assert_contains(deployment.provision_text(&format!("{FEDERATION}{addition}")).unwrap_err(), &[expected]);
        assert!(!deployment.get_path("roster-updates.txt").exists());
    }
}

#[test]
fn new_key_lists_the_neighbors_and_cannot_be_replaced_by_the_old_one() {
    let text = format!("{FEDERATION}[[camps]]\nname = 'east'");
    let deployment = Deployment::new(&text);
    let set_key = |key| deployment.provision_text(&text.replacen("\"hq\"", &format!("'hq'\npublic_key = '{key}'"), 1));
    let old_key = ServerKey::load(&deployment.get_path("camps/hq/server.key")).unwrap().get_public_key();
    assert_eq!(set_key(ServerKey::generate().get_public_key()).unwrap().neighbors_of_rekeyed_camps, ["007"]);
    assert_contains(set_key(old_key).unwrap_err(), &["has been replaced"]);
}

#[test]
fn lost_roster_does_not_found_a_federation_over_the_camps() {
    let deployment = Deployment::new(FEDERATION);
    let expected = deployment.read_file("camps/hq/roster.toml");
    ["coalition.key", "roster.toml"].iter().for_each(|name| std::fs::remove_file(deployment.get_path(name)).unwrap());
    assert_contains(deployment.provision_text(FEDERATION).unwrap_err(), &["thicket roster rebuild"]);
    assert_eq!(deployment.read_file("camps/hq/roster.toml"), expected);
}

#[test]
fn directory_rebuilt_from_one_export_has_urgent_only_camps_and_callsigns() {
    let deployment = Deployment::new(
        "camps = [{ name = 'hq' }, { name = 'ridge' }]
         rooms = [{ name = 'operations', urgent_only_camps = ['ridge'] }]
         [[nets]]
         name = 'valley'
         stations = ['hq', 'ridge']
         profile = 'direwolf-300'
         radios.hq.kiss = { serial = 'tnc', callsign = 'HQ' }
         radios.ridge.kiss = { serial = 'tnc', callsign = 'RIDGE' }",
    );
    let directory = deployment.get_path("rebuilt");
    let export = ServerExport::read_from_server(&deployment.get_path("camps/hq/thicket.toml")).unwrap();
    rebuild_directory(&[export], &directory).unwrap();
    let summary =
        provision_federation(&directory.join("federation.toml"), &directory, &deployment.get_path("coalition.key"))
            .unwrap();
    assert!(summary.changed_rooms.is_empty() && summary.changed_entries.is_empty());
}

#[test]
fn new_coalition_key_signs_the_replaced_keys_of_servers() {
    let deployment = Deployment::new(FEDERATION);
    let mut cut_off_roster = Roster::load(&deployment.get_path("roster.toml")).unwrap();
    let keys = [(); 2].map(|()| ServerKey::generate().get_public_key());
    let texts = keys.map(|key| format!("{FEDERATION}[[camps]]\nname = 'east'\npublic_key = '{key}'"));
    texts.iter().for_each(|text| drop(deployment.provision_text(text).unwrap()));
    cut_off_roster.replace_coalition_key(replace_coalition_key(&deployment.get_path(""), None).unwrap()).unwrap();
    deployment.provision_text(&texts[1]).unwrap();

    let updates = parse_update_file(&deployment.read_file("roster-updates.txt"), &cut_off_roster).unwrap();
    let text = deployment.read_file("roster-updates.txt");
    assert_eq!(text.lines().filter(|line| !line.starts_with('#')).count(), updates.len() - 1);
    let (updates, payloads): (Vec<_>, Vec<_>) = updates.into_iter().unzip();
    cut_off_roster.apply_updates(&payloads);
    assert_eq!(cut_off_roster.servers[2].public_key, keys[1]);
    assert_eq!(cut_off_roster.replaced_keys.get("east"), Some(&[keys[0]].into()));
    updates.iter().for_each(|update| cut_off_roster.check_update(update).unwrap());
}

#[test]
fn note_directly_below_a_table_of_camps_is_refused() {
    let deployment = Deployment::new_empty();
    let provision_rows = |rows: &str| {
        std::fs::write(deployment.get_path("camps.csv"), format!("name,address\nhq,127.0.0.1:7400\n{rows}")).unwrap();
        deployment.provision_text(
            "camps_file = 'camps.csv'\nlinks = [{ a = 'hq', b = 'North Ridge', bps = 300, latency_ms = 900 }]",
        )
    };
    let error = format!("{:#}", provision_rows("North Ridge,\nUpdated 9 Jan by Amina\n").unwrap_err());
    assert!(error.contains("\"Updated 9 Jan by Amina\" looks like a note"), "{error}");
    assert!(!deployment.get_path("roster.toml").exists());

    provision_rows("North Ridge,\n").unwrap();
    provision_rows("North Ridge,\nplanned,127.0.0.1:7401\n").unwrap();
}

#[test]
fn heading_or_row_of_totals_in_a_table_of_camps_is_refused() {
    let deployment = Deployment::new_empty();
    let provision_rows = |rows: &str| {
        std::fs::write(deployment.get_path("camps.csv"), format!("name,address,staff\nhq,127.0.0.1:7400,7\n{rows}"))
            .unwrap();
        deployment
            .provision_text("camps_file = 'camps.csv'\nlinks = [{ a = 'hq', b = 'ridge', bps = 300, latency_ms = 9 }]")
    };
    for (rows, name) in [("North region,,\nridge,,4\n", "North region"), ("ridge,,4\nAll camps,,11\n", "All camps")] {
        let error = format!("{:#}", provision_rows(rows).expect_err(name));
        assert!(error.contains(&format!("{name:?} looks like a note")), "{error}");
    }
    provision_rows("ridge,,7\n").unwrap();
    provision_rows("ridge,,7\nplanned,,5\n").unwrap();
}

#[test]
fn administrators_in_one_string_are_refused() {
    for administrators in ["lena@hq, omar@007", "lena@hq;omar@007", "lena omar@hq", "lena,omar@hq"] {
        let text = format!("{FEDERATION}administrators = [{administrators:?}]");
        let error = Deployment::new_empty().provision_text(&text).unwrap_err();
        assert_contains(format!("{error:#}"), &["each entry is one USER@CAMP", administrators]);
    }
}

fn add_camp(name: &str) -> String {
    format!("{FEDERATION}[[camps]]\nname = '{name}'\naddress = '127.0.0.3:7400'\n")
}

#[test]
fn second_spelling_of_a_camp_is_refused_at_the_founding_and_later() {
    for (name, expected) in [
        ("HQ", "camp \"HQ\" looks like camp \"hq\""),
        ("\u{4bb}q", "looks like camp \"hq\""),
        ("hq\u{200f}", "must be unique"),
        ("h\u{ad}q", "U+00AD"),
        ("#old", "marks a comment"),
    ] {
        for deployment in [Deployment::new_empty(), Deployment::new(FEDERATION)] {
            assert_contains(format!("{:#}", deployment.provision_text(&add_camp(name)).unwrap_err()), &[expected]);
        }
    }
}

#[test]
fn spellings_of_one_camp_give_the_same_roster_as_a_clean_file() {
    let text = add_camp("le\u{301}ogane\u{200f}")
        + "[[links]]\na = 'HQ'\nb = 'L\u{e9}ogane'\nbps = 300\nlatency_ms = 9\n"
        + "[[rooms]]\nname = 'south'\ncamps = ['\u{200e}l\u{e9}ogane']\nadministrators = ['jean@L\u{c9}OGANE']\n";
    let deployment = Deployment::new(&text);
    assert_eq!(deployment.load_config("l\u{e9}ogane").links[0].peer, "hq");
    let room = Roster::load(&deployment.get_path("roster.toml")).unwrap().rooms.remove(1).into_inner();
    assert_eq!([room.servers, room.administrators], [["l\u{e9}ogane"], ["jean@l\u{e9}ogane"]]);
}

#[test]
fn camps_that_an_earlier_release_accepted_keep_their_names() {
    for name in ["HQ", "hq\u{200f}", "le\u{301}ogane", "#old"] {
        let deployment = Deployment::new(&add_camp("placeholder"));
        let roster_text = deployment.read_file("roster.toml").replace("placeholder", name);
        std::fs::write(deployment.get_path("roster.toml"), roster_text).unwrap();
        let summary = deployment.provision_text(&add_camp(name)).unwrap();
        assert!(summary.changed_entries.is_empty() && summary.changed_rooms.is_empty(), "{name:?}: {summary:?}");
    }
}

#[test]
fn large_federation_shares_one_roster_file_until_a_camp_replaces_its_own() {
    use std::os::unix::fs::MetadataExt;
    let text = String::from_iter((0..300).map(|index| format!("[[camps]]\nname = 'camp-{index}'\n")));
    let deployment = Deployment::new(&(text + "[[rooms]]\nname = 'all'\n"));
    let [first, last] = [0, 299].map(|index| deployment.get_path(&format!("camps/camp-{index}/roster.toml")));
    assert_eq!(first.metadata().unwrap().nlink(), 300);
    let roster = Roster::load(&first).unwrap();
    Roster { redundancy: 2, ..roster.clone() }.save(&first).unwrap();
    assert_eq!(Roster::load(&last).unwrap(), roster);
}
