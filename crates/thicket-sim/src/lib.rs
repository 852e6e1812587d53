//! Simulator, fuzzer, promise checker and reports.

pub mod analysis;
pub mod baseline;
pub mod checker;
pub mod fuzz;
pub mod generator;
pub mod history;
pub mod lag;
pub mod latency;
pub mod node_config;
pub mod progress;
pub mod recorder;
pub mod report;
pub mod simulator;
pub mod table;

use thicket_netem::event_queue;
pub use thicket_netem::{fault_schedule, input, link_model, scenario};
