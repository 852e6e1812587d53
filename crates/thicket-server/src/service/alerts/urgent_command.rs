//! Runs `client.on_urgent` for the urgent messages that arrive.

use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use serde_json::json;
use thicket_store::client::alerts;
use thicket_store::rusqlite::Connection;
use thicket_store::timeline::get_last_position;
use tokio::io::AsyncWriteExt;
use tokio::process::Command;

use super::Alerts;
use super::messages::read_alerted_message;
use crate::service::{History, Result, ViewCache};

const READER: &str = "on_urgent";
const INTERVAL: Duration = Duration::from_millis(20);
/// The most messages of one run.
const BATCH_COUNT: usize = 100;
/// A run that takes longer is killed, so that it cannot hold back later ones for ever.
const TIMEOUT: Duration = Duration::from_secs(60);

/// No shell is involved, and no part of a message is in the arguments or the environment.
async fn run_command(arguments: &[String], input: &str, timeout: Duration) -> anyhow::Result<()> {
    let mut command = Command::new(&arguments[0]);
    command.args(&arguments[1..]).stdin(Stdio::piped()).stdout(Stdio::null()).kill_on_drop(true);
    let mut child = command.spawn().context("cannot start it")?;
    let mut stdin = child.stdin.take().expect("the input is piped");
    // A command need not read its input.
    let write_input = async move { stdin.write_all(input.as_bytes()).await.ok() };
    let (_, status) = tokio::time::timeout(timeout, async { tokio::join!(write_input, child.wait()) })
        .await
        .with_context(|| format!("it was killed after {} s", timeout.as_secs_f64()))?;
    let status = status?;
    ensure!(status.success(), "it ended with {status}");
    Ok(())
}

impl Alerts {
    pub(super) async fn run_urgent_command(self: &Arc<Self>) {
        if !self.context.config.client.on_urgent.is_empty() {
            self.follow_timeline(INTERVAL, |position| self.report_arrivals(position)).await;
        } else if let Ok(Some(_)) = self.database.read(|connection| alerts::find_cursor(connection, READER)).await {
            // A command that is configured again later must not run for the messages in between.
            self.database.write(|connection| alerts::delete_cursor(connection, READER)).await.ok();
        }
    }

    /// The cursor is stored after the runs, so a crash repeats a run and omits none.
    async fn report_arrivals(self: &Arc<Self>, position: Option<u64>) -> Result<u64> {
        let query = self.database.read(move |connection| {
            let (end, stored) = (get_last_position(connection)?, alerts::find_cursor(connection, READER)?);
            Ok((alerts::list_arrivals(connection, position.or(stored).unwrap_or(end), end, true)?, end, stored))
        });
        let (arrivals, end, stored) = query.await?;
        for batch in arrivals.chunks(BATCH_COUNT) {
            let input = self.format_input(batch.to_vec()).await?;
            let arguments = &self.context.config.client.on_urgent;
            if !input.is_empty()
                && let Err(error) = run_command(arguments, &input, TIMEOUT).await
            {
                tracing::warn!(command = ?arguments, error = format!("{error:#}"), "client.on_urgent has failed");
            }
        }
        if stored.is_none() || !arrivals.is_empty() {
            // A full disk must not repeat the runs. The next write stores the cursor.
            self.database.write(move |connection| alerts::put_cursor(connection, READER, end)).await.ok();
        }
        Ok(end)
    }

    /// Returns a line of JSON for each of `arrivals` that is in a room of this camp and not withdrawn.
    /// That of a private room's message says nothing else.
    async fn format_input(&self, arrivals: Vec<alerts::Arrival>) -> Result<String> {
        let query = move |history: &History, connection: &Connection, cache: &mut ViewCache| {
            history.rooms.wait_for_table();
            let (table, mut input) = (history.rooms.get_table().0, String::new());
            for arrival in &arrivals {
                let room = table.get_room(arrival.room);
                // A founding camp keeps getting the traffic of a seeded room that it has left.
                if room.is_some_and(|room| !room.is_received(table.get_server())) {
                    continue;
                }
                let Some(message) = read_alerted_message(history, connection, cache, arrival.room, arrival.id)? else {
                    continue;
                };
                let is_private = room.is_none_or(|room| room.is_private());
                let line =
                    if is_private { json!({"private": true}) } else { json!({"private": false, "message": message}) };
                input += &format!("{line}\n");
            }
            Ok(input)
        };
        self.history.read_views(query).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn reports_a_command_that_is_absent_fails_or_hangs() {
        let input = "x".repeat(1 << 20);
        for (arguments, timeout, expected) in [
            (&["true"][..], TIMEOUT, None),
            (&["false"], TIMEOUT, Some("it ended with exit status: 1")),
            (&["/absent/siren"], TIMEOUT, Some("cannot start it")),
            (&["sleep", "600"], Duration::from_millis(50), Some("it was killed after 0.05 s")),
        ] {
            let arguments = Vec::from_iter(arguments.iter().map(|argument| argument.to_string()));
            let error = run_command(&arguments, &input, timeout).await.err().map(|error| error.to_string());
            assert_eq!(error.as_deref(), expected, "{arguments:?}");
        }
    }
}
