//! The socket at which the gateway delivers the transfers of all modems.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};

use super::messages::{Message, Transfer};
use crate::config::Imei;
use crate::links::device::{IO_TIMEOUT, RECONNECT_INTERVAL};
use crate::links::{AdapterState, AdapterStatus};

/// The listener waits for a link once this many of its transfers do.
const MAX_QUEUED_TRANSFERS: usize = 64;

#[derive(Clone)]
struct Route {
    sources: Vec<IpAddr>,
    transfers: mpsc::Sender<Transfer>,
}

struct SharedState {
    status: AdapterState,
    routes: Mutex<HashMap<Imei, Route>>,
}

/// Dropping it closes the socket.
pub(in crate::links) struct Listener {
    state: Arc<SharedState>,
    task: AbortHandle,
}

impl Listener {
    pub(super) fn spawn(runtime: &Handle, address: SocketAddr) -> Self {
        let state = Arc::new(SharedState { status: AdapterState::new(String::new()), routes: Mutex::default() });
        state.status.lock_status().error = Some("not listening yet".to_owned());
        Self { task: runtime.spawn(state.clone().maintain_socket(address)).abort_handle(), state }
    }

    /// Returns the transfers of `imei` that are delivered from one of `sources`. It replaces an earlier route.
    pub(super) fn add_route(&self, imei: Imei, sources: Vec<IpAddr>) -> mpsc::Receiver<Transfer> {
        let (transfers, receiver) = mpsc::channel(MAX_QUEUED_TRANSFERS);
        self.state.lock_routes().insert(imei, Route { sources, transfers });
        receiver
    }

    pub(super) fn get_status(&self) -> AdapterStatus {
        self.state.status.lock_status().clone()
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl SharedState {
    fn lock_routes(&self) -> MutexGuard<'_, HashMap<Imei, Route>> {
        self.routes.lock().unwrap_or_else(PoisonError::into_inner)
    }

    async fn maintain_socket(self: Arc<Self>, address: SocketAddr) {
        loop {
            let Err(error) = self.accept_connections(address).await;
            self.status.set_error(Some(io::Error::other(format!("cannot listen at {address}: {error}"))));
            sleep(RECONNECT_INTERVAL).await;
        }
    }

    /// Serves one connection at a time, which keeps the gateway's order.
    async fn accept_connections(&self, address: SocketAddr) -> io::Result<std::convert::Infallible> {
        let listener = TcpListener::bind(address).await?;
        self.status.set_error(None);
        loop {
            let (stream, source) = listener.accept().await?;
            if let Err(error) = self.receive_transfer(stream, source.ip().to_canonical()).await {
                let count = &mut self.status.lock_status().unmatched_datagrams;
                *count += 1;
                // A port on the internet is scanned all the time.
                if count.is_power_of_two() {
                    tracing::warn!(%source, %error, count, "ignored a DirectIP connection");
                }
            }
        }
    }

    async fn receive_transfer(&self, mut stream: TcpStream, source: IpAddr) -> io::Result<()> {
        if !self.lock_routes().values().any(|route| route.sources.contains(&source)) {
            return Err(io::Error::other("its address is not in direct_ip.sources"));
        }
        let transfer = timeout(IO_TIMEOUT, Message::read(&mut stream)).await??.parse_transfer()?;
        let imei = transfer.imei;
        let route = self.lock_routes().get(&imei).filter(|route| route.sources.contains(&source)).cloned();
        let is_delivered = match route {
            Some(route) => route.transfers.send(transfer).await.is_ok(),
            None => false,
        };
        // A gateway that wants no confirmation has closed the connection. One that does would hold all later messages without it.
        drop(timeout(IO_TIMEOUT, stream.write_all(&Message::build_uplink_confirmation().encode())).await);
        is_delivered.then_some(()).ok_or_else(|| io::Error::other(format!("no link has direct_ip.imei {imei}")))
    }
}
