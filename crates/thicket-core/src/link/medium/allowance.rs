//! Spends a budget with a long window when it is needed, and keeps the durable record that makes that safe.
//!
//! Spending is recorded before it happens, on a clock that runs only while the node does. In case the record is lost or
//! rolled back, neighbours keep an upper bound of it. Until they have answered, a node spends only from a small margin.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::config::Budget;
use crate::link::tuning::*;
use crate::time::Instant;
use crate::token_bucket::TokenBucket;
use crate::wire::spending::{SPENDING_UNIT_BYTES, Spending};

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Slot {
    /// The slot's bytes are offered before this reading of [`Ledger::clock_s`].
    end_s: f64,
    bytes: u64,
}

/// The durable part of an [`Allowance`].
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Ledger {
    clock_s: f64,
    /// Oldest first.
    slots: VecDeque<Slot>,
    /// The bytes of all slots that there have been.
    total_bytes: u64,
    /// What the neighbours are told, and when that was decided.
    announced: Spending,
    announced_s: f64,
}

impl Ledger {
    pub fn count_window_bytes(&self) -> u64 {
        self.slots.iter().map(|slot| slot.bytes).sum()
    }

    /// Adds the spending of `replaced`, whose clock `successor` has continued.
    pub fn add_replaced(&mut self, replaced: &Self, successor: &Self) {
        let offset_s = self.clock_s - successor.clock_s.max(replaced.clock_s);
        replaced.slots.iter().for_each(|slot| self.insert_slot(Slot { end_s: slot.end_s + offset_s, ..*slot }));
    }

    fn insert_slot(&mut self, slot: Slot) {
        self.slots.insert(self.slots.partition_point(|other| other.end_s <= slot.end_s), slot);
        self.total_bytes += slot.bytes;
    }

    fn remove_oldest_bytes(&mut self, mut byte_count: u64) {
        for slot in &mut self.slots {
            let removed_count = byte_count.min(slot.bytes);
            slot.bytes -= removed_count;
            byte_count -= removed_count;
        }
    }

    /// Advances the clock by `stopped_s`. The last `later_bytes` may have been spent after the stop, so they keep their age.
    fn add_stopped_time(&mut self, stopped_s: f64, mut later_bytes: u64) {
        self.clock_s += stopped_s;
        for index in (0..self.slots.len()).rev().take_while(|_| stopped_s > 0.0) {
            let Slot { end_s, bytes } = self.slots[index];
            if later_bytes < bytes {
                if later_bytes > 0 {
                    self.slots[index].bytes -= later_bytes;
                    self.slots.insert(index + 1, Slot { end_s: end_s + stopped_s, bytes: later_bytes });
                }
                return;
            }
            self.slots[index].end_s += stopped_s;
            later_bytes -= bytes;
        }
    }
}

/// What is stored after a [`Ledger`], to credit the time for which the node is stopped.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct StopRecord {
    /// The wall clock. It only suggests when a neighbour has time to credit.
    minute: Option<u32>,
    /// The announcements before the ledger's own, which a neighbour may not have received, each with its reading of the clock.
    earlier_announcements: VecDeque<(Spending, f64)>,
}

/// When each kind of frame may be offered.
#[derive(Clone, Copy, Default)]
pub struct AllowanceTimes {
    pub frame_at: Instant,
    /// Any frame without an urgent message.
    pub upkeep_at: Instant,
    pub dial_at: Instant,
    /// An initiation after [`PROMPT_DIAL_COUNT`] unanswered ones.
    pub redial_at: Instant,
    /// Replaces `upkeep_at` for the frames that start a session, without which no urgent message could cross.
    pub session_start_at: Instant,
    /// Replaces it for expedited records.
    pub expedited_at: Instant,
    pub urgent_at: Instant,
    pub normal_at: Instant,
    /// From this time, which is at most `normal_at`, a frame that is sent anyway may carry normal messages.
    pub piggyback_at: Instant,
}

/// What one session has told the peer about one budget.
#[derive(Clone, Copy, Default)]
pub struct Announcement {
    pub acknowledged: Spending,
    pub sent: Spending,
    /// The position of `sent` in the control stream.
    pub position: u64,
    /// The announcement before `sent` and its position. At the line rate, it may be replaced before its acknowledgement arrives.
    pub previous: Option<(Spending, u64)>,
}

