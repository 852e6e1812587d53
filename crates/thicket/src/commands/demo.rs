//! `thicket demo`: runs a small federation on this machine.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::Result;
use thicket_cluster::demo::{Demo, ManifestNode};
use thicket_cluster::interrupt::listen_for_interrupt;

use crate::output::print_line;

#[derive(clap::Args)]
pub struct Command {
    /// The number of camps
    #[arg(long = "nodes", value_name = "N", default_value_t = 12)]
    node_count: usize,
    /// Keep the camps' files here, and continue an earlier demo from them [default: a temporary directory]
    #[arg(long = "dir", value_name = "DIR")]
    directory: Option<PathBuf>,
}

impl Command {
    #[tokio::main(flavor = "current_thread")]
    pub async fn run(self) -> Result<()> {
        let interrupt = listen_for_interrupt()?;
        tokio::select! {
            () = interrupt => Ok(()),
            result = self.run_demo() => result,
        }
    }

    async fn run_demo(&self) -> Result<()> {
        let start_time = Instant::now();
        let program = std::env::args_os().next().map_or("thicket".into(), PathBuf::from);
        let mut demo = Demo::start(&std::env::current_exe()?, self.node_count, self.directory.as_deref())?;
        demo.wait_for_servers().await?;
        print_line!("{}", demo.format_instructions(&program))?;
        print_line!("The camps are connecting. You can sign in already.")?;
        demo.wait_until_ready().await?;
        print_line!("Ready after {} s. Press Ctrl-C to stop.", start_time.elapsed().as_secs())?;
        let report_exit = |node: &ManifestNode, error| {
            eprintln!("\n{}: {error}\nTo restart it: {}", node.name, node.format_command(&program, "serve"));
        };
        demo.supervise_servers(report_exit).await
    }
}
