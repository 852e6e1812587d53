//! The sorted list of tokens, and the longest-match split of a text into them.

use crate::FormatError;

/// An index into the vocabulary.
pub(crate) type Token = u16;

/// Up to 15 bytes, padded with zeros, then their count.
type Entry = [u8; 16];

#[derive(Clone, Copy)]
pub(crate) struct Vocabulary<'a> {
    entries: &'a [Entry],
}

fn get_entry_bytes(entry: &Entry) -> &[u8] {
    &entry[..usize::from(entry[15] % 16)]
}

impl<'a> Vocabulary<'a> {
    pub(crate) fn new(section: &'a [u8]) -> Self {
        Self { entries: section.as_chunks().0 }
    }

    /// Checks the properties that the other methods rely on.
    pub(crate) fn validate_entries(self, token_count: usize) -> Result<(), FormatError> {
        let tokens = self.entries.iter().map(get_entry_bytes);
        let defect = if self.entries.len() != token_count {
            "the token count is wrong for the version of the file"
        } else if !tokens.clone().is_sorted_by(|left, right| !left.is_empty() && left < right) {
            "the tokens are not sorted, distinct and non-empty"
        } else if tokens.filter(|token| token.len() == 1).count() != 256 {
            "a single-byte token is missing"
        } else {
            return Ok(());
        };
        Err(FormatError::InvalidSection { section: "vocabulary", defect })
    }

    pub(crate) fn get_bytes(self, token: Token) -> &'a [u8] {
        get_entry_bytes(&self.entries[usize::from(token)])
    }

    pub(crate) fn tokenize_text(self, mut text: &[u8]) -> Vec<Token> {
        let mut tokens = Vec::new();
        while !text.is_empty() {
            let token = self.find_longest_prefix(text);
            text = &text[self.get_bytes(token).len()..];
            tokens.push(token);
        }
        tokens
    }

    /// The last token that sorts at or before `text` is its longest prefix, or else starts with that prefix.
    fn find_longest_prefix(self, mut text: &[u8]) -> Token {
        loop {
            let token = (self.entries.partition_point(|entry| get_entry_bytes(entry) <= text) - 1) as Token;
            let bytes = self.get_bytes(token);
            if text.starts_with(bytes) {
                return token;
            }
            text = &text[..bytes.iter().zip(text).take_while(|(left, right)| left == right).count()];
        }
    }
}
