//! Runs the hosts in parallel, one window of virtual time at a time.
//!
//! A window is no longer than the least delay of a link, so the inputs of a host are known at its start. The hosts
//! process them on any thread and retain their outputs. The event loop then takes each output at the point at which it
//! would have produced it, so the run equals a sequential one. See `journal/parallel-simulator.md`.

use std::sync::Mutex;

use rayon::{ThreadPool, ThreadPoolBuilder};

use super::host::{Environment, Host, HostInput};
use super::{EventKey, EventSource, SimulationError, Simulator};

/// A shorter window has too few events to pay for the synchronization, so the event loop runs the nodes that need one.
const MIN_WINDOW_US: u64 = 20_000;
/// Waking a thread takes about as long as running this many hosts.
const MIN_HOSTS_PER_THREAD: usize = 4;

/// The outputs of one input, at the front of [`Host::outputs`].
struct Step {
    key: EventKey,
    node: u32,
    /// Counts the earlier outputs of the host in this window.
    output_start: u32,
    output_count: u32,
}

/// What one thread has computed in a window.
#[derive(Default)]
struct Results {
    steps: Vec<Step>,
    wakeups: Vec<EventKey>,
}

#[derive(Default)]
pub(super) struct Windows {
    /// The threads besides the caller's.
    pool: Option<ThreadPool>,
    /// The length of a window. `None` after a fault step, which also makes `can_run_ahead` outdated.
    pub length_us: Option<u64>,
    /// By node: whether it is running, and has a lookahead of at least `length_us`.
    can_run_ahead: Vec<bool>,
    is_open: bool,
}

impl Windows {
    pub fn get_thread_count(&self) -> usize {
        1 + self.pool.as_ref().map_or(0, ThreadPool::current_num_threads)
    }

    /// Returns whether `node` has processed its inputs of the current window.
    pub fn has_run_ahead(&self, node: usize) -> bool {
        self.is_open && self.can_run_ahead[node]
    }
}

