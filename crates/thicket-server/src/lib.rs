//! The Thicket daemon: modem adapters, client APIs and web page. Start at [`Server`].

pub mod config;
pub mod driver;
pub mod files;
mod http;
pub mod keys;
mod links;
pub mod operator;
pub mod problems;
pub mod provision;
mod retention;
pub mod roster;
mod server;
pub mod testing;
pub mod text;

pub use server::{Server, ServerContext};
