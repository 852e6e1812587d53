//! Seeded scenario presets. The same options give the same scenario.

mod faults;
mod modes;
mod rooms;
mod text;
mod topology;
mod traffic;

use clap::ValueEnum;
use rand::SeedableRng;

use crate::scenario::{
    Action, ActionKind, Budget, Link, Modem, Priority, Room, Scenario, ValidationError, convert_seconds_to_us,
};
pub use text::{generate_corpus, read_corpus};
use topology::District;
use traffic::{LoadProfile, TrafficModel};
pub use traffic::{RoomTraffic, TrafficPlan};

type Random = rand::rngs::Xoshiro256PlusPlus;

/// Sends start after this long, so that sessions and trees exist.
pub const WARMUP_S: f64 = 600.0;
const DEMO_WARMUP_S: f64 = 60.0;
const DRAIN_S: f64 = 86_400.0;
const REFERENCE_NODE_COUNT: usize = 300;
const REFERENCE_MESSAGES_PER_S: f64 = 5.0;
/// Gives 25 messages/s at 2,500 servers.
const MIXED_RATE_FACTOR: f64 = 0.6;
const MAX_NODE_COUNT: usize = 5000;
/// Limits the memory of a generated workload to a few gigabytes.
const MAX_ACTION_COUNT: f64 = 40e6;
const MAX_DURATION_S: f64 = 366.0 * 86_400.0;
const ALERT_SENDER_COUNT: usize = 5;
/// 60 bytes.
const FAN_OUT_BODY: &str = "All camps: report casualty counts to operations before 1800.";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ValueEnum)]
pub enum Preset {
    /// A relief coalition at peak: HF districts joined by satellite, 5 messages/s for an hour
    #[default]
    Peak,
    /// The peak topology without traffic
    Idle,
    /// One shared satellite modem for each camp, with about 8 configured peers
    Uplink,
    /// Shared modems, with a link configured between every two camps
    AnyToAny,
    /// Field radios at half the peak rate: one HF radio a camp, half duplex, preambles, small MTUs and fades
    Radio,
    /// The peak rate on shared frequencies: four nets in each district, with collisions and hidden stations
    Nets,
    /// Nets; four hubs that feed nets are killed, two permanently
    NetsRelayDeath,
    /// Nets; a tenth of the camps that have only one net are off for 10 minutes
    NetsRejoin,
    /// Nets, with five times the peak rate for a third of the run
    NetsOverload,
    /// Nets with the modes of MIL-STD-188-110, by day: 7.5 dB above the ratio that their rates require
    NetsModes,
    /// The same at night, when the weakest link of each net has about that ratio
    NetsModesNight,
    /// A third each of the districts on HF links, nets and metered terminals, and an alert room of all servers
    Mixed,
    /// Mixed; a quarter of the camps are off for 20 minutes, hubs die, disks are lost and a tenth lose power
    MixedFaults,
    /// One 60-byte message to a 200-server room, from a camp with a single 100 bps modem
    FanOut,
    /// The busiest relay is killed four times, twice permanently
    RelayDeath,
    /// 4 s latency and 40% jitter on every link and no loss, so that every resend is spurious
    Jitter,
    /// Three camps and one district are cut off for two hours
    Rejoin,
    /// Five times the peak rate for a third of the run
    Overload,
    /// Camps join rooms regardless of their link rates
    Laggard,
    /// Every kind of fault, one every 40 s, on links that duplicate and corrupt
    Chaos,
    /// Seven days with a daily load cycle and a fault every 10 minutes
    Week,
    /// Twelve camps and ten minutes of light traffic
    Demo,
}

/// `None` selects the preset's own value.
#[derive(Clone, Debug, Default)]
pub struct GeneratorOptions {
    pub preset: Preset,
    pub seed: u64,
    pub node_count: Option<usize>,
    /// The rate of the whole federation: before the surge in `overload`, and at the daily peak in `week`.
    pub messages_per_s: Option<f64>,
    /// The time at which sends stop, including the warm-up.
    pub duration_s: Option<f64>,
    /// Message bodies. If empty, they come from built-in, model-written templates.
    pub corpus: Vec<String>,
}

impl Preset {
    fn get_default_duration_s(self) -> f64 {
        let traffic_s = match self {
            Self::FanOut => 60.0,
            Self::Demo => 600.0,
            Self::Overload | Self::NetsOverload => 5400.0,
            Self::Rejoin => 5.0 * 3600.0,
            Self::Week => 7.0 * 86_400.0,
            _ => 3600.0,
        };
        self.get_warmup_s() + traffic_s
    }

    fn has_nets(self) -> bool {
        matches!(self, Self::Nets | Self::NetsRelayDeath | Self::NetsRejoin | Self::NetsOverload)
            || self.get_gain_db().is_some()
    }

