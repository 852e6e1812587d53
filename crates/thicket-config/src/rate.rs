//! The `bps` field of a link, a modem or a net.

use serde::de::Error;
use serde::{Deserialize, Deserializer};
use toml::Value;

/// A lower value is taken for a rate in kbit/s. At this rate a frame of the default size lasts 86 s.
pub const MIN_BPS: u32 = 25;

pub(super) fn deserialize_bps<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u32, D::Error> {
    let value = Value::deserialize(deserializer)?;
    let number = value.as_float().or(value.as_integer().map(|number| number as f64)).unwrap_or(f64::NAN);
    if number.fract() == 0.0 && (f64::from(MIN_BPS)..=f64::from(u32::MAX)).contains(&number) {
        return Ok(number as u32);
    }
    let advice = match number > 0.0 && number < 1000.0 {
        true => format!("for {number} kbit/s, write {}", (number * 1000.0).round()),
        false => "for example, write 1200".to_owned(),
    };
    let rule = format_args!("a whole number of bits per second from {MIN_BPS} to {}", u32::MAX);
    Err(D::Error::custom(format_args!("bps is {value}, but must be {rule}; {advice}")))
}

pub(super) fn deserialize_optional_bps<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<u32>, D::Error> {
    deserialize_bps(deserializer).map(Some)
}
