//! One module for each subcommand.

mod scenario;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Generate a scenario, compute its physical limits, or check a run of it
    #[command(subcommand)]
    Scenario(scenario::Command),
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Scenario(command) => command.run(),
        }
    }
}
