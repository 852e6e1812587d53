//! The error for a setting that is out of range.

/// A configuration value that is out of range.
#[derive(Debug, thiserror::Error)]
#[error("{field} is {value}, but must be {requirement}")]
pub struct ConfigError {
    pub field: String,
    pub value: String,
    pub requirement: String,
}

/// Returns an error built from the other arguments unless `is_valid`.
pub fn check_value(
    is_valid: bool,
    field: impl ToString,
    value: impl ToString,
    requirement: impl ToString,
) -> Result<(), ConfigError> {
    if is_valid {
        return Ok(());
    }
    Err(ConfigError { field: field.to_string(), value: value.to_string(), requirement: requirement.to_string() })
}