    /// Returns the signal-to-noise ratio above that of the night, if the nets have modes.
    fn get_gain_db(self) -> Option<f64> {
        match self {
            Self::NetsModes => Some(modes::DAY_GAIN_DB),
            Self::NetsModesNight => Some(0.0),
            _ => None,
        }
    }

    fn is_mixed(self) -> bool {
        matches!(self, Self::Mixed | Self::MixedFaults)
    }

    fn get_warmup_s(self) -> f64 {
        if self == Self::Demo { DEMO_WARMUP_S } else { WARMUP_S }
    }

    fn get_default_rate(self, node_count: usize) -> f64 {
        match self {
            Self::Demo => 0.2,
            Self::Mixed | Self::MixedFaults => MIXED_RATE_FACTOR * compute_peak_rate(node_count),
            Self::Radio => compute_peak_rate(node_count) / 2.0,
            _ => compute_peak_rate(node_count),
        }
    }
}

/// Generates the topology, the rooms, the workload and the faults of `options.preset`.
pub fn generate_scenario(options: &GeneratorOptions) -> Result<Scenario, ValidationError> {
    let preset = options.preset;
    let node_count = options.node_count.unwrap_or(if preset == Preset::Demo { 12 } else { REFERENCE_NODE_COUNT });
    if !(2..=MAX_NODE_COUNT).contains(&node_count) {
        return Err(ValidationError(format!("nodes is {node_count}, expected 2 to {MAX_NODE_COUNT}")));
    }
    let preset_name = preset.to_possible_value().expect("no preset is skipped");
    let mut scenario =
        Scenario { name: format!("{}-seed{}", preset_name.get_name(), options.seed), ..Scenario::default() };
    let mut rng = Random::seed_from_u64(options.seed);
    let districts = topology::add_nodes(&mut scenario, node_count, &mut rng);
    match preset {
        Preset::Uplink => topology::add_uplinks(&mut scenario, false, &mut rng),
        Preset::AnyToAny => topology::add_uplinks(&mut scenario, true, &mut rng),
        _ if preset.is_mixed() => topology::add_mixed_districts(&mut scenario, &districts, &mut rng),
        _ if preset.has_nets() => topology::add_district_nets(&mut scenario, &districts, &mut rng),
        _ => topology::add_district_links(&mut scenario, &districts, &mut rng),
    }
    scenario.links.iter_mut().for_each(|link| adjust_link(preset, link));
    if preset == Preset::Radio {
        topology::share_field_radios(&mut scenario);
    }
    populate_scenario(scenario, &districts, options, &mut rng)
}

/// Replaces the workload and the faults of a valid `scenario` by those of `options.preset`. Keeps its nodes and links,
/// and its rooms if it has any.
pub fn generate_traffic(scenario: Scenario, options: &GeneratorOptions) -> Result<Scenario, ValidationError> {
    if options.preset == Preset::FanOut {
        return Err(ValidationError("preset is fan-out, which requires a generated topology".to_owned()));
    }
    let districts = topology::split_districts((0..scenario.nodes.len()).collect());
    populate_scenario(scenario, &districts, options, &mut Random::seed_from_u64(options.seed))
}

/// Replaces the workload of a valid `scenario` by constant traffic that follows `plan`.
pub fn generate_planned_traffic(
    mut scenario: Scenario,
    plan: &TrafficPlan,
    options: &GeneratorOptions,
) -> Result<Scenario, ValidationError> {
    let traffic = build_traffic_model(
        options,
        plan.staff_counts.iter().map(|&count| count as usize).sum(),
        scenario.nodes.len(),
    )?;
    scenario.duration_s = traffic.interval_s.end;
    scenario.workload =
        traffic.generate_planned_workload(&scenario, plan, &options.corpus, &mut Random::seed_from_u64(options.seed));
    scenario.validate()?;
    Ok(scenario)
}

