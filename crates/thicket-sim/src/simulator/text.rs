//! Memoized text coding. The codec is a pure function, so one call serves every node.

use std::path::{Path, PathBuf};

use itertools::Itertools;
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};
use thicket_codec::{DecodeError, Model};
use thicket_core::Payload;

use crate::history::compute_body_crc32;
use crate::input::{FileError, parse_json, read_text};
use crate::scenario::{ActionKind, Scenario};

/// Names a directory in which coded bodies are kept between runs. It is unset by default because the codec is then not
/// exercised; set it for sweeps, where coding takes longer than the run. See `journal/simulator-speed.md`.
const CACHE_VARIABLE: &str = "THICKET_TEXT_CACHE";

/// By body: its payload, and the CRC-32 of the text that the payload decodes to.
type CodedBodies = FxHashMap<String, (Payload, u32)>;

/// A model is an index in `models`, or `None` for the built-in one.
pub struct TextCache<'a> {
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
        let directory = std::env::var_os(CACHE_VARIABLE).filter(|_| !is_raw).map(PathBuf::from);
        for (model, bodies) in bodies.into_iter().into_group_map() {
            let path = directory.as_ref().map(|path| path.join(format!("{}.json", cache.get_model(model).get_id())));
            let coded = load_or_code_bodies(path.as_deref(), &bodies, |body| cache.encode_body(model, body))?;
            for body in bodies {
                let (payload, checksum) = coded[body].clone();
                cache.payloads.insert((model, body), payload.clone());
                cache.checksums.insert(payload, (model, checksum));
            }
        }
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

/// Calls `encode_body` on all cores for each of `bodies` that the file at `path` lacks, and adds the results to the file.
fn load_or_code_bodies(
    path: Option<&Path>,
    bodies: &[&str],
    encode_body: impl Fn(&str) -> (Payload, u32) + Sync,
) -> Result<CodedBodies, FileError> {
    let mut coded: CodedBodies = match path.filter(|path| path.exists()) {
        Some(path) => parse_json(&read_text(path)?).map_err(|message| FileError::from_message(path, message))?,
        None => CodedBodies::default(),
    };
    let missing: Vec<_> = bodies.iter().filter(|&&body| !coded.contains_key(body)).collect();
    coded.par_extend(missing.par_iter().map(|body| (body.to_string(), encode_body(body))));
    if let Some(path) = path.filter(|_| !missing.is_empty()) {
        save_coded_bodies(path, &coded).map_err(|error| FileError::from_io(path, error))?;
    }
    Ok(coded)
}

/// Replaces the file atomically, since concurrent runs may share it.
fn save_coded_bodies(path: &Path, coded: &CodedBodies) -> std::io::Result<()> {
    let directory = path.parent().expect("path is a directory joined with a file name");
    std::fs::create_dir_all(directory)?;
    let file = tempfile::NamedTempFile::new_in(directory)?;
    std::fs::write(&file, serde_json::to_vec(coded)?)?;
    Ok(file.into_temp_path().persist(path)?)
}

/// An undecodable payload yields the checksum of the error text, which the checker reports as wrong content.
fn compute_text_crc32(text: Result<String, DecodeError>) -> u32 {
    compute_body_crc32(&text.unwrap_or_else(|error| error.to_string()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn codes_only_bodies_that_cache_file_lacks() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("cache/model.json");
        let code_bodies = |bodies: &[&str], checksum| {
            load_or_code_bodies(Some(&path), bodies, |body| (body.as_bytes().to_vec().into(), checksum)).unwrap()
        };
        code_bodies(&["first"], 1);
        let coded = code_bodies(&["first", "second"], 2);
        assert_eq!((&coded["first"], coded["second"].1), (&(b"first".to_vec().into(), 1), 2));
    }
}
