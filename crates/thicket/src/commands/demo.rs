//! `thicket demo` and `thicket rehearse`: run a federation on this machine.

use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::Result;
use thicket_cluster::demo::{Demo, DemoFederation, ManifestNode};
use thicket_cluster::interrupt::listen_for_interrupt;

use crate::output::{escape_controls, print_line};

#[derive(clap::Args)]
pub struct Command {
    /// The number of camps
    #[arg(long = "nodes", value_name = "N", default_value_t = 12)]
    node_count: usize,
    /// Keep the camps' files here, and continue an earlier demo from them [default: a temporary directory]
    #[arg(long = "dir", value_name = "DIR")]
    directory: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct RehearseCommand {
    /// The TOML file that lists camps, links, nets and rooms
    federation_file: PathBuf,
    /// Keep the camps' files here, and continue an earlier rehearsal from them [default: a temporary directory]
    #[arg(long = "dir", value_name = "DIR")]
    directory: Option<PathBuf>,
}

impl Command {
    pub fn run(self) -> Result<()> {
        run_until_interrupted(&DemoFederation::generate(self.node_count)?, self.directory.as_deref())
    }
}

impl RehearseCommand {
    pub fn run(self) -> Result<()> {
        run_until_interrupted(&DemoFederation::load(&self.federation_file)?, self.directory.as_deref())
    }
}

#[tokio::main(flavor = "current_thread")]
async fn run_until_interrupted(federation: &DemoFederation, directory: Option<&Path>) -> Result<()> {
    let interrupt = listen_for_interrupt()?;
    tokio::select! {
        () = interrupt => Ok(()),
        result = run_federation(federation, directory) => result,
    }
}

async fn run_federation(federation: &DemoFederation, directory: Option<&Path>) -> Result<()> {
    let start_time = Instant::now();
    let program = std::env::args_os().next().map_or("thicket".into(), PathBuf::from);
    let mut demo = Demo::start(&std::env::current_exe()?, federation, directory)?;
    demo.wait_for_servers().await?;
    print_line!("{}", demo.format_instructions(&program))?;
    print_line!("The camps are connecting. You can sign in already.")?;
    let examples = demo.wait_until_ready(&program).await?;
    print_line!("{examples}Ready after {} s. Press Ctrl-C to stop.", start_time.elapsed().as_secs())?;
    let report_exit = |node: &ManifestNode, error| {
        eprintln!("\n{}: {error}\nTo restart it: {}", node.name, node.format_command(&program, "serve"));
    };
    let report_alert =
        |title: &str, text: &str| eprintln!("\nAlert on the phone: {}", escape_controls(&format!("{title}: {text}")));
    demo.supervise_servers(report_exit, report_alert).await
}
