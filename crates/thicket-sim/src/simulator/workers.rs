//! Divides the hosts of one window among the threads.

use std::cmp::Reverse;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use super::EventKey;
use super::host::{Environment, Host, HostInput, HostOutput};

/// The outputs of one input, as a range of [`WorkerResults::outputs`].
#[derive(Clone, Copy)]
pub(super) struct Step {
    pub key: EventKey,
    pub node: u32,
    pub output_start: u32,
    pub output_end: u32,
}

/// What one thread has computed in a window.
#[derive(Default)]
pub(super) struct WorkerResults {
    /// In ascending order of their keys.
    pub steps: Vec<Step>,
    /// The event loop takes them in the order of the steps.
    pub outputs: Vec<Option<HostOutput>>,
    /// Whether an output satisfies [`HostOutput::needs_other_nodes`].
    pub needs_other_nodes: bool,
    /// Each with its next wakeup, and the nanoseconds that it took.
    pub hosts: Vec<(Box<Host>, EventKey, u64)>,
}

type HostQueue = Mutex<Vec<(usize, Box<Host>)>>;

pub(super) struct WindowJob<'a> {
    environment: Arc<Environment<'a>>,
    end_us: u64,
    /// By thread. A node is always in the same one, which keeps its memory in that thread's cache and allocator.
    queues: Vec<HostQueue>,
    results: Mutex<Vec<WorkerResults>>,
}

impl<'a> WindowJob<'a> {
    /// `hosts` come with their nodes, and the last ones start first. Thread 0 starts late, so it has no queue of its own.
    pub fn new(
        environment: Arc<Environment<'a>>,
        end_us: u64,
        hosts: impl Iterator<Item = (usize, Box<Host>)>,
        thread_count: usize,
    ) -> Self {
        let mut queues = Vec::from_iter((0..(thread_count - 1).max(1)).map(|_| Vec::new()));
        let queue_count = queues.len();
        hosts.for_each(|(node, host)| queues[node % queue_count].push((node, host)));
        Self { environment, end_us, queues: queues.into_iter().map(Mutex::new).collect(), results: Mutex::default() }
    }

    /// Runs the hosts of the thread's own queue, and then those that the other threads have not reached.
    pub fn run_hosts(&self, thread_index: usize) {
        let (earlier_queues, later_queues) = self.queues.split_at(thread_index.saturating_sub(1));
        let mut results = WorkerResults::default();
        for queue in later_queues.iter().chain(earlier_queues) {
            for (_, mut host) in std::iter::from_fn(|| queue.lock().expect("pop does not panic").pop()) {
                let start_time = Instant::now();
                let wakeup = host.run_ahead(&self.environment, self.end_us, &mut results);
                results.hosts.push((host, wakeup, start_time.elapsed().as_nanos() as u64));
            }
        }
        if !results.hosts.is_empty() {
            results.steps.sort_by_key(|step| step.key);
            self.results.lock().expect("push does not panic").push(results);
        }
    }

    /// Omits the threads that ran no host.
    pub fn into_results(self) -> Vec<WorkerResults> {
        self.results.into_inner().expect("push does not panic")
    }
}

impl Host {
    /// Processes `inputs` and the wakeups before `end_us`, and returns the next wakeup.
    fn run_ahead(&mut self, environment: &Environment, end_us: u64, results: &mut WorkerResults) -> EventKey {
        self.inputs.sort_unstable_by_key(|(key, _)| Reverse(*key));
        let mut latest_key = None;
        loop {
            let wakeup = self.get_wakeup();
            let input = self.inputs.pop_if(|(key, _)| *key < wakeup);
            let key = input.as_ref().map_or(wakeup, |(key, _)| *key);
            if key.time_us >= end_us {
                return wakeup;
            }
            self.set_time(key.time_us);
            match input {
                Some((_, HostInput::Arrival(arrival))) => self.deliver_datagram(environment, arrival),
                Some((_, HostInput::Action(line))) => self.perform_action(environment, line),
                None => self.handle_wakeup(environment, key.source),
            }
            // An input can schedule a wakeup with a lower key, which the event loop would process immediately after it.
            let key = *latest_key.insert(latest_key.map_or(key, |latest| key.max(latest)));
            if !self.outputs.is_empty() {
                let output_start = results.outputs.len() as u32;
                results.needs_other_nodes |= self.outputs.iter().any(HostOutput::needs_other_nodes);
                results.outputs.extend(self.outputs.drain(..).map(Some));
                results.steps.push(Step {
                    key,
                    node: self.index as u32,
                    output_start,
                    output_end: results.outputs.len() as u32,
                });
            }
        }
    }
}
