//! Link model, simulator, emulator, promise checker and reports.

pub mod analysis;
pub mod checker;
pub mod cluster;
pub mod demo;
pub mod emulator;
mod event_queue;
pub mod fault_schedule;
pub mod fuzz;
pub mod generator;
pub mod heap;
pub mod history;
pub mod input;
pub mod interrupt;
pub mod latency;
pub mod link_model;
pub mod node_config;
pub mod progress;
pub mod recorder;
pub mod report;
pub mod scenario;
pub mod simulator;
pub mod table;
