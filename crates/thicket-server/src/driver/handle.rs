//! How other threads reach the node.

use std::net::SocketAddr;
use std::sync::Arc;

use thicket_core::{Event, Instant, StorageError};
use tokio::sync::{Semaphore, broadcast, mpsc, oneshot, watch};

use super::inputs::InputSender;
use super::{Clock, Driver, SqliteNode};
use crate::links::{ReceivedFrame, SharedSocket};
use crate::roster::Roster;

/// The most inputs that may wait for the node's thread. Further callers wait in order of arrival.
const MAX_QUEUED_INPUTS: usize = 1024;

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum CallError {
    /// The transaction was rolled back.
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error("the server is shutting down")]
    Stopped,
}

/// Receives the outcome of the commit that follows a call.
pub(super) type Completion = Box<dyn FnOnce(Result<(), StorageError>)>;
type Operation = Box<dyn FnOnce(&mut Driver, Instant) -> Completion + Send>;

pub(super) enum Input {
    Frame(ReceivedFrame),
    UdpDatagram { socket: Arc<SharedSocket>, source: SocketAddr, datagram: Vec<u8> },
    Call(Operation),
    Stop,
}

/// A cloneable handle to the node's thread.
#[derive(Clone)]
pub struct NodeHandle {
    inputs: Arc<InputSender>,
    queue_permits: Arc<Semaphore>,
    events: broadcast::WeakSender<Event>,
    roster: watch::Receiver<Arc<Roster>>,
    pub(super) rooms: Arc<super::rooms::PublishedRooms>,
    clock: Arc<Clock>,
}

impl NodeHandle {
    pub(super) fn new(driver: &Driver, inputs: InputSender) -> Self {
        Self {
            inputs: Arc::new(inputs),
            queue_permits: Arc::new(Semaphore::new(MAX_QUEUED_INPUTS)),
            events: driver.events.downgrade(),
            roster: driver.roster.subscribe(),
            rooms: driver.rooms.clone(),
            clock: driver.clock.clone(),
        }
    }

    /// Runs `operation` on the node's thread and returns its result once its writes are durable. Concurrent calls
    /// share a commit. Dropping the future does not cancel a queued operation.
    pub async fn call<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut SqliteNode, Instant) -> T + Send + 'static,
    ) -> Result<T, CallError> {
        let (value, commit_result) = self.call_driver(|driver, now| operation(&mut driver.node, now)).await?;
        Ok(commit_result.map(|()| value)?)
    }

    /// Like [`Self::call`], but also returns the result while storage fails. For reads such as `get_status`.
    pub async fn inspect<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&SqliteNode, Instant) -> T + Send + 'static,
    ) -> Result<T, CallError> {
        Ok(self.call_driver(|driver, now| operation(&driver.node, now)).await?.0)
    }

    /// Returns later events except `HintsDropped`, each after its commit. A receiver that lags reads the timeline.
    pub fn subscribe_events(&self) -> broadcast::Receiver<Event> {
        self.events.upgrade().map_or_else(|| broadcast::channel(1).1, |events| events.subscribe())
    }

    /// Returns the roster with every update that has been applied.
    pub fn get_roster(&self) -> Arc<Roster> {
        self.roster.borrow().clone()
    }

    pub fn get_clock(&self) -> &Clock {
        &self.clock
    }

    /// Returns the result of `operation` and the outcome of the commit that followed it.
    pub(super) async fn call_driver<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut Driver, Instant) -> T + Send + 'static,
    ) -> Result<(T, Result<(), StorageError>), CallError> {
        let (sender, receiver) = oneshot::channel();
        self.send_input(Input::Call(Box::new(|driver, now| {
            let value = operation(driver, now);
            Box::new(|commit_result| drop(sender.send((value, commit_result))))
        })))
        .await;
        receiver.await.map_err(|_| CallError::Stopped)
    }

    /// Passes what the devices receive to the node's thread. It never ends.
    pub(crate) async fn forward_frames(self, mut frames: mpsc::Receiver<ReceivedFrame>) -> anyhow::Result<()> {
        while let Some(frame) = frames.recv().await {
            self.send_input(Input::Frame(frame)).await;
        }
        std::future::pending().await
    }

    /// Makes the node's thread commit the inputs queued so far and exit.
    pub(crate) fn request_stop(&self) {
        self.inputs.send_input(Input::Stop, None);
    }

    /// Drops `input` if the node's thread has exited.
    async fn send_input(&self, input: Input) {
        let permit = self.queue_permits.clone().acquire_owned().await.expect("the semaphore is never closed");
        self.inputs.send_input(input, Some(permit));
    }
}
