//! Tests of whole servers in this process, with real sockets and databases.

mod accounts;
mod client;
mod configuration;
mod counters;
mod damage;
mod delivery;
mod federation;
mod fixture;
mod forwarded;
mod logins;
mod matrix;
mod matrix_specification;
mod messages;
mod net_provisioning;
mod operator;
mod previews;
mod provisioning;
mod reading;
mod restored_rooms;
mod room_authority;
mod rooms;
mod roster_conflicts;
mod storage;
mod support;
mod udp_links;
mod upgrade;
