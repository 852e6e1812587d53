//! Memoized text coding. The codec is a pure function, so one call serves every node.

use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};
use thicket_codec::{DecodeError, Model};
use thicket_core::Payload;

use crate::history::compute_body_crc32;
use crate::input::FileError;
use crate::scenario::{ActionKind, Scenario};

/// A model is an index in `models`, or `None` for the built-in one.
pub(super) struct TextCache<'a> {
    is_raw: bool,
    models: Vec<Model>,
    /// Indexed by node.
    origin_models: Vec<Option<usize>>,
    /// By model and body.
    payloads: FxHashMap<(Option<usize>, &'a str), Payload>,
    /// The CRC-32 of the text that each payload decodes to, with the model that coded it.
    checksums: FxHashMap<Payload, (Option<usize>, u32)>,
}

impl<'a> TextCache<'a> {
    /// Encodes and decodes the body of every action of a valid `scenario`, on all cores.
    pub(super) fn new(scenario: &'a Scenario, is_raw: bool) -> Result<Self, FileError> {
        let paths = scenario.list_text_models();
        let models = paths.iter().map(|path| Model::open(path).map_err(|error| FileError::from_message(path, error)));
        let origin_models = scenario.nodes.iter().map(|node| paths.binary_search(node.text_model.as_ref()?).ok());
        let mut cache = Self {
            is_raw,
            models: models.collect::<Result<_, _>>()?,
            origin_models: origin_models.collect(),
            payloads: FxHashMap::default(),
            checksums: FxHashMap::default(),
        };
        let bodies = scenario.get_actions().iter().filter_map(|action| match &action.kind {
            ActionKind::Message { body, .. } => Some((cache.origin_models[action.node], body.as_str())),
            _ => None,
        });
        let bodies: FxHashSet<_> = bodies.collect();
        let code_body = |(model, body)| {
            let (payload, checksum) = cache.encode_body(model, body);
            (((model, body), payload.clone()), (payload, (model, checksum)))
        };
        (cache.payloads, cache.checksums) = match is_raw {
            true => bodies.into_iter().map(code_body).unzip(),
            false => bodies.into_par_iter().map(code_body).unzip(),
        };
        Ok(cache)
    }

    /// `body` must belong to one of the actions of `origin`.
    pub(super) fn get_payload(&self, origin: usize, body: &'a str) -> &Payload {
        &self.payloads[&(self.origin_models[origin], body)]
    }

    pub(super) fn get_decoded_crc32(&self, origin: usize, payload: &Payload) -> u32 {
        let model = self.origin_models[origin];
        match self.checksums.get(payload) {
            Some(&(cached_model, checksum)) if cached_model == model => checksum,
            _ if self.is_raw => compute_body_crc32(&String::from_utf8_lossy(&payload.bytes)),
            _ => compute_text_crc32(self.get_model(model).decode(&payload.bytes, payload.bit_count)),
        }
    }

    fn get_model(&self, model: Option<usize>) -> &Model {
        match model {
            Some(index) => &self.models[index],
            None => Model::get_builtin(),
        }
    }

    /// Returns the payload, and the CRC-32 of the text that it decodes to.
    fn encode_body(&self, model: Option<usize>, body: &str) -> (Payload, u32) {
        if self.is_raw {
            return (body.as_bytes().to_vec().into(), compute_body_crc32(body));
        }
        let (coded, text) =
            self.get_model(model).encode_and_decode(body).expect("scenario validation limits the body length");
        (Payload { bytes: coded.bytes, bit_count: coded.bit_count }, compute_text_crc32(text))
    }
}

/// An undecodable payload yields the checksum of the error text, which the checker reports as wrong content.
fn compute_text_crc32(text: Result<String, DecodeError>) -> u32 {
    compute_body_crc32(&text.unwrap_or_else(|error| error.to_string()))
}
