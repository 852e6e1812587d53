//! Tests of whole servers in this process, with real sockets and databases.

mod configuration;
mod federation;
mod operator;
mod provisioning;
mod storage;
mod support;
