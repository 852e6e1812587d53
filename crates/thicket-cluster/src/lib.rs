//! Runs real servers behind the link emulator: `thicket cluster`, `thicket emulate` and `thicket demo`.

pub mod cluster;
pub mod demo;
pub mod emulator;
pub mod interrupt;
