//! Tests of the whole protocol in the simulator.

mod allowances;
mod catch_up;
mod defective_nodes;
mod disk_loss;
mod faults;
mod forwarding;
mod gaps;
mod healthy_network;
mod healthy_path;
mod hints;
mod link_reports;
mod nets;
mod operations;
mod overload;
mod relations;
mod repair;
mod request_in_gap;
mod restarts;
mod room_recovery;
mod scale;
mod shared_modems;
mod spreading;
mod support;
mod surveys;
mod tree_reports;
mod urgent_only;
