//! Forms, the code of their answers and their totals, without I/O. `docs/protocol/forms.md` specifies the messages.
//!
//! A coordinator's [`FormFile`] becomes a [`Version`], which every server keeps. The [`Catalog`] groups the versions into
//! [`Form`]s. An [`Answer`] names its version, and is read only with that. [`select_current`] drops the answers that later
//! ones have replaced, and [`PeriodSummary`] adds up the rest.

#![forbid(unsafe_code)]

mod answer;
mod catalog;
mod definition;
mod error;
mod file;
pub mod fuzzing;
mod numbers;
mod order;
mod records;
mod schedule;
#[cfg(test)]
mod tests;
mod totals;
mod values;

pub use answer::{Answer, Body, KEY_BYTES, Key, StateChange, Value};
pub use catalog::{Catalog, Column, Form, StoredVersion};
pub use definition::{Choice, Definition, Field, FieldKind, Isolation, Label, Version};
pub use error::{FormError, Refusal};
pub use file::{FormFile, MAX_FILE_BYTES, TEMPLATES};
pub use numbers::Position;
pub use order::{Arrival, CompareSendOrder};
pub use records::{Record, list_records};
pub use schedule::Schedule;
pub use totals::{PeriodSummary, Received, Total, select_current};
pub use values::{FieldError, MAX_TEXT_BYTES, ValueError, parse_values, split_texts};
