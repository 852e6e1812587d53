//! When a radio transmits nothing: in a pause, in its quiet hours, and while its device is another's.

use serde_json::json;
use thicket_server::Server;
use thicket_server::testing::InjectedFaults;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_serial::{SerialPort, SerialStream};

use crate::air::Air;
use crate::client::Client;
use crate::federation::LINK_FIELDS;
use crate::support::*;

const CAMPS: &str = "rooms = [{ name = 'operations' }]\ncamps = [{ name = 'hq' }, { name = 'ridge' }]\n";

/// Sends `text`, and checks that the radio of `hq` stays silent while its protocol builds further frames.
async fn assert_silence(air: &Air, hq: &Server, text: &str) {
    let count_built_frames = async || get_report(hq).await.node.nets[0].counters.sent_frames;
    let mut frame_counts = Vec::new();
    // The first wait lets the frames arrive that were offered before the silence.
    for index in 0..2 {
        let built_count = count_built_frames().await;
        if index == 1 {
            send_text(hq, text).await.unwrap();
        }
        wait_until("further frames", async || count_built_frames().await > built_count + 1).await;
        frame_counts.push(air.count_frames("hq"));
    }
    assert_eq!(frame_counts[0], frame_counts[1]);
}

#[tokio::test]
async fn paused_radio_stays_silent_through_a_restart_and_then_sends_what_has_waited() {
    let air = Air::start().await;
    let deployment = Deployment::for_nets(&format!("{CAMPS}{}", air.format_net("valley", &["hq", "ridge"])));
    let (hq, ridge) = (deployment.start_server("hq").await, deployment.start_server("ridge").await);
    let amina = Client::add_user(&hq, "amina");
    assert_eq!(amina.send_request("PUT /v1/radio/pause", json!({"seconds": 3601})).await.0, 400);
    assert_eq!(request_operator(&hq, "localhost", "PUT /radio/pause", "an hour").await.0, 400);
    amina.call_api("PUT /v1/radio/pause", json!({"seconds": 3600})).await;
    assert!(amina.fetch_json("/v1/status").await["radio"]["pause_s"].as_u64().unwrap() > 0);
    assert_silence(&air, &hq, "first").await;
    hq.stop().await.unwrap();
    let hq = deployment.start_server("hq").await;
    assert_contains(get_report(&hq).await.warnings.join("\n"), &["the radio is paused"]);

    // The pause ends by itself.
    assert_eq!(request_operator(&hq, "localhost", "PUT /radio/pause", "20").await.0, 200);
    wait_for_texts(&ridge, &["first"]).await;
}

#[tokio::test]
async fn radio_is_silent_only_in_its_quiet_hours() {
    let air = Air::start().await;
    let net = air.format_net("valley", &["hq", "ridge"]) + "quiet_hours = '23:00-02:00'";
    let deployment = Deployment::for_nets(&format!("{CAMPS}{net}"));
    let (hq, ridge) = (deployment.start_server("hq").await, deployment.start_server("ridge").await);
    let set_hour = async |server, hour: f64| {
        let clock_offset_s = 3600.0 * hour - std::time::UNIX_EPOCH.elapsed().unwrap().as_secs_f64() % 86_400.0;
        inject_faults(server, InjectedFaults { clock_offset_s, ..InjectedFaults::default() }).await;
    };
    set_hour(&ridge, 12.0).await;
    set_hour(&hq, 1.0).await;
    assert_eq!(get_report(&hq).await.radio.quiet_names, ["valley"]);
    assert_silence(&air, &hq, "first").await;
    set_hour(&hq, 2.1).await;
    wait_for_texts(&ridge, &["first"]).await;
}

/// Joins two pseudo-terminals. Returns their paths, and the number of bytes that have been written to the first.
fn connect_serial_ports() -> ([String; 2], tokio::sync::watch::Receiver<usize>) {
    let [(mut first, first_slave), (mut second, second_slave)] = [(); 2].map(|()| SerialStream::pair().unwrap());
    let (paths, (byte_count, receiver)) =
        ([&first_slave, &second_slave].map(|slave| slave.name().unwrap()), tokio::sync::watch::channel(0));
    tokio::spawn(async move {
        let (_slaves, mut buffers) = ((first_slave, second_slave), ([0; 1024], [0; 1024]));
        loop {
            tokio::select! {
                Ok(length) = first.read(&mut buffers.0) => {
                    byte_count.send_modify(|count| *count += length);
                    second.write_all(&buffers.0[..length]).await.unwrap();
                }
                Ok(length) = second.read(&mut buffers.1) => first.write_all(&buffers.1[..length]).await.unwrap(),
                else => break,
            }
        }
    });
    (paths, receiver)
}

