//! Bit streams, and the codes of the fields that both frames and payloads have.

pub mod attachment;
pub mod bits;
pub mod field_model;
pub mod fields;
pub mod relation;
pub mod user_code;
