//! Why the service refused a request.

use std::time::Duration;

use axum::http::StatusCode;
use thicket_core::directory::RoomError;
use thicket_core::{BusyReason, SendError, StorageError};
use thicket_forms::FormError;
use thicket_store::timeline::Cursor;

use crate::clock::Clock;
use crate::driver::CallError;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    Invalid(String),
    #[error("{0}")]
    InvalidForm(FormError),
    /// A value of a form's answer.
    #[error("{message}")]
    InvalidField { field: String, message: String },
    #[error("{0}")]
    TooLarge(String),
    #[error("the request has no `Authorization: Bearer TOKEN` header")]
    MissingToken,
    #[error("the token is unknown or was revoked")]
    UnknownToken,
    #[error("the user name or the password is incorrect")]
    IncorrectPassword,
    #[error("too many {requests}; retry in {} s", retry_after.as_secs_f64().ceil())]
    RateLimited { requests: &'static str, retry_after: Duration },
    #[error("{0}")]
    Forbidden(String),
    #[error("{0}")]
    NotFound(String),
    #[error("{0}")]
    Conflict(String),
    #[error("cursor \"{0}\" is from another server or from before this server lost data; read again from the start")]
    StaleCursor(Cursor),
    #[error("busy: {reason}")]
    Busy { reason: BusyReason, retry_after: Duration },
    #[error("{0}")]
    Unavailable(String),
    /// See [`Self::with_reason`].
    #[error("{error}")]
    Specific { error: Box<Self>, reason: &'static str },
}

impl Error {
    /// Adds a stable code, by which a client can explain this case in its user's language. The web page has the string
    /// `error.REASON` for it.
    pub fn with_reason(self, reason: &'static str) -> Self {
        Self::Specific { error: Box::new(self), reason }
    }

    /// `clock` converts the retry time to real time.
    pub(super) fn from_send_error(error: SendError, clock: &Clock) -> Self {
        match error {
            SendError::Busy { reason, retry_after } => {
                Self::Busy { reason, retry_after: clock.convert_to_real(retry_after) }
            }
            SendError::Room(error) => error.into(),
            SendError::InvalidDraft(message) => Self::Invalid(message),
            SendError::Storage(error) => error.into(),
        }
    }

    pub fn get_status_code(&self) -> StatusCode {
        match self {
            Self::Invalid(_) | Self::InvalidForm(_) | Self::InvalidField { .. } => StatusCode::BAD_REQUEST,
            Self::TooLarge(_) => StatusCode::PAYLOAD_TOO_LARGE,
            Self::MissingToken | Self::UnknownToken => StatusCode::UNAUTHORIZED,
            Self::IncorrectPassword | Self::Forbidden(_) => StatusCode::FORBIDDEN,
            Self::NotFound(_) => StatusCode::NOT_FOUND,
            Self::Conflict(_) => StatusCode::CONFLICT,
            Self::StaleCursor(_) => StatusCode::GONE,
            Self::RateLimited { .. } | Self::Busy { .. } => StatusCode::TOO_MANY_REQUESTS,
            Self::Unavailable(_) => StatusCode::SERVICE_UNAVAILABLE,
            Self::Specific { error, .. } => error.get_status_code(),
        }
    }

    /// Returns the value of the `Retry-After` header, which is at least 1.
    pub fn get_retry_after_s(&self) -> Option<u64> {
        match self {
            Self::RateLimited { retry_after, .. } | Self::Busy { retry_after, .. } => {
                Some((retry_after.as_secs_f64().ceil() as u64).max(1))
            }
            Self::Specific { error, .. } => error.get_retry_after_s(),
            _ => None,
        }
    }
}

impl From<StorageError> for Error {
    fn from(error: StorageError) -> Self {
        Self::Unavailable(error.to_string())
    }
}

impl From<CallError> for Error {
    fn from(error: CallError) -> Self {
        Self::Unavailable(error.to_string())
    }
}

impl From<tokio::task::JoinError> for Error {
    fn from(error: tokio::task::JoinError) -> Self {
        Self::Unavailable(error.to_string())
    }
}

impl From<RoomError> for Error {
    fn from(error: RoomError) -> Self {
        use RoomError::*;
        let (build_error, reason): (fn(String) -> Self, _) = match error {
            InvalidName(_) => (Self::Invalid, Some("invalid_name")),
            OpenRoom | DirectRoom | SignedDirectRoom | PrivateFormRoom | TooManyMembers => (Self::Invalid, None),
            UnknownRoom => (Self::NotFound, None),
            UnknownServer(_) => (Self::NotFound, Some("unknown_server")),
            UnknownUser(_) => (Self::NotFound, Some("unknown_user")),
            ServerNotInRoom | NotMember(_) | NotInvited(_) | SeededAdministrator => (Self::Forbidden, None),
            Removed(_) => (Self::Forbidden, Some("removed")),
            NotAdministrator(_) => (Self::Forbidden, Some("not_administrator")),
            NotPoster(_) => (Self::Forbidden, Some("not_poster")),
            UnknownTarget(_) => (Self::NotFound, Some("unknown_message")),
            NormalDirectRoom => (Self::Conflict, None),
            Withdrawn(_) => (Self::Conflict, Some("withdrawn")),
            NotAuthor(..) => (Self::Forbidden, Some("not_author")),
            Unreachable(_) => (Self::Conflict, Some("unreachable_user")),
            Closed => (Self::Unavailable, Some("private_rooms_closed")),
        };
        reason.into_iter().fold(build_error(error.to_string()), Self::with_reason)
    }
}
