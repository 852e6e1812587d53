//! Decides which frames have arrived and which are lost, rebuilds lost frames, and notices a silent peer.

pub mod liveness;
pub mod parity;
pub mod receive_window;
pub mod send_window;
pub mod tail_probe;
