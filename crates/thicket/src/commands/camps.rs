//! `thicket camps`: prints when each camp was last heard of and how far behind it is.

use std::time::Duration;

use thicket_server::camps::{Camp, CampState};

use super::operator_client::{ConfigArgument, OperatorClient};
use crate::output::{format_time, print_line};

const POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Command {
    #[command(flatten)]
    config: ConfigArgument,
    /// Print what is known now, without waiting for the camps' answers
    #[arg(long)]
    no_wait: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

fn describe_state(camp: &Camp) -> String {
    match camp.state {
        CampState::Unreachable => "unreachable".to_owned(),
        CampState::NoAnswer => "no answer".to_owned(),
        CampState::Waiting => "waiting for its answer".to_owned(),
        CampState::UpToDate => "up to date".to_owned(),
        CampState::Behind => {
            let parts = [
                camp.behind_s.filter(|&seconds| seconds > 0).map(|seconds| format!("{} min behind", seconds / 60)),
                (camp.catching_up == Some(true)).then(|| "catching up".to_owned()),
                camp.missing_count.filter(|&count| count > 0).map(|count| format!("up to {count} messages missing")),
            ];
            Vec::from_iter(parts.into_iter().flatten()).join(", ")
        }
    }
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        let (client, _) = OperatorClient::connect(&self.config.load_config()?)?;
        let mut list = client.fetch_camps()?;
        if list.in_progress && !self.no_wait {
            eprintln!("asking {} camps, which can take minutes on slow links", list.camps.len() - 1);
            while list.in_progress {
                std::thread::sleep(POLL_INTERVAL);
                list = client.fetch_camps()?;
            }
        }
        if self.json {
            return print_line!("{}", serde_json::to_string_pretty(&list)?);
        }
        let width = list.camps.iter().map(|camp| camp.server.chars().count()).fold("camp".len(), usize::max);
        print_line!("{:width$}  {:16}  {:16}  state", "camp", "last heard of", "answered")?;
        list.camps.iter().try_for_each(|camp| {
            let [heard, answered] = [camp.last_heard_at_ms, camp.answered_at_ms]
                .map(|time_ms| time_ms.map_or_else(|| "-".to_owned(), |time_ms| format_time(time_ms as i64)));
            print_line!("{:width$}  {heard:16}  {answered:16}  {}", camp.server, describe_state(camp))
        })
    }
}
