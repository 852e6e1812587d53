//! One module for each subcommand.

mod emulate;
mod link;
mod run_arguments;
mod scenario;
mod serve;
mod sim;
mod sim_fuzz;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Generate a scenario, compute its physical limits, or check a run of it
    #[command(subcommand)]
    Scenario(scenario::Command),
    /// Run the protocol in virtual time
    #[command(subcommand)]
    Sim(sim::Command),
    /// Run the link emulator between any UDP programs
    Emulate(emulate::Command),
    /// List, cut, heal or change the links of a running demo or emulator
    Link(link::Command),
    /// Run one server
    Serve(serve::Command),
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Scenario(command) => command.run(),
            Self::Sim(command) => command.run(),
            Self::Emulate(command) => command.run(),
            Self::Link(command) => command.run(),
            Self::Serve(command) => command.run(),
        }
    }
}
