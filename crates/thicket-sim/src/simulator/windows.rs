//! Runs the hosts in parallel, one window of virtual time at a time.
//!
//! The lookahead is the least delay of a link, so the inputs of a host are known for that long in advance. The hosts
//! process them on any thread. The event loop then replays each output at the point at which it would have produced it,
//! so the run equals a sequential one. With windows of half the lookahead, it replays one while the hosts run the next.
//! See `journal/parallel-simulator.md`.

use std::ops::Range;
use std::sync::Arc;

use rayon::{ThreadPool, ThreadPoolBuilder};

use super::host::HostInput;
use super::workers::{Step, WindowJob, WorkerResults};
use super::{EventKey, EventSource, SimulationError, Simulator};

/// A shorter window has too few events to pay for the synchronization, so the event loop runs the nodes that need one.
const MIN_LOOKAHEAD_US: u64 = 20_000;
/// Waking a thread takes about as long as running this many hosts.
const MIN_HOSTS_PER_THREAD: usize = 4;

/// A window whose hosts have run.
struct Window {
    time_us: Range<u64>,
    results: Vec<WorkerResults>,
}

#[derive(Default)]
pub(super) struct Windows {
    /// The threads besides the caller's.
    pool: Option<Arc<ThreadPool>>,
    /// By node: whether it is running, and has a lookahead of at least [`MIN_LOOKAHEAD_US`].
    can_run_ahead: Vec<bool>,
    /// By node, the recent time that its host has taken. It affects only the order in which the hosts start.
    costs_ns: Vec<u64>,
    is_open: bool,
}

impl Windows {
    pub fn get_thread_count(&self) -> usize {
        1 + self.pool.as_deref().map_or(0, ThreadPool::current_num_threads)
    }

    /// Returns whether `node` has processed its inputs of the current window.
    pub fn has_run_ahead(&self, node: usize) -> bool {
        self.is_open && self.can_run_ahead[node]
    }
}

/// Holds until the next fault step or sample of statuses.
struct WindowPlan {
    lookahead_us: u64,
    /// No node runs in the event loop, where it could make that read the others.
    can_overlap: bool,
    /// The nodes in ascending order of their costs.
    nodes: Vec<usize>,
}

