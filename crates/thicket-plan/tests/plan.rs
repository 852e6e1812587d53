//! Plans of small federations with a planted fault.

use std::fs;
use std::path::Path;

use tempfile::TempDir;
use thicket_plan::{PlanOptions, Planner, Recommendations};
use thicket_sim::scenario::{ActionKind, Priority, Scenario};

const CAMPS: &str = "camps = [{ name = 'hq' }, { name = 'hub' }, { name = 'port' }, { name = 'clinic' }]\n";

/// Returns a chain `port`, `hq`, `hub`, `clinic` whose middle link has `fields`.
fn build_chain(fields: &str) -> String {
    let link = "bps = 2000, latency_ms = 700";
    format!(
        "links = [{{ a = 'port', b = 'hq', {link} }}, {{ a = 'hq', b = 'hub', latency_ms = 700, {fields} }}, {{ a = 'hub', b = 'clinic', {link} }}]\n"
    )
}

fn load_planner(text: &str, messages_per_s: f64) -> anyhow::Result<Planner> {
    let directory = TempDir::new().unwrap();
    fs::write(directory.path().join("federation.toml"), text).unwrap();
    Planner::load(&directory.path().join("federation.toml"), build_options(messages_per_s))
}

/// A corpus of one line saves the time of coding text.
fn build_options(messages_per_s: f64) -> PlanOptions {
    let corpus = vec!["Two trucks with water and tarpaulins leave the depot at 14:30".to_owned()];
    PlanOptions {
        messages_per_s: Some(messages_per_s),
        duration_s: None,
        seeds: vec![1, 2],
        urgent_limit_s: 120.0,
        corpus,
    }
}

fn build_planner(text: &str, messages_per_s: f64) -> Planner {
    load_planner(text, messages_per_s).unwrap()
}

/// Asserts that the plan fails, and that its first recommendation starts with `expected` and makes it work.
#[track_caller]
fn assert_first_upgrade(text: &str, messages_per_s: f64, expected: &str) {
    let (planner, directory) = (build_planner(text, messages_per_s), TempDir::new().unwrap());
    let mut plan = planner.compute_verdict(directory.path()).unwrap();
    assert!(plan.format_verdict().starts_with("FAILS"), "{}", plan.format_verdict());
    plan.rank_upgrades(2).unwrap();
    let Recommendations { upgrades, .. } = plan.recommendations.as_ref().unwrap();
    assert!(
        upgrades[0].description.starts_with(expected) && upgrades.iter().all(|upgrade| upgrade.failing_camp_count == 0),
        "{upgrades:#?}"
    );
}

#[test]
fn first_upgrade_replaces_slow_link() {
    assert_first_upgrade(&(build_chain("bps = 75") + CAMPS), 1.2, "link hq-hub: raise the rate from 75");
}

#[test]
fn first_upgrade_lifts_spent_budget() {
    let links = build_chain("bps = 2000, budget = { bytes = 6000, window_s = 3600 }");
    assert_first_upgrade(&(links + CAMPS), 0.5, "link hq-hub: lift the budget");
}

#[test]
fn first_upgrade_replaces_shared_modem() {
    let camps = CAMPS.replace("'hq' }", "'hq', modems = [{ name = 'hf', bps = 100 }] }");
    let links = build_chain("bps = 2000, modem = 'hf'").replace("b = 'hq',", "b = 'hq', modem = 'hf',");
    assert_first_upgrade(&(links + &camps), 1.0, "modem hf of hq: raise the rate from 100");
}

#[test]
fn first_upgrade_replaces_fading_path() {
    let links = build_chain("bps = 2000, fade = { mean_interval_s = 200, mean_duration_s = 200 }");
    assert_first_upgrade(&(links + CAMPS), 0.2, "link hq-hub: cut the loss");
}

