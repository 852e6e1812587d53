//! Compares a server that stores 10 million messages with an empty one: start, memory, sends and catch-up.
//!
//! Run it with `cargo bench --bench large_store`. It needs Linux and about 3 GB in the target directory.

mod history;
mod urgent_send;

use std::fmt::Write;
use std::fs;
use std::net::UdpSocket;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use history::{ROOM_COUNT, build_draft, write_history};
use thicket_core::MessageId;
use thicket_server::Server;
use thicket_server::config::ServerConfig;
use thicket_server::provision::provision_federation;
use thicket_server::roster::Roster;
use thicket_store::repair::Repair;
use thicket_store::timeline::find_position;
use thicket_store::{DATABASE_FILE_NAME, encode_log};

const SERVER_COUNT: usize = 300;
const TIMED_SEND_COUNT: usize = 2000;
/// One hour at 5 messages a second, which is within the limit on unsent messages.
const BACKLOG_COUNT: usize = 18_000;
const TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 10_000_000)]
    message_count: usize,
    /// How often each server has started; the default is weekly for 90 days
    #[arg(long, default_value_t = 13)]
    start_count: usize,
    #[arg(long, default_value_t = 5)]
    repeat_count: usize,
    /// Instead, time urgent sends to an idle server and to one that decodes a backlog
    #[arg(long)]
    urgent_send: bool,
    /// Instead, time the repair of one damaged page
    #[arg(long)]
    repair: bool,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

/// A provisioned federation, of which `camp-0` and `camp-1` run.
struct Deployment(tempfile::TempDir);

impl Deployment {
    /// The link is far faster than a radio, so that the servers and not the link limit catch-up.
    fn provision() -> Result<Self> {
        let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
        let mut text =
            "[[links]]\na = 'camp-0'\nb = 'camp-1'\nbps = 1000000\nlatency_ms = 100\nmtu_bytes = 1400\n".to_owned();
        for index in 0..SERVER_COUNT {
            // Outgoing connections take their ports on 127.0.0.1, so a port on this address stays free.
            let address = UdpSocket::bind("127.0.0.2:0")?.local_addr()?;
            writeln!(text, "[[camps]]\nname = 'camp-{index}'\naddress = '{address}'\nlisten = '{address}'")?;
        }
        (0..ROOM_COUNT).try_for_each(|index| writeln!(text, "[[rooms]]\nname = 'room-{index}'"))?;
        let path = directory.path().join("federation.toml");
        fs::write(&path, text)?;
        provision_federation(&path, directory.path(), &directory.path().join("coalition.key"))?;
        Ok(Self(directory))
    }

    fn get_config_path(&self, index: usize) -> PathBuf {
        self.0.path().join(format!("camps/camp-{index}/thicket.toml"))
    }

    fn fill_databases(&self, arguments: &Arguments) -> Result<()> {
        let (first, second) =
            (ServerConfig::load(&self.get_config_path(0))?, ServerConfig::load(&self.get_config_path(1))?);
        let roster = Roster::load(&first.roster_file)?;
        write_history(&first.data_directory, &roster, arguments.message_count, arguments.start_count)?;
        fs::create_dir(&second.data_directory)?;
        let copy_path = second.data_directory.join(DATABASE_FILE_NAME);
        let byte_count = fs::copy(first.data_directory.join(DATABASE_FILE_NAME), &copy_path)?;
        fs::File::open(copy_path)?.sync_all()?;
        println!("{} messages take {:.0} MB", arguments.message_count, byte_count as f64 / 1e6);
        Ok(())
    }

    async fn start_server(&self, index: usize) -> Result<Server> {
        let mut config = ServerConfig::load(&self.get_config_path(index))?;
        config.testing.time_scale = 100.0;
        Server::start(config).await
    }

    /// Runs `thicket serve` beside its neighbour. Returns the time to its first answer, and its private memory 5 s later.
    async fn measure_process(&self) -> Result<(Duration, String)> {
        let neighbor = Server::start(ServerConfig::load(&self.get_config_path(1))?).await?;
        let url = format!("http://{}/", ServerConfig::load(&self.get_config_path(0))?.listen);
        let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build().into();
        let start = Instant::now();
        let mut command = Command::new(env!("CARGO_BIN_EXE_thicket"));
        let mut child =
            command.args(["serve", "--config"]).arg(self.get_config_path(0)).stderr(Stdio::null()).spawn()?;
        let result = wait_until(|| Ok(agent.get(&url).call().is_ok())).await;
        let start_time = start.elapsed();
        tokio::time::sleep(Duration::from_secs(5)).await;
        let status = fs::read_to_string(format!("/proc/{}/status", child.id()));
        child.kill()?;
        child.wait()?;
        neighbor.stop().await?;
        let memory = status?.lines().find_map(|line| Some(line.strip_prefix("RssAnon:")?.trim().to_owned()));
        result.and(memory.context("the process exited")).map(|memory| (start_time, memory))
    }

