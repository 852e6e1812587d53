//! What the protocol and the directory of rooms share: messages, configuration, storage and the codes of fields.

#![forbid(unsafe_code)]

pub mod audience;
pub mod config;
pub mod config_error;
pub mod copy_on_write;
pub mod federation;
pub mod message;
pub mod range_set;
pub mod room_set;
pub mod storage;
pub mod time;
pub mod wire;