#[test]
fn camp_without_links_fails_first_and_gets_a_link() {
    let text = build_chain("bps = 2000") + &CAMPS.replace("[", "[{ name = '=island' }, ");
    assert_first_upgrade(&text, 0.1, "add a link of 2,400 bps between =island");

    let (planner, directory) = (build_planner(&text, 0.1), TempDir::new().unwrap());
    let plan = planner.compute_verdict(directory.path()).unwrap();
    let output = plan.format_verdict();
    assert!(
        output.lines().next().unwrap().contains("deliveries never happen; 1 of 5 camps") && !output.contains("NaN"),
        "{output}"
    );
    plan.write_files(directory.path()).unwrap();
    let rows = fs::read_to_string(directory.path().join("camp-results.csv")).unwrap();
    assert!(rows.lines().count() == 6 && rows.lines().nth(1).unwrap().starts_with("'=island,fails,,never"), "{rows}");
}

#[test]
fn saved_scenario_has_every_setting_that_affects_the_result() {
    let camps = CAMPS.replace("'hq' }", "'hq', staff = 360 }").replace("'port' }", "'port', staff = 0 }");
    let rooms = "rooms = [{ name = 'orders', urgent = true, traffic_share = 0.25 }, { name = 'chat' }]\n";
    let links = build_chain("bps = 2000, bit_error_rate = 1e-5, fade = { mean_interval_s = 900, mean_duration_s = 2 }");
    let directory = TempDir::new().unwrap();
    let planner = build_planner(&format!("tree_count = 4\nredundancy = 2\n{camps}{links}{rooms}"), 0.5);
    assert!(planner.compute_verdict(directory.path()).unwrap().verdict.is_working());

    let scenario = Scenario::load(&directory.path().join("scenario.json")).unwrap();
    assert_eq!((scenario.tree_count, scenario.redundancy), (Some(4), Some(2)));
    assert!(scenario.links[1].fade.is_some() && scenario.links[1].bit_error_rate == 1e-5);
    let messages = scenario.workload.iter().filter_map(|action| match action.kind {
        ActionKind::Message { room, priority, .. } => Some((action.node, room, priority)),
        _ => None,
    });
    let messages: Vec<_> = messages.collect();
    let compute_share = |is_selected: fn(&(usize, usize, Priority)) -> bool| {
        messages.iter().copied().filter(is_selected).count() as f64 / messages.len() as f64
    };
    assert!((0.2..0.3).contains(&compute_share(|message| message.1 == 0)));
    assert!((0.77..0.87).contains(&compute_share(|message| message.0 == 0)));
    assert_eq!(compute_share(|message| message.0 == 2 || message.1 == 0 && message.2 == Priority::Normal), 0.0);
}

#[test]
fn off_hours_delay_messages_without_failing_the_plan() {
    let camps = CAMPS.replace("'port' }", "'port', hours = '20:00-08:00' }");
    let (planner, directory) =
        (build_planner(&(build_chain("bps = 2000, hours = '06:00-18:00'") + &camps), 0.01), TempDir::new().unwrap());
    let plan = planner.compute_verdict(directory.path()).unwrap();
    assert!(plan.verdict.is_working(), "{}", plan.format_verdict());
    let port = plan.verdict.camps.iter().find(|camp| camp.name == "port").unwrap();
    assert!(port.incoming_p99_s > Some(10.0 * 3600.0) && port.urgent_p99_s < Some(120.0), "{port:?}");

    let scenario = Scenario::load(&directory.path().join("scenario.json")).unwrap();
    let periods_h =
        scenario.faults.iter().map(|fault| [fault.at_s, fault.get_end_s()].map(|time_s| (time_s - 600.0) / 3600.0));
    assert_eq!(Vec::from_iter(periods_h.skip(1).take(2)), [[8.0, 20.0], [18.0, 30.0]]);
}

