//! `thicket bundle`: carries messages between camps in a file.

use std::fs::File;
use std::path::PathBuf;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use thicket_core::{BundleError, MAX_BUNDLE_BYTES};
use thicket_server::files::create_file_from_reader;

use super::operator_client::{ConfigArgument, OperatorClient};
use crate::output::{print_line, print_text};

const POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write the messages for another camp to a file that only that camp can read
    Export {
        #[command(flatten)]
        config: ConfigArgument,
        /// The camp that will import the bundle
        #[arg(long = "for", value_name = "CAMP")]
        recipient: String,
        /// Include what that camp has acknowledged, as it needs after a disk loss
        #[arg(long)]
        all: bool,
        /// The file to create. The default is for-CAMP-TIME.bundle
        bundle_file: Option<PathBuf>,
    },
    /// Store and show the messages of a bundle, and report those that stay held
    Import {
        #[command(flatten)]
        config: ConfigArgument,
        bundle_file: PathBuf,
    },
}

/// Shows the server's progress on a terminal while `transfer` runs.
fn run_with_progress<T>(client: &OperatorClient, transfer: impl FnOnce() -> Result<T>) -> Result<T> {
    let bar = ProgressBar::new(1).with_finish(ProgressFinish::AndClear);
    bar.set_style(ProgressStyle::with_template("{msg} {wide_bar} {percent}%")?);
    let (stop_sender, stop_receiver) = mpsc::channel::<()>();
    std::thread::scope(|scope| {
        scope.spawn(move || {
            while !bar.is_hidden() && stop_receiver.recv_timeout(POLL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                // The transfer itself reports a failed connection.
                if let Ok(Some(progress)) = client.fetch_bundle_progress() {
                    bar.set_length(progress.total_count.max(1));
                    bar.set_position(progress.done_count);
                    bar.set_message(progress.phase);
                }
            }
        });
        let result = transfer();
        drop(stop_sender);
        result
    })
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Export { config, recipient, all, bundle_file } => {
                let time = jiff::Timestamp::now().strftime("%Y-%m-%dT%H%M%S");
                let path = bundle_file.unwrap_or_else(|| format!("for-{recipient}-{time}.bundle").into());
                ensure!(!path.exists(), "{} exists already", path.display());
                let (client, _) = OperatorClient::connect(&config.load_config()?)?;
                let (summary, content) = run_with_progress(&client, || client.export_bundle(&recipient, all))?;
                create_file_from_reader(&path, content)?;
                print_line!("{} has {summary}", path.display())
            }
            Self::Import { config, bundle_file } => {
                let import_bundle = || {
                    let file = File::open(&bundle_file)?;
                    ensure!(file.metadata()?.is_file(), "it is not a regular file");
                    ensure!(file.metadata()?.len() <= MAX_BUNDLE_BYTES, BundleError::Oversized);
                    let (client, _) = OperatorClient::connect(&config.load_config()?)?;
                    run_with_progress(&client, || client.import_bundle(file))
                };
                print_text(import_bundle().with_context(|| format!("cannot import {}", bundle_file.display()))?)
            }
        }
    }
}
