//! Why a definition, or a period, is refused.

use serde::Serialize;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct FormError {
    pub message: String,
    /// `None` for an error that the web page's editor cannot produce, such as a syntax error.
    pub refusal: Option<Refusal>,
}

/// The cause of a [`FormError`] as data, which a client translates. The web page has the string `refusal.CODE` for each variant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "code", rename_all = "snake_case")]
pub enum Refusal {
    LabelLength {
        text: String,
        limit: usize,
    },
    ControlCharacter {
        text: String,
    },
    FieldCount {
        limit: usize,
    },
    /// The first field has the `field_number` 1.
    ChoiceCount {
        field_number: usize,
        limit: usize,
    },
    StateCount {
        limit: usize,
    },
    CollectorCount {
        user_limit: usize,
        camp_limit: usize,
    },
    InvalidCollector {
        address: String,
    },
    UnknownCamp {
        camp: String,
    },
    InvalidOffset {
        offset: String,
    },
    FormSize {
        bytes: usize,
        limit: usize,
    },
    ChangedSchedule {
        name: String,
    },
    NoVersionNumber,
}

impl FormError {
    pub(crate) fn new(message: String) -> Self {
        Self { message, refusal: None }
    }

    pub(crate) fn with_refusal(self, refusal: Refusal) -> Self {
        Self { refusal: Some(refusal), ..self }
    }
}

/// Returns a [`FormError`] with the formatted message unless `condition` holds.
macro_rules! ensure {
    ($condition:expr $(=> $refusal:expr)?, $($message:tt)*) => {
        if !$condition {
            return Err($crate::FormError::new(format!($($message)*))$(.with_refusal($refusal))?);
        }
    };
}
pub(crate) use ensure;
