//! `thicket status`: prints the state of a local server.

use super::operator_client::{ConfigArgument, OperatorClient};
use crate::output::print_line;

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
            print_line!("{}", serde_json::to_string_pretty(&report)?)?;
        } else {
            print_line!("{report}\nOperator's page: {}", client.url)?;
        }
        Ok(())
    }
}
