//! The answers to delivery queries.

use std::collections::BTreeSet;

use rusqlite::{Connection, OptionalExtension, Result, params};
use thicket_core::{MessageId, ServerId};

use crate::rows::encode_log;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DeliveryAnswers {
    pub stored: BTreeSet<ServerId>,
    /// The servers that lacked the message when they answered the last query.
    pub missing: BTreeSet<ServerId>,
    /// This server's wall clock when the answers last changed or a query ended.
    pub updated_at_ms: u64,
}

/// Returns `None` if nobody has asked about the message `id`.
pub fn find_answers(connection: &Connection, id: MessageId) -> Result<Option<DeliveryAnswers>> {
    let sql = "SELECT stored, missing, updated_at_ms FROM delivery_answers WHERE log = ? AND sequence = ?";
    let decode_servers =
        |bytes: Vec<u8>| bytes.as_chunks().0.iter().map(|&chunk| ServerId(u16::from_be_bytes(chunk))).collect();
    let mut statement = connection.prepare_cached(sql)?;
    let answers = statement.query_row(params![encode_log(id.log), id.sequence], |row| {
        let (stored, missing, updated_at_ms): (_, _, i64) = row.try_into()?;
        let (stored, missing) = (decode_servers(stored), decode_servers(missing));
        Ok(DeliveryAnswers { stored, missing, updated_at_ms: updated_at_ms as u64 })
    });
    answers.optional()
}

pub fn put_answers(connection: &Connection, id: MessageId, answers: &DeliveryAnswers) -> Result<()> {
    let [stored, missing] = [&answers.stored, &answers.missing]
        .map(|servers| Vec::from_iter(servers.iter().flat_map(|server| server.0.to_be_bytes())));
    let parameters = params![encode_log(id.log), id.sequence, stored, missing, answers.updated_at_ms as i64];
    connection.prepare_cached("REPLACE INTO delivery_answers VALUES (?, ?, ?, ?, ?)")?.execute(parameters).map(drop)
}