#[tokio::test]
async fn net_whose_serial_device_is_exchanged_with_that_of_a_link_is_suspended() {
    let ((radio_paths, _), (satellite_paths, satellite_bytes)) = (connect_serial_ports(), connect_serial_ports());
    let deployment = Deployment::for_nets(&format!(
        "{CAMPS}links = [{{ a = 'hq', b = 'ridge', a_kiss.serial = '{}', b_kiss.serial = '{}', {LINK_FIELDS} }}]
         [[nets]]
         name = 'valley'
         stations = ['hq', 'ridge']
         profile = 'direwolf-1200'
         radios.hq.kiss.serial = '{}'
         radios.ridge.kiss.serial = '{}'",
        radio_paths[0], satellite_paths[1], satellite_paths[0], radio_paths[1]
    ));
    let (hq, _ridge) = (deployment.start_server("hq").await, deployment.start_server("ridge").await);
    let is_suspended =
        async || get_report(&hq).await.warnings.iter().any(|warning| warning.contains("exchanged their names"));
    wait_until("the warning", is_suspended).await;
    wait_for_hours(&hq, 0.02).await;
    let (byte_count, built_count) =
        (*satellite_bytes.borrow(), get_report(&hq).await.node.nets[0].counters.sent_frames);
    wait_until("further frames", async || get_report(&hq).await.node.nets[0].counters.sent_frames > built_count + 2)
        .await;
    assert_eq!(*satellite_bytes.borrow(), byte_count);
}

/// The arguments are the devices of `hq` and of `ridge`. The link has 12,000 bytes a day.
fn provision_metered_link_and_net([link_path, net_path]: [&str; 2], peer_paths: [&str; 2]) -> Deployment {
    Deployment::for_nets(&format!(
        "{CAMPS}[[links]]
         a = 'hq'
         b = 'ridge'
         bps = 2000
         latency_ms = 1000
         budget = {{ bytes = 12000, window_s = 86400 }}
         a_kiss.serial = '{link_path}'
         b_kiss.serial = '{}'
         [[nets]]
         name = 'valley'
         stations = ['hq', 'ridge']
         profile = 'direwolf-1200'
         radios.hq.kiss = {{ serial = '{net_path}', callsign = 'HQ' }}
         radios.ridge.kiss = {{ serial = '{}', callsign = 'RIDGE' }}",
        peer_paths[0], peer_paths[1]
    ))
}

#[tokio::test]
async fn net_on_the_device_of_a_metered_link_sends_one_small_burst_across_restarts() {
    let ((radio_paths, _), (satellite_paths, satellite_bytes)) = (connect_serial_ports(), connect_serial_ports());
    let mut deployment =
        provision_metered_link_and_net([&radio_paths[0], &satellite_paths[0]], [&satellite_paths[1], &radio_paths[1]]);
    deployment.time_scale = 200.0;
    for _ in 0..2 {
        let hq = deployment.start_server("hq").await;
        wait_until("further frames", async || get_report(&hq).await.node.nets[0].counters.sent_frames > 15).await;
        assert_contains(get_report(&hq).await.warnings.concat(), &["may be the metered modem of link \"hq-ridge\""]);
        hq.stop().await.unwrap();
    }
    let byte_count = *satellite_bytes.borrow();
    assert!((1..300).contains(&byte_count), "byte_count={byte_count}");
}

#[tokio::test]
async fn net_works_beside_a_metered_link_that_is_cut() {
    let [radio_paths, first_paths, second_paths] = [(); 3].map(|()| connect_serial_ports().0);
    let deployment =
        provision_metered_link_and_net([&first_paths[0], &radio_paths[0]], [&second_paths[0], &radio_paths[1]]);
    let hq = deployment.start_server("hq").await;
    send_text(&hq, "first").await.unwrap();
    wait_until("the limit", async || get_report(&hq).await.warnings.concat().contains("may be the metered modem"))
        .await;
    wait_for_texts(&deployment.start_server("ridge").await, &["first"]).await;
}
