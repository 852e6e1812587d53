//! Memoized text coding. The codec is a pure function, so one call serves every node.

use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};
use thicket_codec::{DecodeError, Model};
use thicket_core::Payload;

use crate::history::compute_body_crc32;
use crate::scenario::{Action, ActionKind};

pub(super) struct TextCache<'a> {
    is_raw: bool,
    payloads: FxHashMap<&'a str, Payload>,
    /// The CRC-32 of the text that each payload decodes to.
    checksums: FxHashMap<Payload, u32>,
}

impl<'a> TextCache<'a> {
    /// Encodes and decodes the body of every action, which must be valid, on all cores.
    pub(super) fn new(actions: &'a [Action], is_raw: bool) -> Self {
        let bodies = actions.iter().filter_map(|action| match &action.kind {
            ActionKind::Message { body, .. } => Some(body.as_str()),
            _ => None,
        });
        let bodies: FxHashSet<&str> = bodies.collect();
        let code_body = |body| {
            let (payload, checksum) = encode_body(body, is_raw);
            ((body, payload.clone()), (payload, checksum))
        };
        let (payloads, checksums) = match is_raw {
            true => bodies.into_iter().map(code_body).unzip(),
            false => bodies.into_par_iter().map(code_body).unzip(),
        };
        Self { is_raw, payloads, checksums }
    }

    /// `body` must belong to one of the actions.
    pub(super) fn get_payload(&self, body: &str) -> &Payload {
        &self.payloads[body]
    }

    pub(super) fn get_decoded_crc32(&self, payload: &Payload) -> u32 {
        self.checksums.get(payload).copied().unwrap_or_else(|| compute_decoded_crc32(payload, self.is_raw))
    }
}

/// Returns the payload, and the CRC-32 of the text that it decodes to.
fn encode_body(body: &str, is_raw: bool) -> (Payload, u32) {
    if is_raw {
        return (body.as_bytes().to_vec().into(), compute_body_crc32(body));
    }
    let (coded, text) =
        Model::get_builtin().encode_and_decode(body).expect("scenario validation limits the body length");
    (Payload { bytes: coded.bytes, bit_count: coded.bit_count }, compute_text_crc32(text))
}

fn compute_decoded_crc32(payload: &Payload, is_raw: bool) -> u32 {
    if is_raw {
        return compute_body_crc32(&String::from_utf8_lossy(&payload.bytes));
    }
    compute_text_crc32(Model::get_builtin().decode(&payload.bytes, payload.bit_count))
}

/// An undecodable payload yields the checksum of the error text, which the checker reports as wrong content.
fn compute_text_crc32(text: Result<String, DecodeError>) -> u32 {
    compute_body_crc32(&text.unwrap_or_else(|error| error.to_string()))
}