impl Simulator<'_> {
    /// Makes [`Self::run_to_end`] run the nodes on `thread_count` threads, and the checks on two more if that exceeds 1.
    /// No result depends on it.
    pub fn set_thread_count(&mut self, thread_count: usize) -> Result<(), SimulationError> {
        let builder = ThreadPoolBuilder::new().thread_name(|index| format!("hosts-{index}"));
        self.windows.pool = (thread_count > 1).then(|| builder.num_threads(thread_count - 1).build()).transpose()?;
        Ok(())
    }

    /// Like [`Self::run_until_time`], in windows.
    pub(super) fn run_windows(&mut self, deadline_us: u64) -> Result<(), SimulationError> {
        // The caller may have stopped a node or changed a link.
        self.windows.length_us = None;
        while let Some(key) = self.find_next_event().filter(|key| key.time_us <= deadline_us) {
            // These read or change any node.
            let barriers_us = [self.faults.poll_timeout(), self.status_checker.next_sample_us].into_iter().flatten();
            let end_us = barriers_us.fold(deadline_us.saturating_add(1), u64::min);
            if end_us == key.time_us || self.arrival_filter.is_some() {
                self.process_event(key)?;
                continue;
            }
            let length_us = self.windows.length_us.unwrap_or_else(|| self.plan_windows());
            self.windows.is_open = true;
            let result = self.run_window(end_us.min(key.time_us.saturating_add(length_us)));
            self.windows.is_open = false;
            result?;
        }
        self.now_us = self.now_us.max(deadline_us);
        Ok(())
    }

    /// Selects the nodes that run ahead, and returns the length of a window.
    fn plan_windows(&mut self) -> u64 {
        let lookaheads_us = self.links.list_lookaheads_us();
        let can_run_ahead = |(host, &lookahead_us): (&Host, &u64)| {
            lookahead_us >= MIN_WINDOW_US && host.node.is_some() && !host.condition.is_paused
        };
        self.windows.can_run_ahead = self.hosts.iter().zip(&lookaheads_us).map(can_run_ahead).collect();
        let selected = lookaheads_us.iter().zip(&self.windows.can_run_ahead).filter(|(_, is_selected)| **is_selected);
        *self.windows.length_us.insert(selected.map(|(&lookahead_us, _)| lookahead_us).fold(u64::MAX, u64::min))
    }

    /// Processes every event before `end_us`.
    fn run_window(&mut self, end_us: u64) -> Result<(), SimulationError> {
        let is_active = self.distribute_inputs(end_us);
        let Results { mut steps, wakeups } = self.run_hosts(&is_active, end_us);
        steps.sort_unstable_by_key(|step| (step.key, step.output_start));
        for step in steps {
            while let Some(key) = self.find_next_event().filter(|key| *key < step.key) {
                self.process_event(key)?;
            }
            self.now_us = step.key.time_us;
            self.process_outputs(step.node as usize, step.output_count as usize)?;
        }
        while let Some(key) = self.find_next_event().filter(|key| key.time_us < end_us) {
            self.process_event(key)?;
        }
        wakeups.into_iter().for_each(|wakeup| self.schedule_wakeup(wakeup));
        Ok(())
    }

    /// Gives each host that can run ahead its inputs before `end_us`. Returns, by node, whether it has an input or a wakeup.
    fn distribute_inputs(&mut self, end_us: u64) -> Vec<bool> {
        let mut is_active = vec![false; self.hosts.len()];
        self.links.take_arrivals(
            end_us,
            |node| self.windows.can_run_ahead[node],
            |arrival| {
                let key = EventKey { time_us: arrival.time_us, source: EventSource::Link, rank: arrival.get_rank() };
                is_active[arrival.to] = true;
                self.hosts[arrival.to].inputs.push((key, HostInput::Arrival(arrival)));
            },
        );
        for line in self.remaining_lines.clone().take_while(|&line| self.scenario.workload[line].at_us < end_us) {
            let (node, key) = (self.scenario.workload[line].node, self.get_action_key(line));
            if self.windows.can_run_ahead[node] {
                is_active[node] = true;
                self.hosts[node].inputs.push((key, HostInput::Action(line)));
            }
        }
        let mut other_wakeups = Vec::new();
        while self.wakeups.peek().is_some_and(|(time_us, _)| time_us < end_us) {
            match self.pop_wakeup() {
                Some((node, _)) if self.windows.can_run_ahead[node] => is_active[node] = true,
                wakeup => other_wakeups.extend(wakeup),
            }
        }
        other_wakeups.into_iter().for_each(|(_, wakeup)| self.schedule_wakeup(wakeup));
        is_active
    }

    /// Runs the active hosts until `end_us`. Each thread starts with the same hosts in every window, which keeps their
    /// memory in its cache and its allocator, and then takes those that other threads have not reached.
    fn run_hosts(&mut self, is_active: &[bool], end_us: u64) -> Results {
        let mut queues = Vec::from_iter((0..self.windows.get_thread_count()).map(|_| Vec::new()));
        let (queue_count, mut host_count) = (queues.len(), 0);
        for (node, host) in self.hosts.iter_mut().enumerate().filter(|&(node, _)| is_active[node]) {
            queues[node % queue_count].push(host);
            host_count += 1;
        }
        let queues = Vec::from_iter(queues.into_iter().map(Mutex::new));
        let (environment, results) = (&self.environment, Mutex::new(Results::default()));
        let run_queues = |first_queue: usize| {
            let mut own_results = Results::default();
            for queue in queues[first_queue..].iter().chain(&queues[..first_queue]) {
                let pop_host = || queue.lock().expect("pop does not panic").pop();
                std::iter::from_fn(pop_host).for_each(|host| host.run_ahead(environment, end_us, &mut own_results));
            }
            let mut results = results.lock().expect("append does not panic");
            results.steps.append(&mut own_results.steps);
            results.wakeups.append(&mut own_results.wakeups);
        };
        match &self.windows.pool {
            Some(pool) => pool.in_place_scope(|scope| {
                for _ in 1..queue_count.min(host_count / MIN_HOSTS_PER_THREAD) {
                    scope.spawn(|_| run_queues(1 + pool.current_thread_index().unwrap_or(0)));
                }
                run_queues(0);
            }),
            None => run_queues(0),
        }
        results.into_inner().expect("append does not panic")
    }
}

impl Host {
    /// Processes `inputs` and the wakeups before `end_us`.
    fn run_ahead(&mut self, environment: &Environment, end_us: u64, results: &mut Results) {
        let mut inputs = std::mem::take(&mut self.inputs);
        inputs.sort_unstable_by_key(|(key, _)| std::cmp::Reverse(*key));
        let mut latest_key = None;
        loop {
            let (wakeup, output_start) = (self.get_wakeup(), self.outputs.len());
            let input = inputs.pop_if(|(key, _)| *key < wakeup);
            let key = input.as_ref().map_or(wakeup, |(key, _)| *key);
            if key.time_us >= end_us {
                results.wakeups.push(wakeup);
                break;
            }
            self.set_time(key.time_us);
            match input {
                Some((_, HostInput::Arrival(arrival))) => self.deliver_datagram(environment, arrival),
                Some((_, HostInput::Action(line))) => self.perform_action(environment, line),
                None => self.handle_wakeup(environment, key.source),
            }
            // An input can schedule a wakeup with a lower key, which the event loop would process immediately after it.
            let key = *latest_key.insert(latest_key.map_or(key, |latest| key.max(latest)));
            if let output_count @ 1.. = (self.outputs.len() - output_start) as u32 {
                results.steps.push(Step {
                    key,
                    node: self.index as u32,
                    output_start: output_start as u32,
                    output_count,
                });
            }
        }
        self.inputs = inputs;
    }
}
