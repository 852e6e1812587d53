//! Codes message text with the configured models.

use std::collections::HashMap;

use anyhow::{Context, ensure};
use thicket_codec::{DecodeError, EncodeError, Model};
use thicket_core::{Message, Payload};

use crate::config::TextConfig;

/// The value of [`Message::text_model`] for the built-in model.
const BUILTIN_MODEL: u32 = 0;

/// Why a stored message has no readable text. Show this instead of the text.
#[derive(Debug, thiserror::Error)]
pub enum TextError {
    #[error("the message is coded with text model {0:08x}, which is not in this server's text.additional_models")]
    UnknownModel(u32),
    #[error("the message cannot be decoded: {0}")]
    InvalidPayload(#[from] DecodeError),
}

/// The built-in model and every configured model file.
#[derive(Default)]
pub struct TextCodec {
    sending_model: u32,
    loaded_models: HashMap<u32, Model>,
}

impl TextCodec {
    pub fn load(config: &TextConfig) -> anyhow::Result<Self> {
        Model::get_builtin().verify_contents().context("the executable is damaged in its text model; reinstall it")?;
        let mut codec = Self::default();
        for path in config.additional_models.iter().chain(&config.model) {
            let model = Model::open(path)?;
            let hash = model.get_id();
            if hash == Model::get_builtin().get_id() {
                continue;
            }
            let prefix = hash.to_u32();
            let is_unique = codec.find_model(prefix).is_none_or(|other| other.get_id() == hash);
            ensure!(is_unique, "text model {} has the same hash prefix {prefix:08x} as another model", path.display());
            codec.loaded_models.insert(prefix, model);
            if config.model.as_ref() == Some(path) {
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
        let model = self.find_model(message.text_model).ok_or(TextError::UnknownModel(message.text_model))?;
        Ok(model.decode(&message.payload.bytes, message.payload.bit_count)?)
    }

    pub(crate) fn find_model(&self, text_model: u32) -> Option<&Model> {
        if text_model == BUILTIN_MODEL { Some(Model::get_builtin()) } else { self.loaded_models.get(&text_model) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Stored messages with `text_model` 0 decode correctly only with this model. Never change the expected hash: give
    /// a new built-in model its hash prefix as `text_model`, and keep this one loaded.
    #[test]
    fn text_model_zero_is_the_first_builtin_model() {
        assert_eq!(TextCodec::default().find_model(0).map(|model| model.get_id().to_u32()), Some(0x13bc_73c8));
    }
}