/// What the two ends of a link know of each other's spending. The arrays have the link's budget, then the modem's.
#[derive(Default)]
pub struct SpendingExchange {
    /// `None` until the peer's first batch of the session has arrived.
    pub announcements: Option<[Announcement; 2]>,
    /// Whether that has happened in any session of this run.
    pub has_answered: bool,
    /// The peer's last announcements, and since when this run has had each.
    pub peer_spending: [Option<Spending>; 2],
    pub stored_at: [Instant; 2],
}

pub struct Allowance {
    budget_bytes: f64,
    window_s: f64,
    max_frame_bytes: f64,
    /// Above this share, one more session start would leave too little for a further one with an urgent message. It is 1 unless the
    /// link is a mailbox.
    last_start_share: f64,
    urgent_share: f64,
    /// How far an announced bound is ahead of the spending.
    lead_bytes: f64,
    ledger: Ledger,
    /// The time of [`Ledger::clock_s`].
    updated_at: Instant,
    /// The part of the newest slot that is recorded and not yet offered.
    prepaid_bytes: u64,
    is_saved: bool,
    /// The reading of [`Ledger::clock_s`] that is stored.
    saved_clock_s: f64,
    /// The ledger's total and announced bound at the start, or those of the newest record that a neighbour has returned since.
    initial_total_bytes: u64,
    initial_bound: u32,
    has_recovered: bool,
    /// Until this time, the ledger may lack spending that a neighbour knows of, and `margin` limits all frames.
    confirmed_at: Instant,
    started_at: Instant,
    stop_record: StopRecord,
    /// Whether the wall clock has jumped ahead of the ledger's clock by a slot or more.
    may_have_stopped: bool,
    margin: TokenBucket,
    next_dial_at: Instant,
    /// Limits the expedited records that are sent beyond [`UPKEEP_BUDGET_SHARE`].
    expedited: TokenBucket,
    /// Paces normal messages at `paced_bps` once most of the budget is spent.
    pacing: TokenBucket,
    paced_bps: f64,
    /// Paces all other frames but urgent ones at `upkeep_bps`, so that the node does not fall silent. Its sessions would end,
    /// and starting them again can take all that the next window allows.
    upkeep_debt_bytes: f64,
    upkeep_bps: f64,
    /// The reading of [`Ledger::clock_s`] at the last update at which `times.normal_at` had passed. It is stored after the ledger.
    normal_allowed_s: f64,
    times: AllowanceTimes,
}

impl Allowance {
    /// Returns `None` if `budget` has so short a window, or so few bytes, that it is spent at a steady rate instead.
    pub fn new(now: Instant, budget: Budget, min_frame_bytes: usize, max_frame_bytes: usize) -> Option<Self> {
        let is_allowance = budget.window.as_secs_f64() > MAX_STEADY_WINDOW_S
            && budget.bytes >= MIN_ALLOWANCE_FRAMES * max_frame_bytes as u64;
        is_allowance.then(|| Self::with_any_budget(now, budget, min_frame_bytes, max_frame_bytes))
    }

    pub fn with_any_budget(now: Instant, budget: Budget, min_frame_bytes: usize, max_frame_bytes: usize) -> Self {
        Self {
            budget_bytes: budget.bytes as f64,
            window_s: budget.window.as_secs_f64() / RATE_MARGIN,
            max_frame_bytes: max_frame_bytes as f64,
            last_start_share: 1.0,
            urgent_share: URGENT_BUDGET_SHARE,
            lead_bytes: (MIN_LEAD_FRAMES * min_frame_bytes as f64)
                .clamp(ANNOUNCED_LEAD_SHARE * budget.bytes as f64, MAX_LEAD_SHARE * budget.bytes as f64),
            ledger: Ledger::default(),
            updated_at: now,
            prepaid_bytes: 0,
            is_saved: true,
            saved_clock_s: 0.0,
            initial_total_bytes: 0,
            initial_bound: 0,
            has_recovered: false,
            confirmed_at: Instant::NEVER,
            started_at: now,
            stop_record: StopRecord::default(),
            may_have_stopped: false,
            margin: TokenBucket::default(),
            next_dial_at: now,
            expedited: TokenBucket::default(),
            pacing: TokenBucket::default(),
            paced_bps: f64::INFINITY,
            upkeep_debt_bytes: 0.0,
            upkeep_bps: f64::INFINITY,
            normal_allowed_s: 0.0,
            times: AllowanceTimes::default(),
        }
    }