#[test]
fn example_from_csv_files_reports_usage_and_full_mesh() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/plan/federation.toml");
    let options = PlanOptions { seeds: vec![1], ..build_options(0.2) };
    let (planner, directory) = (Planner::load(&path, options).unwrap(), TempDir::new().unwrap());
    let mut plan = planner.compute_verdict(directory.path()).unwrap();
    plan.estimate_usage().unwrap();
    plan.compare_full_mesh();
    plan.write_files(directory.path()).unwrap();

    let usage = &plan.usage[0];
    assert_eq!(usage.budget_month_bytes, Some(180e6));
    assert!(usage.idle_hour_bytes > 0.0 && usage.traffic_hour_bytes > 5.0 * usage.idle_hour_bytes, "{usage:?}");
    let comparison = plan.comparison.as_ref().unwrap();
    assert!(comparison.full_mesh.latency.p99 > comparison.thicket.latency.p99, "{comparison:?}");
    let page = fs::read_to_string(directory.path().join("report.html")).unwrap();
    assert!(["North is up", ">jeremie</text>", "Metered links", "full mesh"].iter().all(|text| page.contains(text)));
}

#[test]
fn unknown_field_in_every_link_is_reported_once() {
    let links = (0..60).map(|index| {
        format!("[[links]]\nname = 'l{index}'\na = 'hq'\nb = 'hub'\nbps = 100\nlatency_ms = 1\nbaud = 1\n")
    });
    let error = format!("{:#}", load_planner(&(CAMPS.to_owned() + &links.collect::<String>()), 1.0).err().unwrap());
    assert!(error.matches("unknown field `baud`").count() == 1 && error.contains("and 57 more"), "{error}");
    assert!(["`latency_ms`", "`fade`", "a column named notes"].iter().all(|text| error.contains(text)), "{error}");
}

#[test]
fn keep_alives_behind_a_nat_raise_the_idle_estimate() {
    let estimate_idle_bytes = |camps: &str| {
        let (planner, directory) = (build_planner(&(build_chain("bps = 2000") + camps), 0.01), TempDir::new().unwrap());
        let mut plan = planner.compute_verdict(directory.path()).unwrap();
        plan.estimate_usage().unwrap();
        plan.usage.iter().find(|usage| usage.sender == "port").unwrap().idle_hour_bytes
    };
    let behind_nat = estimate_idle_bytes(&CAMPS.replace("'hq' }", "'hq', address = '192.0.2.1:7400' }"));
    assert!(behind_nat > 3600.0 / 25.0 * 28.0 && behind_nat > 2.0 * estimate_idle_bytes(CAMPS), "{behind_nat}");
}

#[test]
fn text_model_of_a_camp_codes_its_messages() {
    let directory = TempDir::new().unwrap();
    let model_path = directory.path().join("field.model");
    let camps = CAMPS.replace("'hq' }", &format!("'hq', text.model = {model_path:?} }}"));
    let planner = build_planner(&(build_chain("bps = 2000") + &camps), 0.01);
    let error = planner.compute_verdict(directory.path()).err().unwrap();
    assert!(error.to_string().contains("field.model"), "{error}");

    fs::write(&model_path, thicket_codec::Model::get_first_builtin().as_bytes()).unwrap();
    assert!(planner.compute_verdict(directory.path()).unwrap().verdict.is_working());
    assert_eq!(Scenario::load(&directory.path().join("scenario.json")).unwrap().list_text_models(), [model_path]);
}

#[test]
fn first_upgrade_speeds_up_an_overloaded_net() {
    let net = "[[nets]]\nname = 'valley'\nprofile = 'direwolf-300'\nstations = ['hq', 'hub', 'port', 'clinic']\nhidden = [['port', 'clinic']]\n";
    let text = CAMPS.to_owned() + net;
    assert_first_upgrade(&text, 2.5, "net valley: raise the rate from 295");

    let (planner, directory) = (build_planner(&text, 0.1), TempDir::new().unwrap());
    let plan = planner.compute_verdict(directory.path()).unwrap();
    assert!(
        plan.verdict.is_working() && plan.format_verdict().contains("cuts more than 80% full: 0"),
        "{}",
        plan.format_verdict()
    );
    assert_eq!(Scenario::load(&directory.path().join("scenario.json")).unwrap().links.len(), 5);
}

