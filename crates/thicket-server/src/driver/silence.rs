//! Keeps the radios silent for voice: in their quiet hours, and while somebody has paused them.

use std::time::Duration;

use thicket_core::Instant;

use super::{CallError, Driver, NodeHandle};
use crate::config::Hours;
use crate::files::{read_text, write_text};
use crate::status::RadioStatus;

pub const MAX_RADIO_PAUSE: Duration = Duration::from_secs(3600);
/// In the data directory. It has the Unix time in seconds at which the pause ends, so that a restart does not end it.
const PAUSE_FILE_NAME: &str = "radio-pause";

impl Driver {
    /// Returns the name and the quiet hours of the modem at `index`, and whether it is a radio.
    fn describe_modem(&self, index: usize) -> (&String, Option<&Hours>, bool) {
        let config = &self.files.config;
        match index.checked_sub(config.links.len()).map(|net| &config.nets[net]) {
            Some(net) => (&net.name, net.quiet_hours.as_ref(), true),
            None => {
                (&config.links[index].name, config.links[index].quiet_hours.as_ref(), config.links[index].is_radio())
            }
        }
    }

    fn is_quiet_now(&self, quiet_hours: Option<&Hours>) -> bool {
        quiet_hours.is_some_and(|hours| hours.contains_time(self.clock.get_unix_time_ms() / 1000))
    }

    pub(super) fn is_silenced(&self, now: Instant, index: usize) -> bool {
        let (_, quiet_hours, is_radio) = self.describe_modem(index);
        is_radio && now < self.paused_until || self.is_quiet_now(quiet_hours)
    }

    pub(super) fn get_radio_status(&self, now: Instant) -> RadioStatus {
        let modems = (0..self.modems.len()).map(|index| self.describe_modem(index));
        RadioStatus {
            has_radio: modems.clone().any(|(.., is_radio)| is_radio),
            pause_s: (self.paused_until.max(now) - now).as_secs_f64().ceil() as u32,
            quiet_names: modems
                .filter(|(_, hours, _)| self.is_quiet_now(*hours))
                .map(|(name, ..)| name.clone())
                .collect(),
        }
    }

    /// An end that is too far ahead shows that the clock has stepped back, and is ignored.
    pub(super) fn load_pause(&mut self) {
        let text = read_text(&self.files.config.data_directory.join(PAUSE_FILE_NAME)).unwrap_or_default();
        let rest =
            Duration::from_secs(text.parse().unwrap_or(0u64).saturating_sub(self.clock.get_unix_time_ms() / 1000));
        self.paused_until = self.clock.get_now() + if rest <= MAX_RADIO_PAUSE { rest } else { Duration::ZERO };
    }
}

impl NodeHandle {
    /// Replaces any earlier pause. `duration` is limited to [`MAX_RADIO_PAUSE`]. Also succeeds while storage fails.
    pub async fn pause_radio(&self, duration: Duration) -> Result<RadioStatus, CallError> {
        let duration = duration.min(MAX_RADIO_PAUSE);
        let pause = move |driver: &mut Driver, now: Instant| {
            tracing::info!(pause_s = duration.as_secs(), "the radio's pause was set");
            driver.paused_until = now + duration;
            let end_s = driver.clock.get_unix_time_ms() / 1000 + duration.as_secs();
            if let Err(error) =
                write_text(&driver.files.config.data_directory.join(PAUSE_FILE_NAME), &end_s.to_string())
            {
                tracing::warn!(error = format!("{error:#}"), "a restart would not keep the radio's pause");
            }
            driver.get_radio_status(now)
        };
        Ok(self.call_driver(pause).await?.0)
    }

    pub async fn get_radio_status(&self) -> Result<RadioStatus, CallError> {
        Ok(self.call_driver(|driver, now| driver.get_radio_status(now)).await?.0)
    }
}
