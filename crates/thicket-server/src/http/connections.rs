//! Bounds the number of client connections, and how long one may go without reading.
//!
//! A new connection is never refused, since a client that held all others would then lock everybody out. Instead, of whoever has the
//! most, the one that has been idle for longest is closed. A connection belongs to its address until a request on it has a valid token.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::future::{Ready, ready};
use std::io;
use std::net::IpAddr;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use axum::Extension;
use axum::http::Extensions;
use axum::middleware::AddExtension;
use axum_server::accept::Accept;
use rustix::process::{Resource, getrlimit};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::Sleep;
use tokio_util::sync::{CancellationToken, WaitForCancellationFutureOwned};
use tower_layer::Layer;

use crate::mutex::lock_mutex;
use crate::service::Session;

const MAX_CONNECTION_COUNT: usize = 4096;
/// The limit for each user, and for all connections that have had no valid token.
const MAX_GROUP_CONNECTION_COUNT: usize = 1024;
/// The file descriptors that the database and the links may need. If the process has few, they get half.
const RESERVED_FILE_COUNT: u64 = 256;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Owner {
    Address(IpAddr),
    /// `None` is a service token.
    User(Option<Arc<str>>),
}

#[derive(Clone)]
struct Connection {
    /// Cancelling it closes the connection.
    token: CancellationToken,
    /// When it was opened or last written to. An event stream is written to at least every 15 s.
    used_at: Arc<Mutex<Instant>>,
}

impl Connection {
    fn new() -> Self {
        Self { token: CancellationToken::new(), used_at: Arc::new(Mutex::new(Instant::now())) }
    }
}

#[derive(Default)]
struct Registry {
    next_id: u64,
    owners: HashMap<u64, Owner>,
    /// Each owner's connections by ID, which is their order of age.
    connections: HashMap<Owner, BTreeMap<u64, Connection>>,
}

impl Registry {
    fn remove_connection(&mut self, id: u64) -> Option<Connection> {
        let owner = self.owners.remove(&id)?;
        let connections = self.connections.get_mut(&owner)?;
        let connection = connections.remove(&id);
        if connections.is_empty() {
            self.connections.remove(&owner);
        }
        connection
    }

    fn insert_connection(&mut self, id: u64, owner: Owner, connection: Connection) {
        self.connections.entry(owner.clone()).or_default().insert(id, connection);
        self.owners.insert(id, owner.clone());
        match owner {
            Owner::Address(_) => {
                self.enforce_limit(MAX_GROUP_CONNECTION_COUNT, |other| matches!(other, Owner::Address(_)))
            }
            Owner::User(Some(_)) => self.enforce_limit(MAX_GROUP_CONNECTION_COUNT, |other| *other == owner),
            Owner::User(None) => {}
        }
    }

    /// Closes one connection if the owners that satisfy `is_counted` have more than `limit`.
    fn enforce_limit(&mut self, limit: usize, is_counted: impl Fn(&Owner) -> bool) {
        if self.owners.len() <= limit {
            return;
        }
        let groups = self.connections.iter().filter(|(owner, _)| is_counted(owner)).map(|(_, connections)| connections);
        if groups.clone().map(BTreeMap::len).sum::<usize>() > limit
            && let Some(group) = groups.max_by_key(|group| (group.len(), Reverse(group.keys().next())))
            && let Some((&id, _)) = group.iter().min_by_key(|(_, connection)| *lock_mutex(&connection.used_at))
            && let Some(connection) = self.remove_connection(id)
        {
            connection.token.cancel();
        }
    }
}

/// In the extensions of each request.
#[derive(Clone)]
pub(crate) struct ConnectionHandle {
    registry: Arc<Mutex<Registry>>,
    id: u64,
}

/// Counts the connection of a request with `extensions` as one of the user of `session`.
pub(crate) fn assign_connection(extensions: &Extensions, session: &Session) {
    let Some(ConnectionHandle { registry, id }) = extensions.get() else { return };
    let owner = Owner::User(session.device.as_ref().and(session.get_user().ok()).cloned());
    let mut registry = lock_mutex(registry);
    if registry.owners.get(id) != Some(&owner)
        && let Some(connection) = registry.remove_connection(*id)
    {
        registry.insert_connection(*id, owner, connection);
    }
}

#[derive(Clone)]
pub(crate) struct LimitingAcceptor {
    registry: Arc<Mutex<Registry>>,
    write_timeout: Duration,
}

impl LimitingAcceptor {
    /// A connection is closed if its client reads nothing for `write_timeout` while there is more to send.
    pub fn new(write_timeout: Duration) -> Self {
        Self { registry: Arc::default(), write_timeout }
    }