#[test]
fn switching_the_recommended_room_to_urgent_only_makes_slow_camp_work() {
    let build_federation = |fields: &str| {
        format!(
            "{CAMPS}links = [{{ a = 'port', b = 'hq', bps = 2000, latency_ms = 700 }}, \
             {{ a = 'hq', b = 'hub', bps = 2000, latency_ms = 700 }}, {{ a = 'hub', b = 'clinic', bps = 100, latency_ms = 700 }}]
             rooms = [{{ name = 'supplies' }}, {{ name = 'logistics', traffic_share = 0.9{fields} }}]"
        )
    };
    let (planner, directory) = (build_planner(&build_federation(""), 1.0), TempDir::new().unwrap());
    let advice = planner.compute_verdict(directory.path()).unwrap().format_advice();
    assert!(
        advice.lines().any(|line| line.contains("clinic") && line.trim_end().ends_with("bps  logistics")),
        "{advice}"
    );

    let planner = build_planner(&build_federation(", urgent_only_camps = ['clinic']"), 1.0);
    let plan = planner.compute_verdict(directory.path()).unwrap();
    assert!(plan.format_verdict().starts_with("WORKS") && plan.format_advice().is_empty(), "{}", plan.format_verdict());
}

#[test]
fn signatures_count_against_a_slow_link() {
    for (is_signed, expected) in [(false, "WORKS"), (true, "FAILS")] {
        let text = format!("{}{CAMPS}rooms = [{{ name = 'orders', signed = {is_signed} }}]", build_chain("bps = 150"));
        let (planner, directory) = (build_planner(&text, 0.6), TempDir::new().unwrap());
        let verdict = planner.compute_verdict(directory.path()).unwrap().format_verdict();
        assert!(verdict.starts_with(expected), "{verdict}");
    }
}

#[test]
fn plan_without_any_message_is_refused() {
    let error = load_planner(&(build_chain("bps = 75") + CAMPS), 1e-9).err().unwrap();
    assert!(error.to_string().contains("no message would be sent"), "{error:#}");
}

#[test]
fn upgrades_the_bottleneck_of_each_failing_camp_in_one_run() {
    let links = [("port", 75), ("clinic", 75), ("hub", 2000)]
        .map(|(camp, bps)| format!("{{ a = 'hq', b = '{camp}', bps = {bps}, latency_ms = 700 }}"));
    let planner = build_planner(&format!("links = [{}]\n{CAMPS}", links.join(", ")), 0.8);
    let mut plan = planner.compute_verdict(TempDir::new().unwrap().path()).unwrap();
    plan.upgrade_bottlenecks().unwrap();
    let Recommendations { current, joint_changes, combined, .. } = plan.recommendations.as_ref().unwrap();
    let mut resources = Vec::from_iter(joint_changes.iter().filter_map(|change| change.split(':').next()));
    resources.sort_unstable();
    assert_eq!(resources, ["link hq-clinic", "link hq-port"]);
    assert!(current.failing_camp_count >= 2, "{current:?}");
    assert_eq!(combined.as_ref().unwrap().failing_camp_count, 0);
    assert!(plan.format_advice().contains(&joint_changes[0]), "{}", plan.format_advice());
}

#[test]
fn dialled_links_that_share_a_modem_share_its_frequency() {
    let format_link = |a: &str, b: &str, port: u16| {
        let [a_dial, b_dial] =
            [a, b].map(|camp| format!("{{ driver = 'vara', address = 'X{camp}', tcp = '127.0.0.1:{port}' }}"));
        format!("{{ a = '{a}', b = '{b}', bps = 1000, latency_ms = 500, a_dial = {a_dial}, b_dial = {b_dial} }}")
    };
    let links = [("port", "hq", 1), ("hub", "clinic", 1), ("hq", "hub", 1), ("port", "clinic", 3)];
    let text = format!("{CAMPS}links = [{}]", links.map(|(a, b, port)| format_link(a, b, port)).join(", "));
    let directory = TempDir::new().unwrap();
    build_planner(&text, 0.01).compute_verdict(directory.path()).unwrap();
    let scenario = Scenario::load(&directory.path().join("scenario.json")).unwrap();
    let frequencies = Vec::from_iter(scenario.links.into_iter().map(|link| link.dial.unwrap().frequency));
    assert_eq!(frequencies, ["hq-hub", "hq-hub", "hq-hub", "port-clinic"]);
}
