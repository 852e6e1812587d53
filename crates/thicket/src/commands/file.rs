//! `thicket file`: posts, fetches and saves photos and small files.

use std::fs::File;
use std::io::{Read, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde_json::Value;
use thicket_files::{MAX_PHOTO_BYTES, check_upload_size, sanitize_name};
use ureq::http::Method;

use super::api_client::{ApiArguments, format_field};
use crate::output::{print_line, print_stream};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A change of the state is reported at once, and other progress at this interval.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(30);
/// A neighbour with a copy may still answer after the origin has said that it has none.
const MISSING_TIMEOUT: Duration = Duration::from_secs(20);
/// A server that does not answer for this long while a file is fetched is not just restarting.
const RESTART_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Post a JPEG, PNG or WebP photo, which is shrunk, or another file of up to 65,536 bytes. Prints the message's ID
    Send(SendArguments),
    /// Print whether this server has a message's file, and how long fetching it takes
    Status(FileArguments),
    /// Fetch a message's file, wait for it unless it is missing, and save it. The server keeps fetching if this is interrupted
    Get {
        #[command(flatten)]
        file: FileArguments,
        /// The file to write, or - for standard output [default: the file's own name, unless that exists]
        #[arg(long, short, value_name = "FILE")]
        output: Option<PathBuf>,
        /// Fail if the file has not arrived after this many seconds
        #[arg(long, value_name = "SECONDS")]
        timeout: Option<u64>,
    },
    /// Stop fetching a message's file. A later `get` resumes it
    Cancel(FileArguments),
}

#[derive(clap::Args)]
pub struct SendArguments {
    #[command(flatten)]
    api: ApiArguments,
    /// The room's name or identifier
    room: String,
    path: PathBuf,
    caption: Option<String>,
    /// Shrink a photo to 1,024 pixels and 24 kB, and not to 320 pixels and 4 kB
    #[arg(long)]
    large: bool,
    /// Send the message ahead of normal ones. The file itself always ranks below all text
    #[arg(long)]
    urgent: bool,
    /// Makes it safe to repeat the command: the same key gives the same message
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<String>,
}

#[derive(clap::Args)]
pub struct FileArguments {
    #[command(flatten)]
    api: ApiArguments,
    /// The room's name or identifier
    room: String,
    /// The message's ID, which `thicket tail` prints beside a file
    message_id: String,
}

impl Command {
    pub fn run(self) -> Result<()> {
        let status = match self {
            Self::Send(arguments) => return arguments.send_file(),
            Self::Get { file, output, timeout } => {
                file.wait_for_file(timeout.map(Duration::from_secs))?;
                return file.save_file(output);
            }
            Self::Status(file) => file.fetch_status()?,
            Self::Cancel(file) => file.api.send_json(Method::DELETE, &file.get_path()[..5], None, None)?,
        };
        Ok(print_line!("{}", format_status(&status))?)
    }
}

fn read_upload(path: &Path) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    File::open(path)?.take(MAX_PHOTO_BYTES as u64 + 1).read_to_end(&mut bytes)?;
    check_upload_size(&bytes, bytes.len() as u64)?;
    Ok(bytes)
}

impl SendArguments {
    fn send_file(self) -> Result<()> {
        let Self { api, room, path, caption, large, urgent, idempotency_key } = self;
        let bytes = read_upload(&path).with_context(|| format!("cannot send {}", path.display()))?;
        let request = api.authorize_request(api.create_agent()?.post(api.build_url(&["rooms", &room, "files"])));
        let request = idempotency_key.iter().fold(request, |request, key| request.header("Idempotency-Key", key));
        let query = [
            ("name", &*path.file_name().unwrap_or_default().to_string_lossy()),
            ("caption", caption.as_deref().unwrap_or_default()),
            ("size", if large { "large" } else { "small" }),
            ("priority", if urgent { "urgent" } else { "normal" }),
        ]
        .map(|(name, value)| (name, value.to_owned()));
        let reply = api.read_json(request.query_pairs(query).content_type("application/octet-stream").send(bytes))?;
        Ok(print_line!("{}", format_field(&reply, "message_id"))?)
    }
}

fn format_status(status: &Value) -> String {
    let wait = status["expected_wait_s"].as_u64().map(|seconds| match seconds {
        ..120 => format!("about {seconds} s"),
        _ => format!("about {} min", seconds.div_ceil(60)),
    });
    let state = format_field(status, "state");
    let explanation = match (state.as_str(), wait) {
        ("stored", _) => return format!("stored: {} bytes", status["bytes"]),
        ("remote", Some(wait)) => format!("fetching takes {wait}"),
        (_, Some(wait)) => format!("{wait} left"),
        ("paused", _) => "an allowance or a busy relay holds it back".to_owned(),
        ("missing", _) => "its origin has lost it, and no other holder is known".to_owned(),
        _ => "no holder can be reached now".to_owned(),
    };
    format!("{state}: {} of {} bytes; {explanation}", status["received_bytes"], status["bytes"])
}

impl FileArguments {
    /// Returns the segments of the content's path. The first five name the file, and the first four its message.
    fn get_path(&self) -> [&str; 6] {
        ["rooms", &self.room, "messages", &self.message_id, "file", "content"]
    }

    fn fetch_status(&self) -> Result<Value> {
        self.api.fetch_json(&self.api.create_agent()?, &self.get_path()[..5], [])
    }

    fn wait_for_file(&self, timeout: Option<Duration>) -> Result<()> {
        let mut status = self.api.send_json(Method::POST, &self.get_path()[..5], None, None)?;
        let (started_at, mut reported_state) = (Instant::now(), Value::Null);
        let (mut reported_at, mut answered_at) = (started_at, started_at);
        while status["state"] != "stored" {
            ensure!(status["state"] != "remote", "another user of this server has cancelled the request");
            if timeout.is_some_and(|timeout| started_at.elapsed() >= timeout) {
                bail!("the file has not arrived within --timeout, and stays requested; {}", format_status(&status));
            } else if status["state"] == "missing"
                && reported_state == "missing"
                && reported_at.elapsed() >= MISSING_TIMEOUT
            {
                bail!("{}", format_status(&status));
            } else if status["state"] != reported_state || reported_at.elapsed() >= PROGRESS_INTERVAL {
                eprintln!("{}", format_status(&status));
                (reported_state, reported_at) = (status["state"].clone(), Instant::now());
            }
            std::thread::sleep(POLL_INTERVAL);
            match self.fetch_status() {
                Ok(new_status) => (status, answered_at) = (new_status, Instant::now()),
                Err(error) if error.is::<ureq::Error>() && answered_at.elapsed() < RESTART_TIMEOUT => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    fn save_file(&self, output: Option<PathBuf>) -> Result<()> {
        let (api, agent) = (&self.api, self.api.create_agent()?);
        let response = api.authorize_request(agent.get(api.build_url(&self.get_path()))).call();
        let content = api.check_response(response)?.read_to_vec()?;
        let (file, path) = match output {
            Some(path) if path == Path::new("-") => return print_stream(&content[..]),
            Some(path) => (File::create(&path), path),
            None => {
                // Another server has chosen this name, so it must not replace a file.
                let name = sanitize_name(&format_field(&self.fetch_status()?, "name"));
                (File::create_new(&name), name.into())
            }
        };
        file.and_then(|mut file| file.write_all(&content))
            .with_context(|| format!("cannot write {}", path.display()))?;
        Ok(print_line!("{}", path.display())?)
    }
}
