//! Runs the modems of a configuration without a node.

use std::net::SocketAddr;
use std::time::Duration;

use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};

use super::*;

pub(super) const TEST_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) struct TestAdapter {
    modems: Vec<Arc<dyn Modem>>,
    received: mpsc::Receiver<ReceivedFrame>,
}

impl TestAdapter {
    pub fn open(config: &ServerConfig) -> Self {
        Self::open_with(|adapters| adapters.open_modems(config).unwrap())
    }

    pub fn open_with(open_modems: impl FnOnce(&mut Adapters) -> Vec<Arc<dyn Modem>>) -> Self {
        let (mut adapters, received) = Adapters::new(Arc::new(Clock::new(1.0)));
        Self { modems: open_modems(&mut adapters), received }
    }

    /// This and the following methods use the first modem.
    pub fn send_datagram(&self, datagram: &[u8]) {
        self.modems[0].offer_datagram(Instant::default(), datagram);
    }

    pub fn set_mode(&self, mode: usize) {
        self.modems[0].set_mode(mode);
    }

    pub fn get_status(&self) -> AdapterStatus {
        self.modems[0].get_status()
    }

    pub async fn wait_for_status(&self, predicate: impl Fn(&AdapterStatus) -> bool) {
        let poll_status = async {
            while !predicate(&self.get_status()) {
                sleep(Duration::from_millis(5)).await;
            }
        };
        assert!(timeout(TEST_TIMEOUT, poll_status).await.is_ok(), "timed out with {:?}", self.get_status());
    }

    pub async fn wait_for_connection_state(&self, is_connected: bool) {
        self.wait_for_status(|status| status.error.is_none() == is_connected).await;
    }

    /// Returns the next datagram for any modem, with that modem's index.
    pub async fn receive_datagram(&mut self) -> (usize, Vec<u8>) {
        loop {
            let frame = timeout(TEST_TIMEOUT, self.received.recv()).await.unwrap().unwrap();
            if let Some((index, datagram)) = route_frame(&self.modems, &frame) {
                return (index, datagram.to_vec());
            }
        }
    }
}

/// Returns two consecutive ports on a loopback address that no other test uses.
pub(super) async fn bind_port_pair(address: Option<SocketAddr>) -> [TcpListener; 2] {
    let [a, b, c, ..] = crate::keys::generate_secret();
    let address = address.unwrap_or(([127, 1 + a % 254, b, c], 18_515).into());
    let data_address = SocketAddr::new(address.ip(), address.port() + 1);
    [TcpListener::bind(address).await.unwrap(), TcpListener::bind(data_address).await.unwrap()]
}
