use std::fs;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use nix::sys::signal::Signal;
use serde_json::{Value, json};
use thicket_cluster::cluster::RunSettings;
use thicket_cluster::cluster::hosts::{MergePlan, compress_block};
use thicket_cluster::cluster::ports::{PortReservation, reserve_ports};
use thicket_core::DEFAULT_TREE_COUNT;
use thicket_sim::checker::check_files;
use thicket_sim::scenario::{Net, Scenario};

use crate::support::{Program, create_scenario, list_node_processes, wait_until};

fn format_host_command(ports: [&PortReservation; 2], host: usize, start_unix_s: u64) -> String {
    let [first, second] = ports.map(|port| port.address);
    format!(
        "cluster run scenario.json --out logs/{host} --time-scale 20 --drain-s 400 \
         --hosts {first},{second} --host-index {host} --start-at {start_unix_s}"
    )
}

fn get_unix_time_s() -> u64 {
    UNIX_EPOCH.elapsed().unwrap().as_secs()
}

fn list_logs(host_directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(host_directory).into_iter().flatten().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|extension| extension == "gz")).collect()
}

/// The log of a running host may end within a member.
fn read_log(path: &Path) -> String {
    let mut bytes = Vec::new();
    let _ = flate2::read::MultiGzDecoder::new(fs::File::open(path).unwrap()).read_to_end(&mut bytes);
    String::from_utf8_lossy(&bytes).into_owned()
}

fn count_records(host_directory: &Path, event: &str) -> usize {
    let count_in_log = |path: PathBuf| read_log(&path).matches(&format!("\"{event}\"")).count();
    list_logs(host_directory).into_iter().map(count_in_log).sum()
}

fn list_fault_kinds(scenario: &Scenario) -> Vec<&'static str> {
    scenario.faults.iter().map(|fault| fault.kind.get_name()).collect()
}

#[test]
fn merges_run_with_crashed_and_replaced_host() {
    let directory = create_scenario(300, json!([{"at_s": 60, "duration_s": 20, "kind": "cut_link", "link": "l01"}]));
    let (directory, ports) = (directory.path(), reserve_ports(2).unwrap());
    let start_unix_s = get_unix_time_s() + 2;
    let spawn_host = |host| Program::spawn(directory, &format_host_command([&ports[0], &ports[1]], host, start_unix_s));
    let host_directory = directory.join("logs/1");
    let crash_after_deliveries = |mut host: Program| {
        let initial_count = count_records(&host_directory, "deliver");
        host.wait_while_running(|_| count_records(&host_directory, "deliver") >= initial_count + 20);
        drop(host);
        wait_until(|| list_node_processes(&host_directory).is_empty());
    };
    let stable_host = spawn_host(0);

    // A power loss discards the unsynced end of the log.
    crash_after_deliveries(spawn_host(1));
    let log = fs::File::options().write(true).open(&list_logs(&host_directory)[0]).unwrap();
    log.set_len(log.metadata().unwrap().len() / 2).unwrap();
    // Before the replacement, only the logs are saved.
    crash_after_deliveries(spawn_host(1));
    fs::rename(&host_directory, directory.join("logs/saved")).unwrap();
    spawn_host(1).expect_success();
    stable_host.expect_success();

    let output = Program::spawn(directory, "cluster merge scenario.json logs --out out --trace").expect_success();
    assert!(output.contains("host 1 started with empty disks") && !output.contains(" 0 message arrivals"), "{output}");
    let derived_scenario = Scenario::load(&directory.join("out/derived/scenario.json")).unwrap();
    assert!(["kill_node", "wipe_node"].iter().all(|kind| list_fault_kinds(&derived_scenario).contains(kind)));
    let result = check_files(&derived_scenario, &directory.join("out"), 1).unwrap();
    assert!(result.violations.is_empty() && result.replies.ack >= 20, "{:?} {:?}", result.violations, result.replies);

    Program::spawn(directory, "cluster merge scenario.json logs/0 --out out").expect_error("no log of host 1");
    Program::spawn(directory, "cluster merge scenario.json logs --out out --seed 2").expect_error("seed: 2");

    // The failures of host 1 do not excuse a missing record of host 0.
    let log_path = &list_logs(&directory.join("logs/0"))[0];
    let log = read_log(log_path);
    for (event, violation) in [("deliver", "undelivered"), ("ack", "no_reply"), ("arrive", "shown_without_arrival")] {
        let is_retained = |line: &&str| line.parse::<Value>().unwrap()["event"].get(event).is_none();
        fs::write(
            log_path,
            compress_block(log.split_inclusive('\n').filter(is_retained).collect::<String>().as_bytes()),
        )
        .unwrap();
        Program::spawn(directory, "cluster merge scenario.json logs --out out").expect_error(violation);
    }
}

