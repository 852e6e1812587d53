//! The view of all camps: when each was last heard of, and how far behind it is.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use thicket_core::{ServerAnswer, ServerId, ServerObservation};
use thicket_store::client::heard_servers::{list_heard_times, set_heard_time};
use utoipa::ToSchema;

use crate::ServerContext;
use crate::service::Result;

/// In descending order of urgency.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum CampState {
    /// There is no path to it now.
    Unreachable,
    /// It has not answered for half an hour, and no answer is expected.
    NoAnswer,
    /// Its messages arrive late, or it is catching up.
    Behind,
    /// The survey is in progress.
    Waiting,
    UpToDate,
}

/// Times are of this server's clock. The last three fields are as of `answered_at_ms`, and null without it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Camp {
    pub server: String,
    pub state: CampState,
    /// The last answer, message or frame from it that this server knows of.
    pub last_heard_at_ms: Option<u64>,
    /// Null unless it has answered a survey within half an hour.
    pub answered_at_ms: Option<u64>,
    /// How late new messages arrive there, in whole minutes; 0 below 90 s.
    pub behind_s: Option<u32>,
    /// An upper bound of the messages that it is known to lack.
    pub missing_count: Option<u64>,
    pub catching_up: Option<bool>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct CampList {
    /// Every camp that is not retired, this one too, ordered by state and name.
    pub camps: Vec<Camp>,
    /// Whether more answers are expected.
    pub in_progress: bool,
}

/// Converts the ages that the node reports to times of the wall clock.
struct TimeConverter<'a> {
    context: &'a ServerContext,
    now_ms: u64,
    stored_times: BTreeMap<ServerId, u64>,
}

impl<'a> TimeConverter<'a> {
    async fn load(context: &'a ServerContext) -> Result<Self> {
        let readers = context.readers.clone();
        let stored_times = tokio::task::spawn_blocking(move || readers.read(list_heard_times)).await??;
        Ok(Self { context, now_ms: context.node.get_clock().get_unix_time_ms(), stored_times })
    }

    fn convert_age(&self, age_s: f64) -> u64 {
        self.context.node.get_clock().convert_age_to_unix_ms(age_s)
    }

    fn get_heard_time(&self, server: ServerId, observation: &ServerObservation) -> Option<u64> {
        // A stored time in the future was written before the clock stepped back.
        let stored_ms = self.stored_times.get(&server).copied().filter(|&time_ms| time_ms <= self.now_ms);
        stored_ms.max(observation.last_heard_s.map(|age_s| self.convert_age(age_s)))
    }
}

/// Returns what is known now, and starts a survey unless there was one within ten minutes.
pub(crate) async fn list_camps(context: &ServerContext) -> Result<CampList> {
    let request = context.node.call(|node, now| {
        node.start_survey(now);
        (node.get_survey(now), node.get_status(now))
    });
    let ((survey, status), times) = (request.await?, TimeConverter::load(context).await?);
    let roster = context.node.get_roster();
    let describe_camp = |(index, name): (usize, &String)| {
        let (server, observation) = (ServerId(index as u16), survey.servers.get(index).copied().unwrap_or_default());
        let is_cut_off =
            server != context.server_id && (!status.is_connected || status.unreachable_servers.contains(&server));
        let state = match observation.answer {
            _ if is_cut_off => CampState::Unreachable,
            Some(ServerAnswer { delay_s: 0, is_catching_up: false, .. }) => CampState::UpToDate,
            Some(_) => CampState::Behind,
            None if survey.is_in_progress => CampState::Waiting,
            None => CampState::NoAnswer,
        };
        Camp {
            server: name.clone(),
            state,
            last_heard_at_ms: times.get_heard_time(server, &observation),
            answered_at_ms: observation.answer.map(|answer| times.convert_age(answer.age_s)),
            behind_s: observation.answer.map(|answer| answer.delay_s),
            missing_count: observation.answer.map(|answer| answer.missing_count),
            catching_up: observation.answer.map(|answer| answer.is_catching_up),
        }
    };
    let servers = roster.servers.iter().enumerate().filter(|(_, server)| !server.retired);
    let mut camps = Vec::from_iter(servers.map(|(index, server)| (index, &server.name)).map(describe_camp));
    camps.sort_by(|first, second| (first.state, &first.server).cmp(&(second.state, &second.server)));
    Ok(CampList { camps, in_progress: survey.is_in_progress })
}

/// Stores the times that have changed by more than a second, which exceeds the error of their conversion.
pub(crate) async fn save_heard_times(context: &ServerContext) -> Result<()> {
    let survey = context.node.inspect(|node, now| node.get_survey(now)).await?;
    let (times, mut changes) = (TimeConverter::load(context).await?, Vec::new());
    for (server, observation) in
        (0..=u16::MAX).map(ServerId).zip(&survey.servers).filter(|(server, _)| *server != context.server_id)
    {
        let is_changed =
            |&time_ms: &u64| times.stored_times.get(&server).is_none_or(|stored_ms| stored_ms.abs_diff(time_ms) > 1000);
        changes.extend(times.get_heard_time(server, observation).filter(is_changed).map(|time_ms| (server, time_ms)));
    }
    if changes.is_empty() {
        return Ok(());
    }
    let write = context.node.call(move |node, _| {
        node.get_storage_mut().write(|connection| {
            changes.into_iter().try_for_each(|(server, time_ms)| set_heard_time(connection, server, time_ms))
        })
    });
    Ok(write.await??)
}
