//! Searches the rooms that a user has joined.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::{Duration, Instant};

use thicket_store::rusqlite::{self, Connection};
use thicket_store::search::{QUOTATION_MARKS, SearchQuery, SearchVisitor, fold_text, scan_timeline};
use thicket_store::timeline::{self, Cursor};
use tokio::sync::Semaphore;

use super::history::MAX_PAGE_BYTES;
use super::{Entry, Error, Feed, History, Item, MessageView, Result, Rooms, Selection, Session, ViewCache};

const MAX_QUERY_BYTES: usize = 512;
const MAX_TERM_COUNT: usize = 16;
/// A request then returns what it has found, with a cursor, so that no snapshot stays open for long.
const SCAN_TIMEOUT: Duration = Duration::from_secs(1);
/// More searches wait, so that they leave threads and cores for sending and reading.
const MAX_CONCURRENT_SCANS: usize = 2;

pub struct SearchRequest {
    pub text: String,
    pub selection: Selection,
    /// `None` starts at the last message.
    pub from: Option<Cursor>,
    pub limit: usize,
    /// A further condition on the results.
    pub predicate: Box<dyn Fn(&MessageView) -> bool + Send + Sync>,
}

#[derive(Default)]
pub struct SearchPage {
    /// The last arrival first. Previews are included.
    pub messages: Vec<MessageView>,
    /// `None` if no older message matches.
    pub next: Option<Cursor>,
    /// The messages that were skipped because they are not yet decoded.
    pub unsearched_count: u64,
}

/// Splits `text` into folded words and quoted phrases.
pub fn parse_terms(text: &str) -> Result<Vec<String>> {
    let describe_error = |message| Err(Error::Invalid(message).with_reason("invalid_query"));
    if text.len() > MAX_QUERY_BYTES {
        return describe_error(format!("the query has {} bytes, but the limit is {MAX_QUERY_BYTES}", text.len()));
    }
    let mut terms = Vec::new();
    for (index, part) in text.split(QUOTATION_MARKS).map(fold_text).enumerate() {
        let is_phrase = index % 2 == 1;
        terms.extend(
            part.split(|character| character == ' ' && !is_phrase).filter(|term| !term.is_empty()).map(str::to_owned),
        );
    }
    if !(1..=MAX_TERM_COUNT).contains(&terms.len()) {
        return describe_error(format!("the query has {} terms, but must have 1 to {MAX_TERM_COUNT}", terms.len()));
    }
    Ok(terms)
}

pub struct Search {
    rooms: Arc<Rooms>,
    history: Arc<History>,
    feed: Arc<Feed>,
    scan_permits: Semaphore,
}

impl Search {
    pub(super) fn new(rooms: Arc<Rooms>, history: Arc<History>, feed: Arc<Feed>) -> Self {
        Self { rooms, history, feed, scan_permits: Semaphore::new(MAX_CONCURRENT_SCANS) }
    }

    pub async fn search_messages(&self, session: &Session, request: SearchRequest) -> Result<SearchPage> {
        let (terms, sent_minutes) = (parse_terms(&request.text)?, request.selection.get_sent_minutes()?);
        let rooms = request.selection.list_rooms(&self.rooms, session)?;
        // Later messages may have arrived after the user lost access, since the search may wait for a permit.
        let (end, recent_entries) = (self.feed.get_end(), self.feed.list_recent_entries(0));
        let _permit = self.scan_permits.acquire().await.expect("the semaphore is never closed");
        let (from, session) = (request.from.unwrap_or(end), session.clone());
        let query = SearchQuery { terms, rooms, sent_minutes, last_position: from.position.min(end.position) };
        let page = self.history.read_views(move |history: &History, connection: &Connection, cache: &mut ViewCache| {
            if !timeline::is_cursor_valid(connection, from)? {
                return Ok(Err(Error::StaleCursor(from)));
            }
            let mut collector = Collector {
                history,
                connection,
                cache,
                session: &session,
                request: &request,
                recent_entries: &recent_entries,
                deadline: Instant::now() + SCAN_TIMEOUT,
                page: SearchPage::default(),
                byte_count: 0,
            };
            let next_position = scan_timeline(connection, &query, &mut collector)?;
            let next = next_position.map(|position| timeline::get_cursor(connection, position)).transpose()?;
            Ok(Ok(SearchPage { next, ..collector.page }))
        });
        page.await?
    }
}

struct Collector<'a> {
    history: &'a History,
    connection: &'a Connection,
    cache: &'a mut ViewCache,
    session: &'a Session,
    request: &'a SearchRequest,
    /// In ascending order. The bodies of the last ones are not yet stored.
    recent_entries: &'a [Arc<Entry>],
    deadline: Instant,
    page: SearchPage,
    byte_count: usize,
}

impl SearchVisitor for Collector<'_> {
    fn find_undecoded_body(&mut self, position: u64) -> Option<String> {
        let index = self.recent_entries.binary_search_by_key(&position, |entry| entry.cursor.position).ok();
        let index = index.filter(|&index| !self.recent_entries[index].is_undecoded);
        self.page.unsearched_count += u64::from(index.is_none());
        match &self.recent_entries[index?].item {
            Item::Message(message) | Item::Preview(message) if !message.undecodable => Some(message.body.clone()),
            _ => None,
        }
    }

    fn handle_match(&mut self, position: u64) -> rusqlite::Result<ControlFlow<()>> {
        let row = timeline::read_row(self.connection, position)?;
        let Some(Entry { item, .. }) =
            self.history.build_readable_entry(self.connection, self.cache, row, None, self.session)?
        else {
            return Ok(ControlFlow::Continue(()));
        };
        // This comes second, since a cursor would otherwise reveal that a hidden message matches.
        if self.page.messages.len() == self.request.limit || self.byte_count > MAX_PAGE_BYTES {
            return Ok(ControlFlow::Break(()));
        }
        let byte_count = item.count_page_bytes();
        if let Item::Message(message) | Item::Preview(message) = item
            && (message.shown_at_ms.is_some() || self.history.is_preview_for_user(&message, self.session))
            && (self.request.predicate)(&message)
        {
            self.byte_count += byte_count;
            self.page.messages.push(self.history.adapt_message(self.session, *message));
        }
        Ok(ControlFlow::Continue(()))
    }

    fn is_timed_out(&self) -> bool {
        Instant::now() > self.deadline
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn query_splits_into_words_and_phrases() {
        assert_eq!(
            parse_terms("Eau « Pont  Nord » 帐篷\u{3000}\"open end").unwrap(),
            ["eau", "pont nord", "帐篷", "open end"]
        );
        for text in ["", " \"\" ", "\u{301}", &"a ".repeat(17), &"a".repeat(513)] {
            assert!(parse_terms(text).is_err(), "{text:?}");
        }
    }
}