    /// Zeroes a page in the middle of the database, and prints how long each phase of its repair takes.
    fn measure_repair(&self) -> Result<()> {
        let directory = ServerConfig::load(&self.get_config_path(0))?.data_directory;
        let file = fs::File::options().write(true).open(directory.join(DATABASE_FILE_NAME))?;
        file.write_all_at(&[0; 4096], (file.metadata()?.len() / 2).next_multiple_of(4096))?;
        let (start, repair) = (Instant::now(), Repair::begin(&directory)?);
        let (copy_time, report) = (start.elapsed(), repair.finish(Default::default())?);
        println!("{report}: {copy_time:.1?} while serving, and {:.1?} stopped", start.elapsed() - copy_time);
        Ok(())
    }

    /// Returns the median time of a durable send, and the time until the other server has shown the whole backlog.
    async fn measure_traffic(&self) -> Result<(Duration, Duration)> {
        let supplier = self.start_server(0).await?;
        let node = &supplier.get_context().node;
        // A preview takes a position too, so only a message's own position shows the progress.
        let is_shown = |server: &Server, id| {
            Ok(server.get_context().readers.read(|connection| find_position(connection, id))?.is_some())
        };
        // The first message is shown once the server stops waiting for its absent neighbour.
        let first_id = node.call(|node, now| node.send_message(now, build_draft(0))).await??;
        wait_until(|| is_shown(&supplier, first_id)).await?;
        let mut send_times = Vec::new();
        for index in 1..TIMED_SEND_COUNT {
            let start = Instant::now();
            node.call(move |node, now| node.send_message(now, build_draft(index))).await??;
            send_times.push(start.elapsed());
        }
        send_times.sort();
        let sends = node.call(|node, now| {
            (TIMED_SEND_COUNT..BACKLOG_COUNT)
                .try_fold(MessageId::MIN, |_, index| node.send_message(now, build_draft(index)))
        });
        let last_id = sends.await??;
        supplier.stop().await?;

        let (supplier, receiver) = (self.start_server(0).await?, self.start_server(1).await?);
        wait_until(|| is_shown(&receiver, first_id)).await?;
        let start = Instant::now();
        wait_until(|| is_shown(&receiver, last_id)).await?;
        let catch_up_time = start.elapsed();
        // The supplier records only periodically that its backlog was forwarded.
        tokio::time::sleep(Duration::from_secs(7)).await;
        for server in [supplier, receiver] {
            let sql = "SELECT count(*) FROM timeline WHERE position >= (SELECT timeline_position FROM messages WHERE log = ? AND sequence = ?)";
            let parameters = (encode_log(first_id.log), first_id.sequence);
            let row_count: u32 = server
                .get_context()
                .readers
                .read(|connection| connection.query_row(sql, parameters, |row| row.get(0)))?;
            ensure!(row_count as usize == BACKLOG_COUNT, "a timeline has {row_count} new rows, not {BACKLOG_COUNT}");
            server.stop().await?;
        }
        Ok((send_times[send_times.len() / 2], catch_up_time))
    }
}

async fn wait_until(mut predicate: impl FnMut() -> Result<bool>) -> Result<()> {
    let start = Instant::now();
    while !predicate()? {
        ensure!(start.elapsed() < TIMEOUT, "timed out after {TIMEOUT:?}");
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
    Ok(())
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    if !arguments.bench {
        // `cargo test --all-targets` also runs this target.
        return Ok(());
    }
    if arguments.urgent_send {
        for _ in 0..arguments.repeat_count {
            for (name, times) in ["idle", "backlog"].into_iter().zip(urgent_send::measure_urgent_sends().await?) {
                let [median, p99, maximum] = [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
                println!("{name:8}{:5} sends, median {median:.1?}, p99 {p99:.1?}, maximum {maximum:.1?}", times.len());
            }
        }
        return Ok(());
    }
    let (empty, full) = (Deployment::provision()?, Deployment::provision()?);
    full.fill_databases(&arguments)?;
    if arguments.repair {
        return full.measure_repair();
    }
    println!("{:6}{:>10}{:>16}{:>12}{:>12}", "store", "start", "private memory", "send", "catch-up");
    for _ in 0..arguments.repeat_count {
        for (name, deployment) in [("empty", &empty), ("full", &full)] {
            let (start_time, memory) = deployment.measure_process().await?;
            let (send_time, catch_up_time) = deployment.measure_traffic().await?;
            println!("{name:6}{start_time:>10.0?}{memory:>16}{send_time:>12.2?}{catch_up_time:>12.2?}");
        }
        for index in 0..2 {
            fs::remove_dir_all(ServerConfig::load(&empty.get_config_path(index))?.data_directory)?;
        }
    }
    Ok(())
}
