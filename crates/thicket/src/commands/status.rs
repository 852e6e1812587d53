//! `thicket status`: prints the state of a local server.

use std::io::{Write, stdout};

use super::operator_client::{ConfigArgument, OperatorClient};

#[derive(clap::Args)]
pub struct Command {
    #[command(flatten)]
    config: ConfigArgument,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        let (client, report) = OperatorClient::connect(&self.config.load_config()?)?;
        if self.json {
            writeln!(stdout(), "{}", serde_json::to_string_pretty(&report)?)?;
        } else {
            writeln!(stdout(), "{report}\nOperator's page: {}", client.url)?;
        }
        Ok(())
    }
}
