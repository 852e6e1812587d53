//! Tests of the whole protocol in the simulator.

mod defective_nodes;
mod disk_loss;
mod faults;
mod healthy_network;
mod link_reports;
mod operations;
mod support;
mod tree_reports;
