//! Runs the link model in real time between UDP programs, on a dedicated thread.

mod clock;
pub mod control;
mod dial;
mod proxies;
mod socket;
#[cfg(test)]
mod tests;
mod tunnel;

use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Result, anyhow};
use serde::{Deserialize, Serialize};

pub use clock::ScenarioClock;
use dial::ModemInput;
pub use proxies::{Endpoint, Proxies, raise_open_file_limit};
use socket::ReceivedDatagram;
use thicket_core::dialing::MAX_TOKEN_BYTES;
use thicket_sim::fault_schedule::{FaultPhase, FaultSchedule, FaultStep};
pub use thicket_sim::lag::{LagHistogram, LagSummary};
use thicket_sim::link_model::{ChannelAccess, LinkModel, Output, Transmission};
use thicket_sim::scenario::Scenario;
use tunnel::TunnelMessage;
pub use tunnel::{HEARTBEAT_TIMEOUT, ReachabilityChange, Tunnel};

const MAX_POLL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_DATAGRAM_BYTES: usize = 65_536;
const MAX_POLL_EVENTS: usize = 8192;
const TUNNEL_TOKEN: mio::Token = mio::Token(usize::MAX);

/// A datagram that the local node `from` offered to `link`, or to the net of `link`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Offer {
    pub time_us: u64,
    pub link: usize,
    pub from: usize,
    pub bytes: usize,
    pub fingerprint: u32,
}

impl Offer {
    fn new(time_us: u64, link: usize, from: usize, datagram: &[u8]) -> Self {
        Self {
            time_us,
            link,
            from,
            bytes: datagram.len(),
            fingerprint: thicket_server::testing::get_fingerprint(datagram),
        }
    }
}

/// What the emulator observed since the previous call of [`Emulator::take_observations`].
#[derive(Debug, Default)]
pub struct Observations {
    pub offers: Vec<Offer>,
    pub transmissions: Vec<Transmission>,
    pub reachability_changes: Vec<ReachabilityChange>,
    /// Every earlier offer has been returned.
    pub complete_until_us: u64,
}

/// How far the emulator deviated from the link model.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct EmulatorFigures {
    /// From the modelled arrival of a frame until it was sent to its receiver.
    pub lag: LagSummary,
    /// Datagrams from an unknown address, or that the kernel did not accept.
    pub unroutable_datagrams: u64,
}

pub struct EmulatorOptions {
    pub seed: u64,
    pub clock: ScenarioClock,
    pub proxies: Proxies,
    /// Required if a node has an [`Endpoint::Remote`].
    pub tunnel: Option<Tunnel>,
    /// Whether to retain the offers for [`Emulator::take_observations`].
    pub is_recording: bool,
}

/// Dropping it stops the thread and closes the sockets.
pub struct Emulator {
    state: Arc<Mutex<State>>,
    thread: Option<JoinHandle<()>>,
}

struct State {
    options: EmulatorOptions,
    links: LinkModel,
    /// The latest time passed to `links`.
    model_time_us: u64,
    offers: Vec<Offer>,
    transmissions: Vec<Transmission>,
    complete_until_us: u64,
    lag: LagHistogram,
    unroutable_datagrams: u64,
    is_stopping: bool,
    error: Option<anyhow::Error>,
}

impl Emulator {
    /// Starts to forward datagrams. The caller applies the scenario's faults with [`Self::poll_fault_step`].
    pub fn start(scenario: &Scenario, mut options: EmulatorOptions) -> Result<Self> {
        let poll = mio::Poll::new()?;
        options.proxies.register_sockets(poll.registry())?;
        if let Some(tunnel) = &mut options.tunnel {
            tunnel.socket.register_token(poll.registry(), TUNNEL_TOKEN)?;
        }
        let state = Arc::new(Mutex::new(State {
            links: LinkModel::new(scenario, options.seed),
            options,
            model_time_us: 0,
            offers: Vec::new(),
            transmissions: Vec::new(),
            complete_until_us: 0,
            lag: LagHistogram::default(),
            unroutable_datagrams: 0,
            is_stopping: false,
            error: None,
        }));
        let thread_state = state.clone();
        let thread = thread::Builder::new().name("emulator".to_owned()).spawn(move || {
            let error = forward_datagrams(poll, &thread_state).err();
            lock_state(&thread_state).error = error;
        })?;
        Ok(Self { state, thread: Some(thread) })
    }

