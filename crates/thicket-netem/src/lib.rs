//! Scenarios, and the model of links, modems and faults that the simulator and the emulator share.

pub mod event_queue;
pub mod fault_schedule;
pub mod input;
pub mod link_model;
pub mod scenario;
