//! The parameters of a subscription. Each has several names, in any case, and is a header or a query parameter.

use axum::http::HeaderMap;
use jiff::{Span, SpanRelativeTo};

use super::events::{Event, parse_alert_id};
use crate::service::{Error, Replay, Result};

/// The length of the IDs that ntfy's own server assigns.
const FOREIGN_ID_BYTES: usize = 12;

pub struct Parameters {
    pub replay: Replay,
    pub is_poll: bool,
    pub filter: Filter,
}

pub struct Filter {
    id: Option<String>,
    message: Option<String>,
    title: Option<String>,
    /// A message needs one of these, if there are any.
    priorities: Vec<u8>,
    /// A message needs all of these.
    tags: Vec<String>,
}

fn parse_since(text: &str, now_ms: u64) -> Result<Replay> {
    let parse_duration = || {
        let duration = text.parse::<Span>().ok()?.to_duration(SpanRelativeTo::days_are_24_hours()).ok()?;
        Some(Replay::SinceMs(now_ms.saturating_sub(duration.as_millis().try_into().ok()?)))
    };
    let is_foreign_id = text.len() == FOREIGN_ID_BYTES && text.bytes().all(|byte| byte.is_ascii_alphanumeric());
    let replay = match text {
        "all" => Some(Replay::SinceMs(0)),
        "latest" => Some(Replay::Latest),
        "none" => Some(Replay::Nothing),
        _ if let Some(id) = parse_alert_id(text) => Some(Replay::AfterId(id)),
        _ if is_foreign_id => Some(Replay::SinceMs(0)),
        _ if let Ok(time_s) = text.parse::<u64>() => Some(Replay::SinceMs(time_s.saturating_mul(1000))),
        _ => parse_duration(),
    };
    replay.ok_or_else(|| {
        Error::Invalid(format!(
            "since is {text:?}, but must be all, latest, none, a message's ID, a Unix time or a duration such as 10m"
        ))
    })
}

fn parse_priority(text: &str) -> Result<u8> {
    match &*text.to_lowercase() {
        "1" | "min" => Ok(1),
        "2" | "low" => Ok(2),
        "3" | "default" => Ok(3),
        "4" | "high" => Ok(4),
        "5" | "max" | "urgent" => Ok(5),
        _ => Err(Error::Invalid(format!(
            "priority is {text:?}, but must be 1 to 5, min, low, default, high, max or urgent"
        ))),
    }
}

fn split_list(text: Option<&str>) -> impl Iterator<Item = &str> {
    text.unwrap_or_default().split(',').map(str::trim).filter(|element| !element.is_empty())
}

impl Parameters {
    pub fn parse(query: &[(String, String)], headers: &HeaderMap, now_ms: u64) -> Result<Self> {
        // Browsers and proxies send a `Priority` header of another meaning, such as `u=1, i`.
        let is_http_priority =
            |&(name, value): &(&str, &str)| name == "priority" && (value.starts_with("u=") || value == "i");
        let headers =
            headers.iter().filter_map(|(name, value)| Some((name.as_str(), str::from_utf8(value.as_bytes()).ok()?)));
        let pairs =
            headers.filter(|pair| !is_http_priority(pair)).chain(query.iter().map(|(name, value)| (&**name, &**value)));
        let pairs = Vec::from_iter(pairs.map(|(name, value)| (name.to_lowercase(), value.trim())));
        let find_value = |names: &[&str]| {
            pairs.iter().find(|(name, value)| names.contains(&&**name) && !value.is_empty()).map(|&(_, value)| value)
        };
        let is_poll = find_value(&["poll", "x-poll", "po"])
            .is_some_and(|value| ["1", "yes", "true"].contains(&&*value.to_lowercase()));
        let replay = match find_value(&["since", "x-since", "si"]) {
            Some(text) => parse_since(text, now_ms)?,
            None if is_poll => Replay::SinceMs(0),
            // ntfy's own server replays nothing here, and its command line, which never sends `since`, then misses messages.
            None => Replay::Unsent,
        };
        let filter = Filter {
            id: find_value(&["id", "x-id"]).map(str::to_owned),
            message: find_value(&["message", "x-message", "m"]).map(str::to_owned),
            title: find_value(&["title", "x-title", "t"]).map(str::to_owned),
            priorities: split_list(find_value(&["priority", "x-priority", "prio", "p"]))
                .map(parse_priority)
                .collect::<Result<_>>()?,
            tags: split_list(find_value(&["tags", "x-tags", "tag", "ta"])).map(str::to_owned).collect(),
        };
        Ok(Self { replay, is_poll, filter })
    }
}

impl Filter {
    pub fn accepts_event(&self, event: &Event) -> bool {
        let Some(notification) = &event.notification else { return true };
        let texts = [(&self.id, &event.id), (&self.message, &notification.message), (&self.title, &notification.title)];
        texts.iter().all(|(expected, actual)| expected.as_ref().is_none_or(|expected| expected == *actual))
            && (self.priorities.is_empty() || self.priorities.contains(&notification.priority))
            && self.tags.iter().all(|tag| notification.tags.contains(&&**tag))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW_MS: u64 = 1_800_000_000_000;

    #[test]
    fn since_has_every_form_of_ntfy() {
        for (text, expected) in [
            ("all", Some(Replay::SinceMs(0))),
            ("latest", Some(Replay::Latest)),
            ("none", Some(Replay::Nothing)),
            ("1645970742", Some(Replay::SinceMs(1_645_970_742_000))),
            ("10m", Some(Replay::SinceMs(NOW_MS - 600_000))),
            ("1h30m", Some(Replay::SinceMs(NOW_MS - 5_400_000))),
            ("1d", Some(Replay::SinceMs(NOW_MS - 86_400_000))),
            ("m000000000ff", Some(Replay::AfterId(255))),
            ("m000000000ff0123456789ab", Some(Replay::AfterId(255))),
            ("nFS3knfcQ1xe", Some(Replay::SinceMs(0))),
            ("-10m", None),
            ("yesterday", None),
        ] {
            assert_eq!(parse_since(text, NOW_MS).ok(), expected, "{text}");
        }
    }

    #[test]
    fn priority_header_of_a_browser_is_no_filter() {
        let headers = HeaderMap::from_iter([("priority".parse().unwrap(), "u=1, i".parse().unwrap())]);
        let query = [("P".to_owned(), "high, 5".to_owned())];
        assert_eq!(Parameters::parse(&query, &headers, NOW_MS).unwrap().filter.priorities, [4, 5]);
    }

    proptest::proptest! {
        #[test]
        fn since_is_parsed_or_named_in_the_error(text in "m?[-+0-9a-fhmsyé ]{0,24}|.*") {
            if let Err(error) = parse_since(&text, NOW_MS) {
                assert!(error.to_string().contains(&format!("{text:?}")));
            }
        }
    }
}
