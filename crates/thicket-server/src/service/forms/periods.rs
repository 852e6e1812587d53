//! The totals, the missing camps and the answers of a form with periods.

use std::ops::RangeInclusive;
use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt, stream};
use thicket_forms::{Form, Key, PeriodSummary, Schedule, select_current};
use thicket_store::client::forms::find_answered_range;
use thicket_store::rusqlite::{self, Connection};

use super::views::build_totals_view;
use super::{FormAccess, Forms, MissingCampView, PeriodView, SeriesView, list_prefixes, read_reminders};
use crate::service::entries::convert_minute_to_ms;
use crate::service::{Error, Result};

/// The periods that one request reads at a time. It leaves reading threads to other clients.
pub(super) const CONCURRENT_PERIOD_COUNT: usize = 3;

/// A camp can answer for this long before the form was created.
const MAX_BACKDATING_MINUTES: u32 = 31 * 24 * 60;

impl Forms {
    /// `text` is a local date or time, or `current`.
    pub(super) fn parse_period(&self, schedule: Schedule, text: &str) -> Result<u32> {
        match text {
            "current" => Ok(schedule.get_period(self.get_minute())),
            _ => schedule.parse_period(text).map_err(|error| Error::Invalid(error.message)),
        }
    }

    /// The limits catch a mistyped year and a server's wrong clock. A user's clock may be a little ahead of the server's.
    fn get_answerable_periods(&self, form: &Form, schedule: Schedule) -> RangeInclusive<u32> {
        let first = schedule.get_period(form.created_minute.saturating_sub(MAX_BACKDATING_MINUTES));
        first..=(schedule.get_period(self.get_minute()) + 1).min(Key::MAX_PERIOD)
    }

    pub(super) fn parse_answerable_period(&self, access: &FormAccess, text: &str) -> Result<u32> {
        let schedule = access.get_schedule()?;
        let (period, answerable) =
            (self.parse_period(schedule, text)?, self.get_answerable_periods(&access.form, schedule));
        let [period_text, first, last] =
            [period, *answerable.start(), *answerable.end()].map(|period| schedule.format_period(period));
        let message = if answerable.is_empty() {
            let created = schedule.format_period(schedule.get_period(access.form.created_minute));
            format!(
                "the form was posted in period {created}, which is in the future; correct the clock of this server, or \
                 correct that of the form's author and post the form again"
            )
        } else {
            format!(
                "period is {period_text}, but by the form's age and this server's clock it must be {first} to {last}"
            )
        };
        if answerable.contains(&period) {
            Ok(period)
        } else {
            Err(Error::Invalid(message).with_reason("invalid_period"))
        }
    }

    /// Returns the periods from the first one with a stored answer until now, or until the form's closing.
    pub(super) async fn find_period_range(&self, form: &Arc<Form>, schedule: Schedule) -> Result<RangeInclusive<u32>> {
        let mut periods = self.list_answered_limits(form, self.get_answerable_periods(form, schedule)).await?;
        periods.push(schedule.get_period(form.closed_minute.unwrap_or(self.get_minute())));
        periods.sort_unstable();
        Ok(periods[0]..=periods[periods.len() - 1])
    }

    /// Returns for each version the first and the last of `periods` that has a stored answer.
    pub(super) async fn list_answered_limits(
        &self,
        form: &Arc<Form>,
        periods: RangeInclusive<u32>,
    ) -> Result<Vec<u32>> {
        if periods.is_empty() {
            return Ok(Vec::new());
        }
        let form = form.clone();
        let query = move |connection: &Connection| {
            let ranges = list_prefixes(&form, periods).map(|prefixes| find_answered_range(connection, prefixes));
            ranges.collect::<rusqlite::Result<Vec<_>>>()
        };
        let prefixes = self.database.read(query).await?.into_iter().flatten().flatten();
        Ok(prefixes.filter_map(|prefix| Key::decode(&prefix)).map(|key| key.period).collect())
    }

    pub(super) async fn load_summary(self: &Arc<Self>, form: &Arc<Form>, period: u32) -> Result<Arc<PeriodSummary>> {
        self.compute_cached(&self.summaries, form, period..=period, |form, answers, compare| {
            PeriodSummary::new(form, &select_current(answers, compare))
        })
        .await
    }

    /// Returns the totals of the last `limit` periods up to `until`.
    pub async fn describe_series(
        self: &Arc<Self>,
        access: &FormAccess,
        until: Option<&str>,
        limit: u32,
    ) -> Result<SeriesView> {
        let (form, schedule) = (&access.form, access.get_schedule()?);
        access.check_collector()?;
        let (catching_up, range) = (self.fetch_connectivity().await?.0, self.find_period_range(form, schedule).await?);
        let last = until.map_or(Ok(*range.end()), |text| self.parse_period(schedule, text))?;
        let (first, expected) =
            ((last + 1).saturating_sub(limit).max(*range.start()), &self.list_expected_servers(form));
        let build_view = |period| async move {
            let summary = self.load_summary(form, period).await?;
            let missing_count = summary.list_missing_servers(expected).len();
            Result::<_>::Ok(build_totals_view(form, schedule.format_period(period), &summary, missing_count))
        };
        let periods =
            stream::iter(first..=last).map(build_view).buffered(CONCURRENT_PERIOD_COUNT).try_collect().await?;
        self.authenticator.confirm_access(&access.session, form.room).await?;
        let previous = (first > *range.start()).then(|| schedule.format_period(first - 1));
        Ok(SeriesView { periods, previous, catching_up })
    }

    /// The totals, the missing camps and the answers are from one snapshot.
    pub async fn describe_period(&self, access: &FormAccess, period: &str) -> Result<PeriodView> {
        let (form, schedule) = (&access.form, access.get_schedule()?);
        let (period, (catching_up, unreachable)) =
            (self.parse_period(schedule, period)?, self.fetch_connectivity().await?);
        let current = self.load_current_answers(form, period..=period, access.get_readable_origin()).await?;
        let (own_form, texts) = (form.clone(), self.load_texts(current.iter()).await?);
        let reminders =
            self.database.read(move |connection| read_reminders(connection, &own_form, period..=period)).await?;
        let formatter = self.create_formatter(form, current.iter(), &texts).await?;
        let mut answers = Vec::from_iter(current.iter().map(|received| formatter.format_answer(received)));
        answers.sort_by(|first, second| first.camp.cmp(&second.camp));

        let (summary, roster) = (PeriodSummary::new(form, &current), self.context.node.get_roster());
        let missing_servers = summary.list_missing_servers(&self.list_expected_servers(form));
        let mut names = Vec::from_iter(missing_servers.into_iter().map(|server| roster.get_server_name(server)));
        names.sort_unstable();
        let summary = build_totals_view(form, schedule.format_period(period), &summary, names.len());
        let missing = names.into_iter().map(|camp| MissingCampView { reachable: !unreachable.contains(&camp), camp });
        self.authenticator.confirm_access(&access.session, form.room).await?;
        let answerable = self.get_answerable_periods(form, schedule);
        Ok(PeriodView {
            period: summary.period.clone(),
            previous: (period > *answerable.start()).then(|| schedule.format_period(period - 1)),
            next: (period < *answerable.end()).then(|| schedule.format_period(period + 1)),
            answers,
            summary: access.is_collector.then_some(summary),
            missing: access.is_collector.then(|| missing.collect()),
            reminded_at_ms: reminders.iter().map(|(_, message)| convert_minute_to_ms(message.sent_minute)).max(),
            catching_up,
        })
    }
}
