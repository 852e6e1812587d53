//! Tests of whole servers in this process, with real sockets and databases.

mod accounts;
mod client;
mod configuration;
mod counters;
mod federation;
mod fixture;
mod forwarded;
mod logins;
mod matrix;
mod messages;
mod net_provisioning;
mod operator;
mod provisioning;
mod restored_rooms;
mod rooms;
mod roster_conflicts;
mod storage;
mod support;