    /// Keeps `start_bytes`, the cost of starting a session, for an urgent message. See [`Self::find_reserve_time`].
    pub fn with_start_reserve(self, start_bytes: f64) -> Self {
        // A mailbox link needs no acknowledgement to keep its session, so none of the budget is kept for those.
        let urgent_share = FRAME_BUDGET_SHARE - STOP_CREDIT_BUDGET_SHARE;
        Self { last_start_share: urgent_share - 2.0 * start_bytes / self.budget_bytes, urgent_share, ..self }
    }

    /// Returns until when only an urgent message may cause an exchange. If `is_last_start`, returns until when a session start
    /// could take the last bytes that such a message needs.
    pub fn find_reserve_time(&self, is_last_start: bool) -> Instant {
        let share = if is_last_start { self.last_start_share } else { self.last_start_share.min(UPKEEP_BUDGET_SHARE) };
        let excess_bytes = self.get_window_bytes() + self.max_frame_bytes - share * self.budget_bytes;
        if self.asks_for_credit() { Instant::default() } else { self.find_free_time(self.updated_at, excess_bytes) }
    }

    /// Returns whether a neighbour may have a long stop to credit.
    fn asks_for_credit(&self) -> bool {
        self.may_have_stopped && self.confirmed_at == Instant::NEVER
    }

    /// Announces less often if an announcement to each of `link_count` neighbours would spend much of the lead.
    pub fn set_link_count(&mut self, link_count: usize) {
        self.lead_bytes = self.lead_bytes.max(MIN_LEAD_BYTES_PER_LINK * link_count as f64);
    }

    /// Continues from the ledger of an earlier run. Call it before the first offer.
    pub fn load_ledger(
        &mut self,
        now: Instant,
        ledger: Ledger,
        normal_allowed_s: Option<f64>,
        stop_record: StopRecord,
    ) {
        (self.saved_clock_s, self.normal_allowed_s) = (ledger.clock_s, normal_allowed_s.unwrap_or(ledger.clock_s));
        (self.initial_total_bytes, self.initial_bound) = (ledger.total_bytes, ledger.announced.total_units);
        (self.ledger, self.stop_record) = (ledger, stop_record);
        self.times.normal_at = Instant::NEVER;
        self.update_times(now);
    }

    /// Returns the arguments for [`Self::load_ledger`] if they have changed. They must be durable before the next datagram or record
    /// leaves the node.
    pub fn take_unsaved_ledger(&mut self) -> Option<(Ledger, f64, StopRecord)> {
        (!std::mem::replace(&mut self.is_saved, true)).then(|| {
            self.saved_clock_s = self.ledger.clock_s;
            (self.ledger.clone(), self.normal_allowed_s, self.stop_record.clone())
        })
    }

    /// Call it periodically, from the start on.
    pub fn record_wall_clock(&mut self, minute: u32) {
        let elapsed_minutes = self.stop_record.minute.replace(minute).map_or(0, |last| minute.saturating_sub(last));
        self.may_have_stopped |= 60.0 * f64::from(elapsed_minutes) >= self.window_s / ALLOWANCE_SLOT_COUNT;
    }

    pub fn get_times(&self) -> AllowanceTimes {
        self.times
    }

    /// Returns the rate at which the budget would last exactly for its window.
    pub fn get_mean_bps(&self) -> f64 {
        8.0 * self.budget_bytes / self.window_s
    }

    /// Returns the rate for normal messages, which is infinite until most of the budget is spent.
    pub fn get_paced_bps(&self) -> f64 {
        self.paced_bps
    }

    /// Returns the bytes that may be spent without a slot expiring, the reserve for urgent messages included.
    pub fn get_remaining_bytes(&self) -> u64 {
        ((FRAME_BUDGET_SHARE - STOP_CREDIT_BUDGET_SHARE) * self.budget_bytes - self.get_window_bytes()) as u64
    }

    pub fn get_spent_share(&self) -> f64 {
        self.get_window_bytes() / self.budget_bytes
    }

    /// Returns the bytes that traffic which nobody waits for may take.
    pub fn get_spare_bytes(&self) -> f64 {
        SPARE_BUDGET_SHARE * self.budget_bytes - self.get_window_bytes()
    }

    pub fn get_announcement(&self) -> Spending {
        self.ledger.announced
    }