    /// Delivers the frames that are due, and then calls `operation` with the link model and the current time.
    pub fn access_links<Output>(&self, operation: impl FnOnce(&mut LinkModel, u64) -> Output) -> Output {
        let mut state = lock_state(&self.state);
        let now_us = state.options.clock.get_now_us();
        let now_us = state.advance_model(now_us);
        operation(&mut state.links, now_us)
    }

    /// Sets every modem of a net as a Thicket server sets a real one. UDP carries no KISS commands.
    pub fn configure_modems(&self) {
        self.access_links(|links, _| {
            for (net, members) in links.get_media().nets.clone().iter().enumerate() {
                members.stations.iter().for_each(|&node| links.set_channel_access(net, node, ChannelAccess::IMMEDIATE));
            }
        });
    }

    /// Returns the next step of `schedule` that is due at `now_us`, after applying it if it concerns a link.
    pub fn poll_fault_step(&self, scenario: &Scenario, schedule: &mut FaultSchedule, now_us: u64) -> Option<FaultStep> {
        schedule.poll_timeout().filter(|&due_us| due_us <= now_us)?;
        self.access_links(|links, model_time_us| {
            let step = schedule.poll_step(now_us, |node| links.get_offered_wire_bytes(node))?;
            match step.phase {
                FaultPhase::Snapshot => {}
                FaultPhase::Start => links.start_fault(model_time_us, step.index, &scenario.faults[step.index].kind),
                FaultPhase::End => links.end_fault(model_time_us, step.index),
            }
            if let Some((node, condition)) = step.node.map(|node| (node, schedule.get_condition(node))) {
                links.set_node_halted(
                    model_time_us,
                    node,
                    condition.is_stopped || condition.is_paused,
                    condition.is_stopped,
                );
            }
            Some(step)
        })
    }

    pub fn take_observations(&self) -> Observations {
        let state = &mut *lock_state(&self.state);
        let changes = state.options.tunnel.as_mut().map(|tunnel| std::mem::take(&mut tunnel.reachability_changes));
        Observations {
            offers: std::mem::take(&mut state.offers),
            transmissions: std::mem::take(&mut state.transmissions),
            reachability_changes: changes.unwrap_or_default(),
            complete_until_us: state.complete_until_us,
        }
    }

    pub fn compute_figures(&self) -> EmulatorFigures {
        let state = lock_state(&self.state);
        EmulatorFigures { lag: state.lag.compute_summary(), unroutable_datagrams: state.unroutable_datagrams }
    }

    /// Fails if a socket error has stopped the thread.
    pub fn check_running(&self) -> Result<()> {
        lock_state(&self.state).error.as_ref().map_or(Ok(()), |error| Err(anyhow!("the emulator stopped: {error:#}")))
    }
}