fn populate_scenario(
    mut scenario: Scenario,
    districts: &[District],
    options: &GeneratorOptions,
    rng: &mut Random,
) -> Result<Scenario, ValidationError> {
    let (preset, node_count) = (options.preset, scenario.nodes.len());
    let traffic = build_traffic_model(options, node_count * traffic::STAFF_PER_NODE, node_count)?;
    (scenario.duration_s, scenario.drain_s) = (traffic.interval_s.end, DRAIN_S);
    let has_generated_rooms = scenario.rooms.is_empty();
    let room_weights = if has_generated_rooms {
        // Membership does not depend on the actual rate, so that runs at different rates are comparable.
        let planned_rate =
            if matches!(preset, Preset::Laggard | Preset::Demo) { 0.0 } else { compute_peak_rate(node_count) };
        rooms::add_rooms(&mut scenario, districts, planned_rate, rng)
    } else {
        scenario.rooms.iter().map(|room| room.nodes.len() as f64).collect()
    };
    scenario.faults =
        faults::generate_faults(preset, &scenario, districts, &traffic.interval_s, &mut Random::from_rng(rng));
    match preset {
        Preset::Idle => scenario.workload.clear(),
        Preset::FanOut => configure_fan_out(&mut scenario, districts),
        _ => scenario.workload = traffic.generate_workload(&scenario, &room_weights, &options.corpus, rng),
    }
    if has_generated_rooms && !matches!(preset, Preset::Idle | Preset::FanOut | Preset::Jitter | Preset::Demo) {
        rooms::defer_small_rooms(&mut scenario);
    }
    if has_generated_rooms && preset.is_mixed() {
        let hubs = Vec::from_iter(districts.iter().take(ALERT_SENDER_COUNT).map(|district| district.get_hubs()[0]));
        traffic.add_alert_room(&mut scenario, &hubs, &options.corpus, rng);
    }
    preset.get_gain_db().into_iter().for_each(|gain_db| modes::add_modes(&mut scenario, gain_db, rng));
    scenario.validate()?;
    Ok(scenario)
}

fn build_traffic_model(
    options: &GeneratorOptions,
    staff_count: usize,
    node_count: usize,
) -> Result<TrafficModel, ValidationError> {
    let preset = options.preset;
    let (warmup_s, duration_s) = (preset.get_warmup_s(), options.duration_s.unwrap_or(preset.get_default_duration_s()));
    if !(warmup_s + 1.0..=MAX_DURATION_S).contains(&duration_s) {
        return Err(ValidationError(format!(
            "duration_s is {duration_s}, expected {} to {MAX_DURATION_S}: sends start at {warmup_s} s",
            warmup_s + 1.0
        )));
    }
    let messages_per_s = options.messages_per_s.unwrap_or(preset.get_default_rate(node_count));
    if !(messages_per_s.is_finite() && messages_per_s > 0.0) {
        return Err(ValidationError(format!("rate is {messages_per_s}, expected a finite number above 0")));
    }
    let profile = match preset {
        Preset::Overload | Preset::NetsOverload => LoadProfile::Surge,
        Preset::Week => LoadProfile::DailyCycle,
        _ => LoadProfile::Constant,
    };
    let traffic = TrafficModel { interval_s: warmup_s..duration_s, messages_per_s, profile };
    if traffic.estimate_action_count(staff_count) > MAX_ACTION_COUNT {
        return Err(ValidationError(format!(
            "rate {messages_per_s}, duration_s {duration_s} and {node_count} nodes give over {MAX_ACTION_COUNT} actions"
        )));
    }
    Ok(traffic)
}

/// A federation larger than [`REFERENCE_NODE_COUNT`] has proportionally more traffic.
fn compute_peak_rate(node_count: usize) -> f64 {
    REFERENCE_MESSAGES_PER_S * (node_count as f64 / REFERENCE_NODE_COUNT as f64).max(1.0)
}

fn adjust_link(preset: Preset, link: &mut Link) {
    match preset {
        Preset::Jitter => (link.latency_ms, link.loss) = (4000, 0.0),
        Preset::FanOut => link.loss = 0.0,
        Preset::Chaos | Preset::Week => (link.duplicate, link.corrupt) = (0.01, 0.01),
        Preset::Demo => link.bps = link.bps.max(300),
        _ => {}
    }
    if matches!(preset, Preset::Chaos | Preset::Week | Preset::Overload) && link.bps == topology::MAX_SATELLITE_BPS {
        // 80% of the line rate.
        link.budget = Some(Budget { bytes: 24_000, window_s: 120.0 });
    }
}

/// Puts all links of one field camp on a 100 bps modem, and makes it send one message to a 200-server room.
fn configure_fan_out(scenario: &mut Scenario, districts: &[District]) {
    let origin = *districts[0].nodes.last().expect("a district is not empty");
    let modem = Modem { name: "hf".to_owned(), bps: 100, budget: None };
    for link in scenario.links.iter_mut().filter(|link| link.get_ends().contains(&origin)) {
        (link.bps, link.modem) = (modem.bps, Some(modem.name.clone()));
    }
    scenario.nodes[origin].modems = vec![modem];
    let receivers = (0..scenario.nodes.len()).filter(|&node| node != origin).take(199);
    scenario.rooms = vec![Room::new("operations".to_owned(), [origin].into_iter().chain(receivers).collect())];
    let kind = ActionKind::Message { room: 0, priority: Priority::Normal, body: FAN_OUT_BODY.to_owned() };
    scenario.workload =
        vec![Action { at_us: convert_seconds_to_us(WARMUP_S), node: origin, user: "amina".to_owned(), kind }];
}