    /// Returns whether the announced spending is so high that acknowledgements may be paced.
    pub fn is_pacing_announced(&self) -> bool {
        (u64::from(self.ledger.announced.window_units) * SPENDING_UNIT_BYTES) as f64
            >= UNPACED_BUDGET_SHARE * self.budget_bytes
    }

    /// Returns whether a neighbour that has stored `spending` would still know of everything that was spent.
    pub fn is_covered_by(&self, spending: Spending) -> bool {
        self.ledger.total_bytes <= u64::from(spending.total_units) * SPENDING_UNIT_BYTES
    }

    fn get_window_bytes(&self) -> f64 {
        (self.ledger.count_window_bytes() - self.prepaid_bytes) as f64
    }

    fn advance_clock(&mut self, now: Instant) {
        let (ledger, elapsed_s) =
            (&mut self.ledger, now.get_seconds_since(std::mem::replace(&mut self.updated_at, now)));
        ledger.clock_s += elapsed_s;
        // A node that may send nothing changes nothing else, and each start would set its clock back.
        self.is_saved &= ledger.slots.is_empty() || ledger.clock_s < self.saved_clock_s + CLOCK_SAVE_INTERVAL_S;
        if self.upkeep_bps.is_finite() {
            self.upkeep_debt_bytes = (self.upkeep_debt_bytes - elapsed_s * self.upkeep_bps / 8.0).max(0.0);
        }
        if let Some(slot) = ledger.slots.back_mut().filter(|slot| slot.end_s <= ledger.clock_s) {
            slot.bytes -= std::mem::take(&mut self.prepaid_bytes);
        }
        while ledger.slots.pop_front_if(|slot| slot.end_s + self.window_s <= ledger.clock_s).is_some() {}
    }

    fn add_bytes(&mut self, bytes: u64) {
        let ledger = &mut self.ledger;
        match ledger.slots.back_mut() {
            Some(slot) if slot.end_s > ledger.clock_s => slot.bytes += bytes,
            _ => ledger.slots.push_back(Slot { end_s: ledger.clock_s + self.window_s / ALLOWANCE_SLOT_COUNT, bytes }),
        }
        ledger.total_bytes += bytes;
        self.is_saved = false;
    }

    pub fn record_offer(&mut self, now: Instant, wire_bytes: usize) {
        let margin_s = self.window_s * wire_bytes as f64 / (UNCONFIRMED_BUDGET_SHARE * self.budget_bytes);
        self.margin.spend_seconds(now, margin_s);
        let spent_share = (self.margin.get_deficit_s(now) / (UNCONFIRMED_DIAL_SHARE * self.window_s)).min(1.0);
        self.next_dial_at = now.add_seconds(margin_s * spent_share.powi(2).min(MAX_REDIAL_INTERVAL_SHARE));
        self.record_charge(now, wire_bytes);
    }

    /// Also for bytes that this node has not offered. Those leave it the margin for the handshake after a start.
    pub fn record_charge(&mut self, now: Instant, wire_bytes: usize) {
        self.advance_clock(now);
        if self.prepaid_bytes < wire_bytes as u64 {
            let bytes = self.count_max_prepaid_bytes().max(wire_bytes as u64 - self.prepaid_bytes);
            self.add_bytes(bytes);
            self.prepaid_bytes += bytes;
        }
        self.prepaid_bytes -= wire_bytes as u64;
        // Acknowledgements do not wait for this bucket, so they could otherwise run up a deficit of days.
        let deficit_s = self.pacing.get_deficit_s(now) + 8.0 * wire_bytes as f64 / self.paced_bps;
        self.pacing = TokenBucket::with_deficit(now, deficit_s.min(self.window_s / ALLOWANCE_SLOT_COUNT));
        // Neither do urgent messages wait for this debt.
        let max_debt_bytes = UPKEEP_BURST_SHARE * self.budget_bytes + self.max_frame_bytes;
        self.upkeep_debt_bytes = (self.upkeep_debt_bytes + wire_bytes as f64).min(max_debt_bytes);
        self.update_times(now);
    }

    /// Call it before [`Self::record_offer`] if the frame has expedited records.
    pub fn record_expedited_offer(&mut self, now: Instant, wire_bytes: usize) {
        if now < self.times.session_start_at {
            self.expedited
                .spend_seconds(now, self.window_s * wire_bytes as f64 / (EXPEDITED_BUDGET_SHARE * self.budget_bytes));
        }
    }

