//! Codes message text with the configured models.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock};

use anyhow::{Context, ensure};
use thicket_codec::{DecodeError, EncodeError, Model};
use thicket_core::{BUILTIN_TEXT_MODEL, Message, MessageKind, Payload};

use crate::config::TextConfig;

/// The [`Message::text_model`] of the built-in model of release 0.1.0.
const FIRST_BUILTIN_TEXT_MODEL: u32 = 0;

/// Most servers never read the first model, so it is verified at its first use. It is `None` if it is damaged.
static FIRST_BUILTIN_MODEL: LazyLock<Option<&Model>> = LazyLock::new(|| {
    let model = Model::get_first_builtin();
    let result = model.verify_contents().inspect_err(|error| tracing::error!(%error, "{DAMAGED_EXECUTABLE}"));
    result.ok().map(|()| model)
});
const DAMAGED_EXECUTABLE: &str = "a text model in the executable is damaged; reinstall it";

/// Why a stored message has no readable text. Show this instead of the text.
#[derive(Debug, thiserror::Error)]
pub enum TextError {
    #[error("the message is coded with text model {0:08x}, which is not in this server's text.additional_models")]
    UnknownModel(u32),
    #[error("the message has no text")]
    NoText,
    #[error("the message cannot be decoded: {0}")]
    InvalidPayload(#[from] DecodeError),
}

/// The built-in models and every configured model file.
pub struct TextCodec {
    sending_model: u32,
    loaded_models: HashMap<u32, Model>,
}

impl Default for TextCodec {
    fn default() -> Self {
        Self { sending_model: BUILTIN_TEXT_MODEL, loaded_models: HashMap::new() }
    }
}

impl TextCodec {
    pub fn load(config: &TextConfig) -> anyhow::Result<Self> {
        Model::get_builtin().verify_contents().context(DAMAGED_EXECUTABLE)?;
        let mut codec = Self::default();
        for path in config.additional_models.iter().chain(&config.model) {
            let model = Model::open(path)?;
            let hash = model.get_id();
            let prefix = match hash {
                _ if hash == Model::get_builtin().get_id() => BUILTIN_TEXT_MODEL,
                _ if hash == Model::get_first_builtin().get_id() => FIRST_BUILTIN_TEXT_MODEL,
                _ => hash.to_u32(),
            };
            let is_unique = codec.find_model(prefix).is_none_or(|other| other.get_id() == hash);
            ensure!(is_unique, "text model {} has the same hash prefix {prefix:08x} as another model", path.display());
            codec.loaded_models.insert(prefix, model);
            // That model identifies the logs of the first release, so its successor takes its place.
            if config.model.as_ref() == Some(path) && prefix != FIRST_BUILTIN_TEXT_MODEL {
                codec.sending_model = prefix;
            }
        }
        Ok(codec)
    }

    /// Returns the [`Message::text_model`] of the payloads from [`Self::encode_text`].
    pub fn get_sending_model(&self) -> u32 {
        self.sending_model
    }

    pub fn encode_text(&self, text: &str) -> Result<Payload, EncodeError> {
        let coded = self.find_model(self.sending_model).expect("the sending model is loaded").encode(text)?;
        Ok(Payload { bytes: coded.bytes, bit_count: coded.bit_count })
    }

    /// Decodes `message` with the model that it names, and never with another.
    pub fn decode_text(&self, message: &Message) -> Result<String, TextError> {
        self.decode_with_limit(message, usize::MAX)
    }

    /// See [`Model::decode_with_limit`].
    pub fn decode_with_limit(&self, message: &Message, max_token_count: usize) -> Result<String, TextError> {
        let (model, payload) = self.find_code(message)?;
        Ok(model.decode_with_limit(&payload.bytes, payload.bit_count, max_token_count)?)
    }

    /// Like [`Self::decode_with_limit`] for each of `messages`, but faster; see [`Model::decode_batch`].
    pub fn decode_batch(&self, messages: &[Arc<Message>], max_token_count: usize) -> Vec<Result<String, TextError>> {
        let mut results = Vec::from_iter(messages.iter().map(|_| Ok(String::new())));
        let mut batches = HashMap::new();
        for (index, message) in messages.iter().enumerate() {
            match self.find_code(message) {
                Ok((model, payload)) => {
                    let (_, indexes, codes) =
                        batches.entry(std::ptr::from_ref(model)).or_insert((model, vec![], vec![]));
                    indexes.push(index);
                    codes.push((payload.bytes, payload.bit_count));
                }
                Err(error) => results[index] = Err(error),
            }
        }
        for (model, indexes, codes) in batches.into_values() {
            let codes = Vec::from_iter(codes.iter().map(|(bytes, bit_count)| (&bytes[..], *bit_count)));
            for (index, result) in indexes.into_iter().zip(model.decode_batch(&codes, max_token_count)) {
                results[index] = result.map_err(TextError::from);
            }
        }
        results
    }

    fn find_code(&self, message: &Message) -> Result<(&Model, Payload), TextError> {
        // Only the first release wrote text without a clock. Its records give its built-in model the code of the present one.
        let is_misnamed =
            (message.kind, message.room_clock, message.text_model) == (MessageKind::Text, 0, BUILTIN_TEXT_MODEL);
        let text_model = if is_misnamed { FIRST_BUILTIN_TEXT_MODEL } else { message.text_model };
        let model = self.find_model(text_model).ok_or(TextError::UnknownModel(text_model))?;
        Ok((model, message.get_text().ok_or(TextError::NoText)?.into_owned()))
    }

    /// Unlike [`Self::find_model`], this does not verify the first built-in model.
    pub(crate) fn has_model(&self, text_model: u32) -> bool {
        text_model == FIRST_BUILTIN_TEXT_MODEL || self.find_model(text_model).is_some()
    }

    pub(crate) fn find_model(&self, text_model: u32) -> Option<&Model> {
        self.loaded_models.get(&text_model).or_else(|| match text_model {
            BUILTIN_TEXT_MODEL => Some(Model::get_builtin()),
            FIRST_BUILTIN_TEXT_MODEL => *FIRST_BUILTIN_MODEL,
            _ => None,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Stored messages decode correctly only with these models. Never change an expected hash: give a new built-in
    /// model the next number, and keep the earlier ones.
    #[test]
    fn builtin_models_keep_their_numbers() {
        let find_hash = |text_model| TextCodec::default().find_model(text_model).map(|model| model.get_id().to_u32());
        assert_eq!([0, 1, 2].map(find_hash), [Some(0x13bc_73c8), Some(0x5310_0ca9), None]);
    }
}
