//! One module for each subcommand.

mod alert;
mod api_client;
mod backup;
mod bundle;
mod camps;
mod cluster;
mod codec;
mod config;
mod demo;
mod emulate;
mod file;
mod form;
mod form_lines;
mod key;
mod link;
mod message_lines;
mod operator_client;
mod plan;
mod provision;
mod radio;
mod room;
mod roster;
mod run_arguments;
mod scenario;
mod search;
mod send;
mod serve;
mod sim;
mod sim_fuzz;
mod status;
mod tail;
mod user;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a small federation on this machine, over emulated radio links
    Demo(demo::Command),
    /// Run the camps of a federation file on this machine, over emulated links and nets
    Rehearse(demo::RehearseCommand),
    /// Generate a scenario, compute its physical limits, or check a run of it
    #[command(subcommand)]
    Scenario(scenario::Command),
    /// Run the protocol in virtual time
    #[command(subcommand)]
    Sim(sim::Command),
    /// Run a scenario as real processes behind the link emulator
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Run the link emulator between any UDP programs
    Emulate(emulate::Command),
    /// Add a server's link to a hub or name its modem; list, cut, heal or change the links of a demo, rehearsal or emulator
    Link(link::Command),
    /// Run one server
    Serve(serve::Command),
    /// Show a running server's links, trees, backlog and catch-up progress
    Status(status::Command),
    /// Pause a running server's radios for voice traffic
    #[command(subcommand)]
    Radio(radio::Command),
    /// Show when each camp was last heard of and how far behind it is
    Camps(camps::Command),
    /// Post a message
    Send(send::Command),
    /// Print messages as they arrive
    Tail(tail::Command),
    /// Search the messages of a user's rooms
    Search(search::SearchCommand),
    /// Print the messages of a room or a period as CSV
    Export(search::ExportCommand),
    /// Set up and test the alerts that wake a phone
    #[command(subcommand)]
    Alert(alert::Command),
    /// Define forms, answer them, and print their totals
    #[command(subcommand)]
    Form(form::Command),
    /// Post photos and small files, and fetch them
    #[command(subcommand)]
    File(file::Command),
    /// Add, disable and reset users, and manage their tokens
    #[command(subcommand)]
    User(user::Command),
    /// List a server's rooms, or open its private rooms after a restore
    #[command(subcommand)]
    Room(room::Command),
    /// Simulate a federation file, say whether it works, and recommend upgrades
    Plan(plan::Command),
    /// Write the roster, each camp's configuration and signed roster updates from a federation file
    Provision(provision::Command),
    /// Check a server's configuration
    #[command(subcommand)]
    Config(config::Command),
    /// Create a server's key or print its public half
    #[command(subcommand)]
    Key(key::Command),
    /// Show the roster, send signed updates, or recover the coordinator's directory and key
    #[command(subcommand)]
    Roster(roster::Command),
    /// Copy a running or stopped server's database to a new file
    Backup(backup::Arguments),
    /// Replace a stopped server's database with a backup
    Restore(backup::RestoreArguments),
    /// Carry messages to or from another camp in a file
    #[command(subcommand)]
    Bundle(bundle::Command),
    /// Measure or train a text model
    #[command(subcommand)]
    Codec(codec::Command),
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Codec(command) => command.run(),
            Self::Demo(command) => command.run(),
            Self::Rehearse(command) => command.run(),
            Self::Scenario(command) => command.run(),
            Self::Sim(command) => command.run(),
            Self::Cluster(command) => command.run(),
            Self::Emulate(command) => command.run(),
            Self::Link(command) => command.run(),
            Self::Serve(command) => command.run(),
            Self::Status(command) => command.run(),
            Self::Radio(command) => command.run(),
            Self::Camps(command) => command.run(),
            Self::Send(command) => command.run(),
            Self::Tail(command) => command.run(),
            Self::Search(command) => command.run(),
            Self::Export(command) => command.run(),
            Self::Alert(command) => command.run(),
            Self::Form(command) => command.run(),
            Self::File(command) => command.run(),
            Self::User(command) => command.run(),
            Self::Room(command) => command.run(),
            Self::Plan(command) => command.run(),
            Self::Provision(command) => command.run(),
            Self::Config(command) => command.run(),
            Self::Key(command) => command.run(),
            Self::Roster(command) => command.run(),
            Self::Bundle(command) => command.run(),
            Self::Backup(arguments) => arguments.create_backup(),
            Self::Restore(arguments) => arguments.restore_backup(),
        }
    }
}
