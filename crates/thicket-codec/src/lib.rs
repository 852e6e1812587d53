//! Text model, entropy coder and trainer for short messages.
//!
//! Each message is coded alone with a frozen model, in integer arithmetic, so that every machine produces the same
//! bits. The decoder needs the exact `bit_count`, which also marks the end of the text.
//!
//! ```
//! let model = thicket_codec::Model::get_builtin();
//! let coded = model.encode("Convoy 7 arrives at 14:35")?;
//! assert_eq!(model.decode(&coded.bytes, coded.bit_count)?, "Convoy 7 arrives at 14:35");
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod arithmetic;
mod counts;
mod error;
mod file_format;
mod fixed_point;
#[cfg(any(test, fuzzing))]
pub mod fuzzing;
mod mixer;
mod model;
mod network;
mod normalization;
mod predictor;
mod trainer;
mod vocabulary;

pub use error::{DecodeError, EncodeError, FormatError, ModelError, TrainError};
pub use file_format::ModelId;
pub use model::{CodedText, Model};
pub use trainer::{MAX_ARCHIVE_BYTES, MIN_ARCHIVE_MESSAGES, TrainOptions, train_model};

/// The longest text that can be coded, in bytes of UTF-8.
pub const MAX_TEXT_BYTES: usize = 8192;

/// Upper bound of [`CodedText::bit_count`]. A text of `n` bytes takes at most `8 * n + 16` bits.
pub const MAX_CODED_BITS: usize = MAX_TEXT_BYTES * 8 + 16;
