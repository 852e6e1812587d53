//! Radio frequencies without collisions for nets over UDP, and camps whose files a later run of provisioning leaves alone.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use thicket_server::Server;
use thicket_server::config::ServerConfig;
use tokio::net::UdpSocket;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use crate::support::*;

const BPS: f64 = 2400.0;
const LATENCY_S: f64 = 0.5;
const NET_TIME_SCALE: f64 = 20.0;

#[derive(Default)]
struct Radio {
    frequency: u8,
    frame_count: usize,
    busy_until: Option<Instant>,
}

pub struct Air {
    address: SocketAddr,
    stations: Mutex<HashMap<String, SocketAddr>>,
    radios: Arc<Mutex<HashMap<SocketAddr, Radio>>>,
    _task: JoinSet<()>,
}

impl Air {
    pub async fn start() -> Self {
        let socket = Arc::new(UdpSocket::bind(allocate_udp_address()).await.unwrap());
        let (address, radios, mut task) =
            (socket.local_addr().unwrap(), Arc::<Mutex<HashMap<_, Radio>>>::default(), JoinSet::new());
        let shared_radios = radios.clone();
        task.spawn(async move {
            let mut buffer = [0; 1024];
            while let Ok((length, source)) = socket.recv_from(&mut buffer).await {
                let mut radios = shared_radios.lock().unwrap();
                let sender = radios.get_mut(&source).unwrap();
                let start = sender.busy_until.unwrap_or(Instant::now()).max(Instant::now());
                let end = start + Duration::from_secs_f64(8.0 * length as f64 / BPS / NET_TIME_SCALE);
                (sender.busy_until, sender.frame_count) = (Some(end), sender.frame_count + 1);
                let frequency = sender.frequency;
                let receivers =
                    radios.iter().filter(|&(&address, radio)| address != source && radio.frequency == frequency);
                let receivers = Vec::from_iter(receivers.map(|(&address, _)| address));
                let (socket, frame) = (socket.clone(), buffer[..length].to_vec());
                tokio::spawn(async move {
                    sleep_until(end + Duration::from_secs_f64(LATENCY_S / NET_TIME_SCALE)).await;
                    for receiver in receivers {
                        socket.send_to(&frame, receiver).await.ok();
                    }
                });
            }
        });
        Self { address, stations: Mutex::default(), radios, _task: task }
    }

    /// Returns the section of a federation file for a net. A station has one radio for all its nets, at first on frequency 0.
    pub fn format_net(&self, name: &str, stations: &[&str]) -> String {
        let mut text =
            format!("\n[[nets]]\nname = '{name}'\nstations = {stations:?}\nbps = {BPS}\nframe_overhead_bytes = 0\n");
        text += &format!("latency_ms = {}\njitter = 1.0\n", 1000.0 * LATENCY_S);
        for station in stations {
            let bind = *self.stations.lock().unwrap().entry(station.to_string()).or_insert_with(allocate_udp_address);
            self.radios.lock().unwrap().entry(bind).or_default();
            text += &format!("radios.{station}.udp = {{ bind = '{bind}', remote = '{}' }}\n", self.address);
        }
        text
    }

    pub fn tune_radio(&self, station: &str, frequency: u8) {
        self.radios.lock().unwrap().get_mut(&self.stations.lock().unwrap()[station]).unwrap().frequency = frequency;
    }

    pub fn count_frames(&self, station: &str) -> usize {
        self.radios.lock().unwrap()[&self.stations.lock().unwrap()[station]].frame_count
    }
}

impl Deployment {
    pub fn for_nets(federation_text: &str) -> Self {
        let mut deployment = Self::new(federation_text);
        deployment.time_scale = NET_TIME_SCALE;
        deployment
    }

    /// Starts `camp` with the files that it had at its first start.
    pub async fn start_installed_server(&self, camp: &str) -> Server {
        Server::start(self.install_files(camp)).await.unwrap()
    }

    pub fn install_files(&self, camp: &str) -> ServerConfig {
        let directory = self.get_path(&format!("installed-{camp}"));
        if !directory.exists() {
            copy_files(&self.get_path(&format!("camps/{camp}")), &directory);
        }
        let mut config = ServerConfig::load(&directory.join("thicket.toml")).unwrap();
        config.listen.set_port(0);
        config.testing.time_scale = self.time_scale;
        config.testing.fault_file = Some(directory.join("faults.json"));
        config
    }
}