impl Simulator<'_> {
    /// Makes [`Self::run_to_end`] run the nodes on `thread_count` threads, and the checks on two more if that exceeds 1.
    /// No result depends on it.
    pub fn set_thread_count(&mut self, thread_count: usize) -> Result<(), SimulationError> {
        let builder = ThreadPoolBuilder::new().thread_name(|index| format!("hosts-{index}"));
        let pool = (thread_count > 1).then(|| builder.num_threads(thread_count - 1).build());
        self.windows.pool = pool.transpose()?.map(Arc::new);
        Ok(())
    }

    /// Like [`Self::run_until_time`], in windows.
    pub(super) fn run_windows(&mut self, deadline_us: u64) -> Result<(), SimulationError> {
        while let Some(key) = self.find_next_event().filter(|key| key.time_us <= deadline_us) {
            // These read or change any node.
            let barriers_us = [self.faults.poll_timeout(), self.status_checker.next_sample_us].into_iter().flatten();
            let end_us = barriers_us.fold(deadline_us.saturating_add(1), u64::min);
            if end_us == key.time_us || self.arrival_filter.is_some() {
                self.process_event(key)?;
                continue;
            }
            let plan = self.plan_windows();
            self.windows.is_open = true;
            let result = self.run_until_barrier(&plan, end_us);
            self.windows.is_open = false;
            result?;
        }
        self.now_us = self.now_us.max(deadline_us);
        Ok(())
    }

    /// Also selects the nodes that run ahead.
    fn plan_windows(&mut self) -> WindowPlan {
        let mut plan = WindowPlan { lookahead_us: u64::MAX, can_overlap: true, nodes: Vec::new() };
        self.windows.can_run_ahead = vec![false; self.hosts.len()];
        for (node, lookahead_us) in self.links.list_lookaheads_us().into_iter().enumerate() {
            if self.hosts[node].node.is_none() || self.hosts[node].condition.is_paused {
                continue;
            }
            if lookahead_us >= MIN_LOOKAHEAD_US {
                plan.lookahead_us = plan.lookahead_us.min(lookahead_us);
                plan.nodes.push(node);
                self.windows.can_run_ahead[node] = true;
            } else {
                plan.can_overlap = false;
            }
        }
        self.windows.costs_ns.resize(self.hosts.len(), 0);
        self.windows.costs_ns.iter_mut().for_each(|cost_ns| *cost_ns /= 2);
        plan.nodes.sort_by_key(|&node| self.windows.costs_ns[node]);
        plan
    }

    /// Processes every event before `barrier_us`.
    fn run_until_barrier(&mut self, plan: &WindowPlan, barrier_us: u64) -> Result<(), SimulationError> {
        let mut previous: Option<Window> = None;
        loop {
            let has_successor = |window: &Window| {
                let needs_other_nodes = window.results.iter().any(|results| results.needs_other_nodes);
                plan.can_overlap && !needs_other_nodes && !window.results.is_empty() && window.time_us.end < barrier_us
            };
            if let Some(window) = previous.take_if(|window| !has_successor(window)) {
                self.replay_window(window)?;
            }
            let (start_us, end_us) = match (&previous, self.find_next_event()) {
                (Some(Window { time_us, .. }), _) => (time_us.end, time_us.start.saturating_add(plan.lookahead_us)),
                (None, Some(EventKey { time_us, .. })) if time_us < barrier_us => {
                    (time_us, time_us.saturating_add(plan.lookahead_us >> u32::from(plan.can_overlap)))
                }
                (None, _) => return Ok(()),
            };
            previous = Some(self.run_window(plan, start_us..end_us.min(barrier_us), previous)?);
        }
    }

    /// Runs the hosts for `time_us`, and meanwhile replays `previous`.
    fn run_window(
        &mut self,
        plan: &WindowPlan,
        time_us: Range<u64>,
        previous: Option<Window>,
    ) -> Result<Window, SimulationError> {
        let is_active = self.distribute_inputs(&time_us);
        let nodes = plan.nodes.iter().copied().filter(|&node| is_active[node]);
        let (host_count, thread_count) = (nodes.clone().count(), self.windows.get_thread_count());
        let hosts = nodes.map(|node| (node, self.hosts.take_host(node)));
        let job = WindowJob::new(self.environment.clone(), time_us.end, hosts, thread_count);
        let pool = self.windows.pool.clone();
        let replay_and_work = || {
            let result = previous.map_or(Ok(()), |window| self.replay_window(window));
            job.run_hosts(0);
            result
        };
        let result = match &pool {
            Some(pool) => pool.in_place_scope(|scope| {
                for _ in 1..thread_count.min(host_count / MIN_HOSTS_PER_THREAD) {
                    scope.spawn(|_| job.run_hosts(1 + pool.current_thread_index().unwrap_or(0)));
                }
                replay_and_work()
            }),
            None => replay_and_work(),
        };
        let mut results = job.into_results();
        for (host, wakeup, cost_ns) in results.iter_mut().flat_map(|results| results.hosts.drain(..)) {
            self.hosts.return_host(wakeup.rank as usize, host);
            self.windows.costs_ns[wakeup.rank as usize] += cost_ns;
            self.schedule_wakeup(wakeup);
        }
        result.map(|()| Window { time_us, results })
    }

    /// Processes the outputs of `window` and every other event before its end, in order.
    fn replay_window(&mut self, Window { time_us, mut results }: Window) -> Result<(), SimulationError> {
        let steps = results
            .iter()
            .enumerate()
            .flat_map(|(index, results)| results.steps.iter().map(move |step| (*step, index)));
        let mut steps: Vec<_> = steps.collect();
        // This merges the workers' sorted runs, and keeps the order of one host's steps with equal keys.
        steps.sort_by_key(|(step, _)| step.key);
        for (Step { key: step_key, node, output_start, output_end }, index) in steps {
            while let Some(key) = self.find_next_event().filter(|key| *key < step_key) {
                self.process_event(key)?;
            }
            self.now_us = step_key.time_us;
            let outputs = &mut results[index].outputs[output_start as usize..output_end as usize];
            outputs
                .iter_mut()
                .filter_map(Option::take)
                .try_for_each(|output| self.process_output(node as usize, output))?;
        }
        while let Some(key) = self.find_next_event().filter(|key| key.time_us < time_us.end) {
            self.process_event(key)?;
        }
        Ok(())
    }

    /// Gives each host that can run ahead its inputs in `time_us`. Returns, by node, whether it has an input or a wakeup.
    fn distribute_inputs(&mut self, time_us: &Range<u64>) -> Vec<bool> {
        let mut is_active = vec![false; self.hosts.len()];
        self.links.take_arrivals(
            time_us.end,
            |node| self.windows.can_run_ahead[node],
            |arrival| {
                let key = EventKey { time_us: arrival.time_us, source: EventSource::Link, rank: arrival.get_rank() };
                is_active[arrival.to] = true;
                self.hosts[arrival.to].inputs.push((key, HostInput::Arrival(arrival)));
            },
        );
        for line in self.remaining_lines.clone().take_while(|&line| self.scenario.workload[line].at_us < time_us.end) {
            let (node, key) = (self.scenario.workload[line].node, self.get_action_key(line));
            if self.windows.can_run_ahead[node] && key.time_us >= time_us.start {
                is_active[node] = true;
                self.hosts[node].inputs.push((key, HostInput::Action(line)));
            }
        }
        let mut other_wakeups = Vec::new();
        while self.wakeups.peek().is_some_and(|(wakeup_us, _)| wakeup_us < time_us.end) {
            match self.pop_wakeup() {
                Some((node, _)) if self.windows.can_run_ahead[node] => is_active[node] = true,
                wakeup => other_wakeups.extend(wakeup),
            }
        }
        other_wakeups.into_iter().for_each(|(_, wakeup)| self.schedule_wakeup(wakeup));
        is_active
    }
}
