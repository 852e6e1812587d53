//! The Thicket daemon: modem adapters, client APIs and web page. Start at [`Server`].

pub mod accounts;
mod api;
mod clients;
mod clock;
pub mod config;
pub mod connections;
mod context;
pub mod driver;
pub mod files;
mod http;
pub mod keys;
mod links;
pub mod loaded_config;
mod matrix;
mod mutex;
mod ntfy;
pub mod operator;
pub mod problems;
pub mod provision;
mod repair;
mod retention;
mod room_names;
pub mod roster;
mod server;
mod service;
pub mod spreadsheet;
pub mod status;
pub mod testing;
pub mod text;
mod validation;
mod web;

#[cfg(fuzzing)]
pub use connections::fuzzing::check_link_request;
pub use context::ServerContext;
#[cfg(fuzzing)]
pub use links::ardop::fuzzing::check_ardop_streams;
#[cfg(fuzzing)]
pub use links::at::fuzzing::check_at_stream;
#[cfg(fuzzing)]
pub use links::dial::fuzzing::check_dial_streams;
#[cfg(fuzzing)]
pub use links::kiss::fuzzing::{check_ax25_header, check_kiss_stream};
#[cfg(fuzzing)]
pub use links::sbd::fuzzing::check_sbd_input;
pub use server::Server;
pub use service::camps;
