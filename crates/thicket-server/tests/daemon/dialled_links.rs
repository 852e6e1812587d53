//! Links over connected modems: their settings, and servers on doubles of AT modems that follow V.250.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use thicket_server::provision::{ServerExport, rebuild_directory};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio_serial::{SerialPort, SerialStream};

use crate::federation::apply_updates;
use crate::support::*;

const GUARD_TIME: Duration = Duration::from_secs(1);
const CAMPS: &str =
    "rooms = [{ name = 'operations' }]\ncamps = [{ name = 'hq' }, { name = 'ridge' }, { name = 'delta' }]\n";

fn format_link(peer: &str, a_dial: &str, b_dial: &str) -> String {
    format!(
        "[[links]]\na = 'hq'\nb = '{peer}'\nbps = 2400\nlatency_ms = 500\na_dial = {{ {a_dial} }}\nb_dial = {{ {b_dial} }}\n"
    )
}

fn format_vara_link(peer: &str) -> String {
    format_link(
        peer,
        "driver = 'vara', address = 'HUB', tcp = '127.0.0.1:1'",
        &format!("driver = 'vara', address = '{peer}'"),
    )
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Mode {
    #[default]
    Command,
    Dialing,
    Online,
    /// In a call, after the escape sequence.
    OnlineCommand,
}

#[derive(Default)]
struct AtModem {
    mode: Mode,
    is_echo_off: bool,
    /// Set by `AT&I`, and forgotten in a power cut.
    address: Option<String>,
    line: Vec<u8>,
    input_at: Option<Instant>,
    output: Option<mpsc::UnboundedSender<Vec<u8>>>,
    /// How often it has dialled or answered.
    transmission_count: usize,
}

/// Two modems that hear each other.
#[derive(Default)]
struct Channel {
    modems: [AtModem; 2],
    /// The call drops after this many further bytes.
    remaining_bytes: Option<usize>,
}

impl Channel {
    fn write_bytes(&self, index: usize, bytes: &[u8]) {
        self.modems[index].output.iter().for_each(|output| drop(output.send(bytes.to_vec())));
    }

    fn report_result(&mut self, index: usize, mode: Mode, result: &str) {
        self.modems[index].mode = mode;
        self.write_bytes(index, format!("\r\n{result}\r\n").as_bytes());
    }

    fn handle_input(&mut self, index: usize, bytes: &[u8]) {
        let is_after_pause =
            self.modems[index].input_at.replace(Instant::now()).is_none_or(|time| time.elapsed() >= GUARD_TIME / 2);
        if self.modems[index].mode == Mode::Online && is_after_pause && bytes == b"+++" {
            return self.report_result(index, Mode::OnlineCommand, "OK");
        }
        for &byte in bytes {
            match self.modems[index].mode {
                Mode::Dialing => self.report_result(index, Mode::Command, "NO CARRIER"),
                Mode::Online if self.remaining_bytes.take_if(|count| *count == 0).is_some() => {
                    (0..2).for_each(|index| self.report_result(index, Mode::Command, "NO CARRIER"))
                }
                Mode::Online => {
                    self.remaining_bytes.iter_mut().for_each(|count| *count -= 1);
                    self.write_bytes(1 - index, &[byte]);
                }
                Mode::Command | Mode::OnlineCommand => {
                    if !self.modems[index].is_echo_off {
                        self.write_bytes(index, &[byte]);
                    }
                    self.modems[index].line.push(byte);
                    if byte == b'\r' {
                        let line = String::from_utf8_lossy(&std::mem::take(&mut self.modems[index].line)).into_owned();
                        line.split_once("AT")
                            .into_iter()
                            .for_each(|(_, command)| self.run_command(index, command.trim()));
                    }
                }
            }
        }
    }

    fn run_command(&mut self, index: usize, command: &str) {
        let (mode, other_mode) = (self.modems[index].mode, self.modems[1 - index].mode);
        self.modems[index].transmission_count += usize::from(command == "A" || command.starts_with('D'));
        match command {
            "" | "Q0" | "V1" | "S0=0" => {}
            "E0" => self.modems[index].is_echo_off = true,
            "A" if other_mode == Mode::Dialing => {
                return (0..2).for_each(|index| self.report_result(index, Mode::Online, "CONNECT 2400"));
            }
            "A" => return self.report_result(index, mode, "NO CARRIER"),
            "H0" => {
                if mode == Mode::OnlineCommand && other_mode != Mode::Command {
                    self.report_result(1 - index, Mode::Command, "NO CARRIER");
                }
                return self.report_result(index, Mode::Command, "OK");
            }
            _ if command.starts_with("&I=") => self.modems[index].address = Some(command[3..].to_owned()),
            _ if command.starts_with('D') && other_mode != Mode::Command => {
                return self.report_result(index, mode, "BUSY");
            }
            _ if command.starts_with('D') => {
                self.modems[index].mode = Mode::Dialing;
                if self.modems[1 - index].address.as_deref() == Some(&command[1..]) {
                    self.report_result(1 - index, other_mode, "RING");
                }
                return;
            }
            _ => return self.report_result(index, mode, "ERROR"),
        }
        self.report_result(index, mode, "OK");
    }
}

/// Plugs a new modem in at `path`, in place of any earlier one.
fn plug_modem(channel: &Arc<Mutex<Channel>>, index: usize, path: &std::path::Path) {
    let ((mut master, slave), (output, mut receiver)) =
        (SerialStream::pair().unwrap(), mpsc::unbounded_channel::<Vec<u8>>());
    std::fs::remove_file(path).ok();
    std::os::unix::fs::symlink(slave.name().unwrap(), path).unwrap();
    channel.lock().unwrap().modems[index] = AtModem { output: Some(output), ..AtModem::default() };
    let channel = channel.clone();
    tokio::spawn(async move {
        let (_slave, mut buffer) = (slave, [0; 1024]);
        loop {
            tokio::select! {
                Ok(length) = master.read(&mut buffer) => channel.lock().unwrap().handle_input(index, &buffer[..length]),
                bytes = receiver.recv() => match bytes {
                    Some(bytes) => master.write_all(&bytes).await.unwrap(),
                    None => break,
                },
            }
        }
    });
}

/// Returns once the message `first` has crossed.
async fn start_at_pair() -> (Deployment, Arc<Mutex<Channel>>, [thicket_server::Server; 2]) {
    let (mut deployment, channel) = (Deployment::new_empty(), Arc::default());
    let [a_dial, b_dial] = [0, 1].map(|index| {
        let path = deployment.get_path(&format!("tty{index}"));
        plug_modem(&channel, index, &path);
        format!("driver = 'at', serial = '{}', address = '100{index}', setup = ['AT&I=100{index}']", path.display())
    });
    deployment.provision_text(&format!("{CAMPS}{}", format_link("ridge", &a_dial, &b_dial))).unwrap();
    deployment.time_scale = 25.0;
    let servers = [deployment.start_server("hq").await, deployment.start_server("ridge").await];
    send_text(&servers[0], "first").await.unwrap();
    wait_for_texts(&servers[1], &["first"]).await;
    (deployment, channel, servers)
}

#[tokio::test]
async fn at_modems_deliver_once_through_a_drop_within_a_frame() {
    let (_deployment, channel, [hq, ridge]) = start_at_pair().await;
    let text = "Kx7 q9Zv 0Jw3 ".repeat(40);
    channel.lock().unwrap().remaining_bytes = Some(333);
    send_text(&ridge, &text).await.unwrap();
    wait_for_texts(&hq, &["first", &text]).await;
    assert_eq!(channel.lock().unwrap().remaining_bytes, None);
    assert_contains(get_report(&hq).await, &["Calls", "hq-ridge"]);
}

#[tokio::test]
async fn replaced_at_modem_is_reported_and_set_up_again() {
    let (deployment, channel, [hq, ridge]) = start_at_pair().await;
    plug_modem(&channel, 1, &deployment.get_path("tty1"));
    wait_until("the failure", async || get_report(&ridge).await.adapters[0].failure_count > 0).await;
    send_text(&hq, "second").await.unwrap();
    wait_for_texts(&ridge, &["first", "second"]).await;
    assert_eq!(get_report(&ridge).await.adapters[0].error, None);
}

#[tokio::test]
async fn paused_at_modem_neither_dials_nor_answers() {
    let (_deployment, channel, [hq, ridge]) = start_at_pair().await;
    assert_eq!(request_operator(&ridge, "localhost", "PUT /radio/pause", "3600").await.0, 200);
    let count_failures = async || get_report(&hq).await.calls[0].unwrap().failure_count;
    send_text(&hq, "second").await.unwrap();
    wait_until("a failed attempt", async || count_failures().await > 0).await;
    let transmission_count = channel.lock().unwrap().modems[1].transmission_count;
    let failure_count = count_failures().await;
    send_text(&ridge, "third").await.unwrap();
    wait_until("a further attempt", async || count_failures().await > failure_count).await;
    assert_eq!(channel.lock().unwrap().modems[1].transmission_count, transmission_count);
    assert_eq!(request_operator(&ridge, "localhost", "PUT /radio/pause", "0").await.0, 200);
    wait_for_texts(&hq, &["first", "second", "third"]).await;
}

#[tokio::test]
async fn link_that_is_added_over_the_air_shares_the_modem_of_the_others() {
    let deployment = Deployment::new(&format!("{CAMPS}{}", format_vara_link("ridge")));
    let config = deployment.load_config("hq");
    assert_eq!(config.links[0].dial.as_ref().unwrap().peer_address, "ridge");
    let files = ["thicket.toml", "roster.toml"]
        .map(|name| format!("camps/hq/{name}"))
        .map(|path| (deployment.read_file(&path), path));
    deployment.provision_text(&format!("{CAMPS}{}{}", format_vara_link("ridge"), format_vara_link("delta"))).unwrap();
    files.iter().for_each(|(text, path)| std::fs::write(deployment.get_path(path), text).unwrap());
    let hq = thicket_server::Server::start(config).await.unwrap();
    apply_updates(&deployment, &hq).await;
    wait_until("the second link", async || get_report(&hq).await.calls.iter().flatten().count() == 2).await;
    assert_eq!(
        Vec::from_iter(get_report(&hq).await.adapters.into_iter().map(|adapter| adapter.name)),
        ["vara 127.0.0.1:1"]
    );
}

#[test]
fn rebuilt_federation_file_has_the_dialled_links() {
    let (original, rebuilt) =
        (Deployment::new(&format!("{CAMPS}{}", format_vara_link("ridge"))), Deployment::new_empty());
    let export_camp = |name| ServerExport::read_from_server(&original.get_path(&format!("camps/{name}/thicket.toml")));
    rebuild_directory(&["hq", "ridge"].map(|name| export_camp(name).unwrap()), &rebuilt.get_path("")).unwrap();
    std::fs::copy(original.get_path("coalition.key"), rebuilt.get_path("coalition.key")).unwrap();
    rebuilt.provision_text(&rebuilt.read_file("federation.toml")).unwrap();
    assert_eq!(rebuilt.load_config("hq").links, original.load_config("hq").links);
}

#[test]
fn invalid_dialled_link_is_rejected_with_its_cause() {
    for (original, replacement, expected) in [
        ("'delta' }", "'delta\\rABORT' }", "must have 3 to 14 letters"),
        ("'delta' }", "'ridge' }", "peer and peer_address must differ"),
        ("'delta' }", "'delta', setup = [\"BW500\\rABORT\"] }", "one line of printable ASCII"),
        ("'delta' }", "'delta', serial = 'tty' }", "the driver vara needs tcp"),
        ("'delta' }", "'delta', batch_s = nan }", "batch_s is NaN"),
        ("'delta' }", "'delta', check_interval_s = 1 }", "check_interval_s is 1, but must be from 300"),
        ("'HUB'", "'OTHER'", "address and setup must be equal"),
        ("b_dial = { driver = 'vara'", "b_dial = { driver = 'at'", "with the same driver"),
        ("bps = 2400", "bps = 2400\nquiet_hours = '01:00-02:00'", "quiet_hours must be equal"),
        ("bps = 2400", "bps = 2400\nbudget = { bytes = 9000, window_s = 60 }", "unset with dial"),
        ("bps = 2400", "bps = 2400\na_kiss.serial = 'tty'", "exactly one of"),
    ] {
        let text =
            format!("{CAMPS}{}{}", format_vara_link("ridge"), format_vara_link("delta").replace(original, replacement));
        assert_contains(Deployment::new_empty().provision_text(&text).unwrap_err(), &[expected]);
    }
}