    fn count_max_prepaid_bytes(&self) -> u64 {
        (PREPAID_BUDGET_SHARE * self.budget_bytes) as u64
    }

    /// Returns an upper bound of the bytes that were recorded after the announcement of `announced`.
    fn count_unannounced_bytes(&self, announced: Spending) -> u64 {
        let bound_bytes = u64::from(announced.total_units.saturating_sub(1)) * SPENDING_UNIT_BYTES;
        let announced_bytes = bound_bytes.saturating_sub(self.lead_bytes as u64);
        self.ledger.total_bytes.saturating_sub(announced_bytes).max(self.prepaid_bytes)
    }

    /// Adopts what a neighbour had stored before this run, `age_s` ago or earlier.
    pub fn recover_spending(&mut self, now: Instant, recorded: Spending, age_s: f64) {
        self.advance_clock(now);
        if recorded.total_units > self.initial_bound {
            let [total_bytes, window_bytes] =
                [recorded.total_units, recorded.window_units].map(|units| u64::from(units) * SPENDING_UNIT_BYTES);
            let missing_bytes = total_bytes.saturating_sub(self.initial_total_bytes).min(window_bytes);
            if self.confirmed_at == Instant::NEVER && !self.has_recovered {
                // The neighbour's bound includes what a restored ledger has of the present window.
                let earlier_bytes = self
                    .ledger
                    .count_window_bytes()
                    .saturating_sub(self.count_unannounced_bytes(self.ledger.announced));
                self.ledger.remove_oldest_bytes((earlier_bytes + missing_bytes).saturating_sub(window_bytes));
            }
            // Only the lead can have been spent since the announcement.
            let aged_bytes = missing_bytes.saturating_sub(self.lead_bytes as u64 + self.count_max_prepaid_bytes());
            self.ledger.insert_slot(Slot { end_s: self.ledger.clock_s - RATE_MARGIN * age_s, bytes: aged_bytes });
            self.add_bytes(missing_bytes - aged_bytes);
            (self.initial_total_bytes, self.initial_bound, self.has_recovered) =
                (total_bytes, recorded.total_units, true);
            self.ledger.total_bytes = self.ledger.total_bytes.max(total_bytes);
        } else if let Some(announced_s) = self.find_announcement_time_s(recorded) {
            // The neighbour's clock has kept running while this node was stopped.
            let stopped_s = (announced_s + RATE_MARGIN * age_s - self.ledger.clock_s).max(0.0);
            self.ledger.add_stopped_time(stopped_s, self.count_unannounced_bytes(recorded));
        }
        self.update_times(now);
    }

    fn find_announcement_time_s(&self, spending: Spending) -> Option<f64> {
        let earlier = self.stop_record.earlier_announcements.iter().copied();
        let mut announcements = earlier.chain([(self.ledger.announced, self.ledger.announced_s)]);
        announcements.find(|&(other, _)| other == spending).map(|(_, time_s)| time_s)
    }

    /// Records that a neighbour has said what it knows. If it `is_last`, no other neighbour is waited for.
    pub fn confirm_ledger(&mut self, now: Instant, is_last: bool) {
        self.confirmed_at = self.confirmed_at.min(now.add_seconds(if is_last { 0.0 } else { CONFIRMATION_TIMEOUT_S }));
        self.update_times(now);
    }