#[test]
fn merges_run_with_net_whose_host_has_crashed() {
    let directory = create_scenario(200, json!([]));
    let (directory, ports) = (directory.path(), reserve_ports(2).unwrap());
    let mut scenario = Scenario::load(&directory.join("scenario.json")).unwrap();
    // Stations n0 to n3 go to host 0, and n1 and n2 have no link.
    for link in scenario.links.iter_mut().filter(|link| ["l01", "l12", "l23", "l03"].contains(&link.name.as_str())) {
        (link.net, link.latency_ms) = (Some("valley".to_owned()), 300);
    }
    scenario.nets.push(Net::new("valley"));
    scenario.save(directory).unwrap();
    let start_unix_s = get_unix_time_s() + 2;
    let spawn_host = |host| Program::spawn(directory, &format_host_command([&ports[0], &ports[1]], host, start_unix_s));
    let (mut net_host, other_host, host_directory) = (spawn_host(0), spawn_host(1), directory.join("logs/0"));
    net_host.wait_while_running(|_| count_records(&host_directory, "deliver") >= 60);
    drop(net_host);
    wait_until(|| list_node_processes(&host_directory).is_empty());
    let log = fs::File::options().write(true).open(&list_logs(&host_directory)[0]).unwrap();
    log.set_len(log.metadata().unwrap().len() / 2).unwrap();
    spawn_host(0).expect_success();
    other_host.expect_success();

    let output = Program::spawn(directory, "cluster merge scenario.json logs --out out --trace").expect_success();
    assert!(output.contains("net valley: 4 stations") && !output.contains("1,200 bps, 0% busy"), "{output}");
    let derived_scenario = Scenario::load(&directory.join("out/derived/scenario.json")).unwrap();
    let result = check_files(&derived_scenario, &directory.join("out"), 1).unwrap();
    assert!(result.violations.is_empty() && result.undelivered_count == 0 && result.replies.ack >= 10, "{result:?}");
    assert!(result.frames.unwrap().net_wire_bits_per_message.is_some());
}

#[test]
fn unreachable_running_host_becomes_cut_links() {
    let directory = create_scenario(60, json!([]));
    let (directory, ports) = (directory.path(), reserve_ports(3).unwrap());
    let start_unix_s = get_unix_time_s() + 2;
    // Each host expects the other at the third port, on which nothing listens.
    let mut hosts = [([&ports[0], &ports[2]], 0), ([&ports[2], &ports[1]], 1)]
        .map(|(ports, host)| Program::spawn(directory, &format_host_command(ports, host, start_unix_s)));
    for (index, host) in hosts.iter_mut().enumerate() {
        host.wait_while_running(|_| count_records(&directory.join(format!("logs/{index}")), "alive") >= 20);
    }
    for host in hosts {
        host.send_signal(Signal::SIGTERM);
        host.expect_success();
    }

    // Messages may be in transit inside each host, so only the derived faults are checked.
    let settings = RunSettings { seed: 1, tree_count: DEFAULT_TREE_COUNT, redundancy: 1, rate_scale: 1.0 };
    let scenario = Scenario::load(&directory.join("scenario.json")).unwrap();
    let plan = MergePlan::read_logs(&scenario, settings, &[directory.join("logs")]).unwrap();
    let faults = plan.derived_scenario.faults.iter();
    let permanent_cuts = faults.filter(|fault| fault.kind.get_name() == "cut_link" && fault.duration_s.is_none());
    assert_eq!(permanent_cuts.count(), 2 * scenario.links.len());
}

#[test]
fn invalid_host_arguments_are_named() {
    let ports = reserve_ports(2).unwrap();
    let busiest_relay_fault = json!([{"at_s": 1, "kind": "kill_node", "node": "@busiest_relay"}]);
    for (faults, host, start_unix_s, expected) in [
        (json!([]), 2, get_unix_time_s(), "host_index is 2"),
        (json!([]), 0, 1000, "the run is already over"),
        (busiest_relay_fault, 0, get_unix_time_s(), "faults[0].node"),
    ] {
        let command = format_host_command([&ports[0], &ports[1]], host, start_unix_s);
        Program::spawn(create_scenario(60, faults).path(), &command).expect_error(expected);
    }
}
