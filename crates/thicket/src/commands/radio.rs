//! `thicket radio`: keeps a running server off the air while its frequencies are needed for voice.

use anyhow::{Result, ensure};
use thicket_server::driver::MAX_RADIO_PAUSE;

use super::operator_client::{ConfigArgument, OperatorClient};
use crate::output::print_line;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Transmit nothing on nets, KISS links and half-duplex links. Messages wait, and the pause ends by itself
    Pause {
        #[command(flatten)]
        config: ConfigArgument,
        #[arg(long, default_value_t = 15, value_parser = clap::value_parser!(u64).range(1..=MAX_RADIO_PAUSE.as_secs() / 60))]
        minutes: u64,
    },
    /// End the pause now
    Resume(ConfigArgument),
}

impl Command {
    pub fn run(self) -> Result<()> {
        let (config, minutes) = match self {
            Self::Pause { config, minutes } => (config, minutes),
            Self::Resume(config) => (config, 0),
        };
        let (client, report) = OperatorClient::connect(&config.load_config()?)?;
        ensure!(report.radio.has_radio, "server {:?} has no net, KISS link or half-duplex link", report.name);
        client.pause_radio(60 * minutes)?;
        match minutes {
            0 => print_line!("The radio is not paused."),
            _ => print_line!("The radio is paused for {minutes} minutes. A frame that is on the air ends first."),
        }
    }
}
