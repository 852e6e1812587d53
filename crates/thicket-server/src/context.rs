//! The handles of a running server.

use std::sync::Arc;

use thicket_core::ServerId;
use thicket_store::ReaderPool;
use tokio_util::sync::CancellationToken;

use crate::config::ServerConfig;
use crate::driver::NodeHandle;
use crate::text::TextCodec;

/// What the client APIs and the operator's endpoints share.
#[derive(Clone)]
pub struct ServerContext {
    /// The configuration file, without the later changes of links and nets.
    pub config: Arc<ServerConfig>,
    pub server_id: ServerId,
    pub node: NodeHandle,
    pub readers: ReaderPool,
    pub codec: Arc<TextCodec>,
    /// Cancelled when the server begins to shut down.
    pub shutdown: CancellationToken,
}
