//! Link model, simulator, emulator, promise checker and reports.

pub mod history;
pub mod input;
pub mod link_model;
pub mod scenario;