impl Drop for Emulator {
    fn drop(&mut self) {
        if let Ok(mut state) = self.state.lock() {
            state.is_stopping = true;
        }
        // A panic of the thread has been printed already.
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

fn lock_state(state: &Mutex<State>) -> MutexGuard<'_, State> {
    state.lock().expect("no thread panics while it holds the emulator's state")
}

fn forward_datagrams(mut poll: mio::Poll, state: &Mutex<State>) -> Result<()> {
    let clock = lock_state(state).options.clock;
    let mut events = mio::Events::with_capacity(MAX_POLL_EVENTS);
    let mut buffer = vec![0; MAX_DATAGRAM_BYTES];
    let mut timeout = Duration::ZERO;
    loop {
        let poll_start_us = clock.get_now_us();
        match poll.poll(&mut events, Some(timeout)) {
            Err(error) if error.kind() == std::io::ErrorKind::Interrupted => continue,
            result => result?,
        }
        let mut state = lock_state(state);
        if state.is_stopping {
            return Ok(());
        }
        let mut datagrams = Vec::new();
        for token in events.iter().map(mio::event::Event::token) {
            let socket = match &state.options.tunnel {
                Some(tunnel) if token == TUNNEL_TOKEN => &tunnel.socket,
                _ => state.options.proxies.get_socket(token.0),
            };
            while let Some(datagram) = socket.receive_datagram(&mut buffer)? {
                datagrams.push((token, datagram));
            }
        }
        datagrams.sort_by_key(|(_, datagram)| datagram.wall_time);
        for (token, datagram) in datagrams {
            state.unroutable_datagrams += u64::from(state.route_datagram(token, datagram).is_none());
        }
        state.serve_dial_modems(clock.get_now_us());
        state.advance_model(clock.get_now_us());
        state.complete_until_us = poll_start_us;
        if let Some(tunnel) = &mut state.options.tunnel {
            tunnel.handle_timeout(poll_start_us, &clock);
        }
        let arrival_delay = state.links.poll_timeout().map(|time_us| clock.get_real_delay(time_us));
        timeout = arrival_delay.unwrap_or(Duration::MAX).min(MAX_POLL_INTERVAL);
    }
}

impl State {
    /// Delivers the frames that arrive up to `time_us`, and returns the model's time, which never decreases.
    fn advance_model(&mut self, time_us: u64) -> u64 {
        self.model_time_us = self.model_time_us.max(time_us);
        while let Some(output) = self.links.poll_output(self.model_time_us) {
            match output {
                Output::Arrival(arrival) => {
                    self.unroutable_datagrams += u64::from(!self.options.proxies.deliver_arrival(&arrival));
                    self.lag.add_sample(arrival.time_us, self.options.clock.get_now_us());
                }
                Output::Modem(report) => {
                    self.options.proxies.dial_modems.deliver_report(self.links.get_links(), report)
                }
                Output::Transmission(frame) => self.transmissions.extend(self.options.is_recording.then_some(frame)),
            }
        }
        self.model_time_us
    }

    /// Their sockets are read at each iteration and wake nothing, since a call's steps take seconds.
    fn serve_dial_modems(&mut self, time_us: u64) {
        for input in self.options.proxies.dial_modems.read_inputs() {
            let time_us = self.advance_model(time_us);
            match input {
                ModemInput::Request { frequency, node, request } => {
                    self.links.request_modem(time_us, frequency, node, request)
                }
                ModemInput::Frame { link, from, frame } => {
                    let is_recorded = self.options.is_recording && frame.len() > MAX_TOKEN_BYTES;
                    self.offers.extend(is_recorded.then(|| Offer::new(time_us, link, from, &frame)));
                    self.offer_frame(time_us, link, from, frame);
                }
            }
        }
    }

    /// Offers a datagram to its link. Returns `None` if its sender is unknown or the tunnel did not accept it.
    fn route_datagram(&mut self, token: mio::Token, datagram: ReceivedDatagram) -> Option<()> {
        let EmulatorOptions { clock, proxies, tunnel, is_recording, .. } = &mut self.options;
        let time_us = clock.convert_wall_time(datagram.wall_time);
        if token == TUNNEL_TOKEN {
            if let TunnelMessage::Offer { host, link_index, frame } =
                tunnel.as_mut()?.parse_datagram(time_us, &datagram)?
            {
                let mut ends = self.links.get_links().get(link_index)?.get_ends().into_iter();
                let from = ends.find(|&node| proxies.get_endpoint(node) == Endpoint::Remote(host))?;
                self.offer_frame(time_us, link_index, from, frame);
            }
            return Some(());
        }
        let (link, from) = proxies.identify_sender(token.0, datagram.source)?;
        // The transmission of a net's frame refers to its offer by the model's time.
        let time_us =
            if self.links.get_links()[link].net.is_some() { time_us.max(self.model_time_us) } else { time_us };
        self.offers.extend(is_recording.then(|| Offer::new(time_us, link, from, &datagram.payload)));
        let is_routed = match proxies.get_endpoint(self.links.get_links()[link].get_peer(from)) {
            Endpoint::Remote(host) => tunnel.as_ref()?.send_frame(host, link, &datagram.payload),
            _ => true,
        };
        self.offer_frame(time_us, link, from, datagram.payload);
        is_routed.then_some(())
    }

    fn offer_frame(&mut self, time_us: u64, link: usize, from: usize, frame: Vec<u8>) {
        let model_time_us = self.advance_model(time_us);
        self.links.offer_frame(model_time_us, self.links.get_media().get_medium(link), from, frame);
    }
}
