//! Decides when a transmitter may be offered the next datagram.

pub mod allowance;
pub mod modem;
pub mod pacer;
pub mod turns;