    /// Derives the announcement, the rate and the times from the ledger.
    pub fn update_times(&mut self, now: Instant) {
        self.advance_clock(now);
        let (window_bytes, lead_bytes) = (self.get_window_bytes(), self.lead_bytes);
        let count_units = |bytes: f64| (bytes / SPENDING_UNIT_BYTES as f64).ceil() as u32;
        let total_bytes = self.ledger.total_bytes as f64;
        // An announcement before the first answer could hide a neighbour's record from the next run.
        if self.confirmed_at != Instant::NEVER
            && count_units(total_bytes + lead_bytes / 2.0) > self.ledger.announced.total_units
        {
            let window_units = count_units(window_bytes + self.prepaid_bytes as f64 + lead_bytes);
            let earlier = &mut self.stop_record.earlier_announcements;
            earlier.push_back((self.ledger.announced, self.ledger.announced_s));
            earlier.drain(..earlier.len().saturating_sub(MAX_EARLIER_ANNOUNCEMENTS));
            self.ledger.announced = Spending { total_units: count_units(total_bytes + lead_bytes), window_units };
            (self.ledger.announced_s, self.is_saved) = (self.ledger.clock_s, false);
        }
        let is_paced = window_bytes >= UNPACED_BUDGET_SHARE * self.budget_bytes
            || window_bytes + 2.0 * self.max_frame_bytes >= self.last_start_share * self.budget_bytes;
        let get_lasting_bps =
            |share| if is_paced { self.compute_lasting_bps(window_bytes, share) } else { f64::INFINITY };
        let normal_share = NORMAL_BUDGET_SHARE.min(self.last_start_share);
        (self.paced_bps, self.upkeep_bps) = (get_lasting_bps(normal_share), get_lasting_bps(UPKEEP_BUDGET_SHARE));
        self.upkeep_debt_bytes = if is_paced { self.upkeep_debt_bytes } else { 0.0 };
        if self.times.normal_at <= now {
            self.normal_allowed_s = self.ledger.clock_s;
        }
        let excess_bits = 8.0 * (self.upkeep_debt_bytes - UPKEEP_BURST_SHARE * self.budget_bytes);
        let find_time =
            |share: f64| self.find_free_time(now, window_bytes + self.max_frame_bytes - share * self.budget_bytes);
        // Whatever the ledger lacked at the start has left the window by then.
        let complete_at = self.confirmed_at.min(self.started_at.add_seconds(self.window_s));
        let get_margin_time = |share: f64| self.margin.get_refill_time(share * self.window_s).min(complete_at);
        let spent_at = find_time(FRAME_BUDGET_SHARE - STOP_CREDIT_BUDGET_SHARE);
        let upkeep_at =
            if excess_bits > 0.0 { now.add_seconds(excess_bits / self.upkeep_bps) } else { Instant::default() };
        let normal_at = find_time(normal_share).max(self.pacing.get_refill_time(0.0));
        // `UPKEEP_BUDGET_SHARE` exceeds `NORMAL_BUDGET_SHARE`, so the records that a backlog causes can block it indefinitely.
        let is_starved = self.ledger.clock_s - self.normal_allowed_s > self.window_s;
        let session_start_at = upkeep_at.min(find_time(UPKEEP_BUDGET_SHARE));
        self.times = AllowanceTimes {
            frame_at: if self.asks_for_credit() { find_time(FRAME_BUDGET_SHARE) } else { spent_at }
                .max(get_margin_time(1.0)),
            upkeep_at,
            dial_at: get_margin_time(UNCONFIRMED_DIAL_SHARE),
            redial_at: self.next_dial_at.min(complete_at).max(spent_at),
            session_start_at,
            expedited_at: session_start_at.min(self.expedited.get_refill_time(self.window_s)),
            urgent_at: find_time(self.urgent_share),
            normal_at,
            piggyback_at: if is_starved { normal_at.min(upkeep_at) } else { normal_at },
        };
    }

    fn get_remaining_s(&self, slot: &Slot) -> f64 {
        slot.end_s + self.window_s - self.ledger.clock_s
    }

    /// Returns when slots with `excess_bytes` have expired.
    fn find_free_time(&self, now: Instant, mut excess_bytes: f64) -> Instant {
        let expiring = self.ledger.slots.iter().take_while(|slot| {
            excess_bytes -= slot.bytes as f64;
            excess_bytes + slot.bytes as f64 > 0.0
        });
        expiring.last().map_or(Instant::default(), |slot| now.add_seconds(self.get_remaining_s(slot)))
    }