    fn register_stream(&self, stream: TcpStream) -> io::Result<LimitedStream> {
        stream.set_nodelay(true)?;
        let (address, connection) = (stream.peer_addr()?.ip().to_canonical(), Connection::new());
        let file_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let available_count = file_limit - RESERVED_FILE_COUNT.min(file_limit / 2);
        let mut registry = lock_mutex(&self.registry);
        registry.next_id += 1;
        let id = registry.next_id;
        registry.insert_connection(id, Owner::Address(address), connection.clone());
        registry.enforce_limit(available_count.min(MAX_CONNECTION_COUNT as u64) as usize, |_| true);
        Ok(LimitedStream {
            stream,
            handle: ConnectionHandle { registry: self.registry.clone(), id },
            eviction: Box::pin(connection.token.cancelled_owned()),
            used_at: connection.used_at,
            write_timeout: self.write_timeout,
            write_deadline: None,
        })
    }
}

impl<S> Accept<TcpStream, S> for LimitingAcceptor {
    type Stream = LimitedStream;
    type Service = AddExtension<S, ConnectionHandle>;
    type Future = Ready<io::Result<(Self::Stream, Self::Service)>>;

    fn accept(&self, stream: TcpStream, service: S) -> Self::Future {
        ready(self.register_stream(stream).map(|stream| {
            let service = Extension(stream.handle.clone()).layer(service);
            (stream, service)
        }))
    }
}

pub(crate) struct LimitedStream {
    stream: TcpStream,
    handle: ConnectionHandle,
    eviction: Pin<Box<WaitForCancellationFutureOwned>>,
    used_at: Arc<Mutex<Instant>>,
    write_timeout: Duration,
    /// Set while a write is blocked.
    write_deadline: Option<Pin<Box<Sleep>>>,
}

impl LimitedStream {
    fn check_eviction(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        match self.eviction.as_mut().poll(context) {
            Poll::Ready(()) => Err(io::Error::other("the connection exceeds the limit")),
            Poll::Pending => Ok(()),
        }
    }
}

impl Drop for LimitedStream {
    fn drop(&mut self) {
        lock_mutex(&self.handle.registry).remove_connection(self.handle.id);
        if self.write_deadline.is_some() {
            // Otherwise the kernel keeps the unsent megabytes.
            self.stream.set_zero_linger().ok();
        }
    }
}

impl AsyncRead for LimitedStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.check_eviction(context)?;
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for LimitedStream {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.check_eviction(context)?;
        if let result @ Poll::Ready(_) = Pin::new(&mut self.stream).poll_write(context, bytes) {
            self.write_deadline = None;
            *lock_mutex(&self.used_at) = Instant::now();
            return result;
        }
        let timeout = self.write_timeout;
        ready!(self.write_deadline.get_or_insert_with(|| Box::pin(tokio::time::sleep(timeout))).as_mut().poll(context));
        Poll::Ready(Err(io::ErrorKind::TimedOut.into()))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;

    use super::*;

    #[test]
    fn limit_closes_only_the_oldest_connections_of_the_largest_owner() {
        let (user, [phone, flood]) =
            (Owner::User(Some("amina".into())), [1, 2].map(|host| Owner::Address([10, 0, 0, host].into())));
        let owners = [user, phone].into_iter().chain(std::iter::repeat_n(flood, MAX_GROUP_CONNECTION_COUNT + 1));
        let (mut registry, mut connections) = (Registry::default(), Vec::new());
        for (id, owner) in (0..).zip(owners) {
            connections.push(Connection::new());
            registry.insert_connection(id, owner, connections[id as usize].clone());
        }
        assert_eq!(Vec::from_iter((0..connections.len()).filter(|&id| connections[id].token.is_cancelled())), [2, 3]);
    }

    #[tokio::test]
    async fn limit_closes_an_idle_connection_before_an_older_stream() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (acceptor, mut clients, mut streams) =
            (LimitingAcceptor::new(Duration::from_secs(120)), Vec::new(), Vec::new());
        for _ in 0..2 {
            clients.push(TcpStream::connect(listener.local_addr().unwrap()).await.unwrap());
            streams.push(acceptor.register_stream(listener.accept().await.unwrap().0).unwrap());
        }
        streams[0].write_all(b":\n\n").await.unwrap();
        lock_mutex(&acceptor.registry).enforce_limit(1, |_| true);
        assert_eq!([streams[0].write(b":").await.is_ok(), streams[1].write(b":").await.is_ok()], [true, false]);
    }

    #[tokio::test]
    async fn write_fails_if_the_client_never_reads() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let _client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let acceptor = LimitingAcceptor::new(Duration::from_millis(50));
        let mut stream = acceptor.register_stream(listener.accept().await.unwrap().0).unwrap();
        let error = loop {
            if let Err(error) = stream.write_all(&[0; 65536]).await {
                break error;
            }
        };
        assert_eq!(error.kind(), io::ErrorKind::TimedOut);
        drop(stream);
        assert!(lock_mutex(&acceptor.registry).connections.is_empty());
    }
}