    /// Returns the highest steady rate at which the spending never exceeds `share` of the budget.
    fn compute_lasting_bps(&self, window_bytes: f64, share: f64) -> f64 {
        let mut free_bytes = share * self.budget_bytes - window_bytes;
        let rates = self.ledger.slots.iter().map(|slot| {
            let bps = 8.0 * free_bytes / self.get_remaining_s(slot);
            free_bytes += slot.bytes as f64;
            bps
        });
        rates.fold(f64::INFINITY, f64::min).max(MIN_PACED_SHARE * self.get_mean_bps())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn normal_messages_are_piggybacked_after_one_window_of_starvation() {
        let budget = Budget { bytes: 25_000, window: std::time::Duration::from_secs(7200) };
        let mut now = Instant::default();
        let mut allowance = Allowance::new(now, budget, 96, 512).unwrap();
        allowance.confirm_ledger(now, true);
        let mut offer_upkeep_until = |end_s: f64| {
            while now < Instant::default().add_seconds(end_s) {
                allowance.record_offer(now, 40);
                now = now.add_seconds(1.0).max(allowance.times.upkeep_at).max(allowance.times.frame_at);
            }
            (now, allowance.get_times())
        };
        let (now, times) = offer_upkeep_until(3600.0);
        assert!(now < times.normal_at && times.piggyback_at == times.normal_at);
        let (now, times) = offer_upkeep_until(100_000.0);
        assert!(now < times.normal_at && times.piggyback_at <= now);
    }

    const DAY_BUDGET: Budget = Budget { bytes: 100_000, window: std::time::Duration::from_secs(86_400) };

    /// Returns an allowance that has started with `ledger` and spent `byte_count` bytes.
    fn spend_bytes(ledger: &Ledger, is_confirmed: bool, byte_count: usize) -> Allowance {
        let mut allowance = Allowance::new(Instant::default(), DAY_BUDGET, 76, 268).unwrap();
        allowance.load_ledger(Instant::default(), ledger.clone(), None, StopRecord::default());
        if is_confirmed {
            allowance.confirm_ledger(Instant::default(), true);
        }
        (0..byte_count / 100).for_each(|_| allowance.record_offer(Instant::default(), 100));
        allowance
    }

    #[test]
    fn credit_for_stopped_time_does_not_expire_later_spending() {
        let before_stop = spend_bytes(&Ledger::default(), true, 30_000);
        let mut allowance = spend_bytes(&spend_bytes(&before_stop.ledger, false, 20_000).ledger, false, 0);
        allowance.recover_spending(Instant::default(), before_stop.get_announcement(), 100_000.0);
        assert!((20_000.0..23_000.0).contains(&allowance.get_window_bytes()), "{}", allowance.get_window_bytes());
    }

    #[test]
    fn stopped_time_is_credited_if_neighbor_has_missed_last_announcements() {
        let mut before_stop = spend_bytes(&Ledger::default(), true, 30_000);
        let recorded = before_stop.get_announcement();
        (0..30).for_each(|_| before_stop.record_offer(Instant::default(), 100));
        assert_ne!(before_stop.get_announcement(), recorded);
        let mut allowance = Allowance::new(Instant::default(), DAY_BUDGET, 76, 268).unwrap();
        allowance.load_ledger(Instant::default(), before_stop.ledger, None, before_stop.stop_record);
        allowance.recover_spending(Instant::default(), recorded, 100_000.0);
        assert!((3000.0..6000.0).contains(&allowance.get_window_bytes()), "{}", allowance.get_window_bytes());
    }

    #[test]
    fn restored_ledger_counts_only_spending_of_present_window() {
        let backup = spend_bytes(&Ledger::default(), true, 40_000).ledger;
        let newest = spend_bytes(&Ledger { clock_s: 200_000.0, ..backup.clone() }, true, 50_000).get_announcement();
        for (age_s, expected_bytes) in [(60.0, 50_000.0..56_000.0), (100_000.0, 0.0..6000.0)] {
            let mut allowance = spend_bytes(&backup, false, 0);
            allowance.recover_spending(Instant::default(), newest, age_s);
            assert!(expected_bytes.contains(&allowance.get_window_bytes()), "{}", allowance.get_window_bytes());
        }
    }

    #[test]
    fn stale_record_of_one_neighbor_does_not_hide_current_record_of_another() {
        let old = spend_bytes(&Ledger::default(), true, 60_000);
        let newest = spend_bytes(&Ledger { clock_s: 200_000.0, ..old.ledger.clone() }, true, 50_000).get_announcement();
        let mut allowance = spend_bytes(&Ledger::default(), false, 0);
        allowance.recover_spending(Instant::default(), old.get_announcement(), 200_000.0);
        allowance.recover_spending(Instant::default(), newest, 60.0);
        assert!((50_000.0..56_000.0).contains(&allowance.get_window_bytes()), "{}", allowance.get_window_bytes());
    }

    #[test]
    fn frames_of_one_announcement_do_not_cause_the_next() {
        let (now, budget) =
            (Instant::default(), Budget { bytes: 25_000, window: std::time::Duration::from_secs(7200) });
        let mut allowance = Allowance::new(now, budget, 96, 96).unwrap();
        allowance.confirm_ledger(now, true);
        let announcement = allowance.get_announcement();
        (0..10).for_each(|_| allowance.record_offer(now, 64));
        assert_eq!(allowance.get_announcement(), announcement);
    }
}
