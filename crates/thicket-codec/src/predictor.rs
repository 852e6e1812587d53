//! Predicts each token of a text as a series of binary decisions. The encoder, decoder and trainer all use it.

use std::ops::Range;

use crate::counts::{self, RECENT_ORDERS, Record, TABLE_CONTEXT_COUNT};
use crate::file_format::Sections;
use crate::fixed_point::compute_log2;
use crate::mixer::{CONTEXT_COUNT, DecisionKind, MixerInput};
use crate::network::{Network, convert_to_weights, sum_weights};
use crate::vocabulary::Token;

const LONG_WORD_BYTES: usize = 3;
/// The network predicts this many known tokens in one pass over its weights.
const BATCH_TOKENS: usize = 24;

pub(crate) struct Predictor<'a> {
    network: Network<'a>,
    sections: Sections<'a>,
    known_tokens: &'a [Token],
    /// The logits of the last batch of tokens, and how many of them are used.
    logits: Vec<i32>,
    used_logit_count: usize,
    history: Vec<Token>,
    /// The bytes of the tokens of `history`.
    text: Vec<u8>,
    mixer_input: MixerInput,
}

impl<'a> Predictor<'a> {
    /// `known_tokens` is either empty or all tokens of the text. The predictions are the same, but faster with them.
    pub(crate) fn new(sections: Sections<'a>, known_tokens: &'a [Token]) -> Self {
        let network = sections.create_network();
        Self {
            network,
            sections,
            known_tokens,
            logits: Vec::new(),
            used_logit_count: 0,
            history: Vec::new(),
            text: Vec::new(),
            mixer_input: MixerInput::default(),
        }
    }

    /// Returns the normalized text that has been coded so far.
    pub(crate) fn get_text(&self) -> &[u8] {
        &self.text
    }

    /// Runs the network for the next [`Self::code_token`] of each of `predictors`, which have one model and no known tokens.
    pub(crate) fn prepare_tokens(mut predictors: Vec<&mut Self>) {
        let texts = predictors.iter_mut().map(|predictor| (&mut predictor.network, &predictor.history[..]));
        let logits = Network::compute_next_logits(texts.collect());
        let logit_count = logits.len() / predictors.len();
        for (predictor, logits) in predictors.into_iter().zip(logits.chunks(logit_count)) {
            logits.clone_into(&mut predictor.logits);
            predictor.used_logit_count = 0;
        }
    }

    pub(crate) fn count_tokens(&self) -> usize {
        self.history.len()
    }

    /// Calls `code_bit(mask, evidence)` for each bit of the next token, most significant first, and returns the token.
    ///
    /// `code_bit` returns the value of the bit. The vocabulary is sorted, so each decision splits an alphabetic range.
    pub(crate) fn code_token(&mut self, mut code_bit: impl FnMut(Token, &MixerInput) -> bool) -> Token {
        let weight_range = self.predict_token();
        let weights = &self.logits[weight_range];
        let recent_records = RECENT_ORDERS.map(|order| counts::collect_recent_records(&self.history, order));
        let mut contexts: [&[Record]; CONTEXT_COUNT] =
            std::array::from_fn(|index| match index.checked_sub(TABLE_CONTEXT_COUNT) {
                None => counts::find_table_records(self.sections, &self.text, index),
                Some(order_index) => &recent_records[order_index],
            });
        let mut totals = contexts.map(counts::sum_counts);
        let (mut start, mut end, mut total_weight) = (0, weights.len(), sum_weights(weights));
        while end - start > 1 {
            let middle = (start + end) / 2;
            let (mut halves, mut counts) = ([[&[][..]; 2]; CONTEXT_COUNT], [[0; 2]; CONTEXT_COUNT]);
            for (index, records) in contexts.iter().enumerate().filter(|(_, records)| !records.is_empty()) {
                (halves[index], counts[index]) =
                    counts::split_records(records, totals[index], middle, self.sections.version);
            }
            let lower_weight = sum_weights(&weights[start..middle]);
            let network_logit = compute_log2(lower_weight) - compute_log2(total_weight - lower_weight);
            self.mixer_input.compute_features(self.classify_decision(start, end), network_logit, &counts);
            let bit = code_bit((middle - start) as Token, &self.mixer_input);
            for index in 0..CONTEXT_COUNT {
                (contexts[index], totals[index]) = (halves[index][usize::from(bit)], counts[index][usize::from(bit)]);
            }
            (start, end, total_weight) =
                if bit { (middle, end, total_weight - lower_weight) } else { (start, middle, lower_weight) };
        }
        self.history.push(start as Token);
        self.text.extend(self.sections.get_vocabulary().get_bytes(start as Token));
        start as Token
    }

    /// Returns the range of `logits` that now holds the weight of each possible next token.
    fn predict_token(&mut self) -> Range<usize> {
        if self.used_logit_count == self.logits.len() {
            let step = self.history.len();
            self.logits = match self.known_tokens {
                [] => self.network.compute_logits(&self.history, step..step + 1),
                tokens => self.network.compute_logits(tokens, step..tokens.len().min(step + BATCH_TOKENS)),
            };
            self.used_logit_count = 0;
        }
        let range = self.used_logit_count..self.used_logit_count + self.sections.version.get_vocabulary_size();
        self.used_logit_count = range.end;
        convert_to_weights(&mut self.logits[range.clone()]);
        range
    }

    /// Classifies the decision among the tokens `start..end`. Those that continue a word sort after all others.
    fn classify_decision(&self, start: usize, end: usize) -> DecisionKind {
        let is_continuation = |token: usize| self.sections.get_vocabulary().get_bytes(token as Token)[0] >= b'a';
        if !is_continuation(end - 1) {
            DecisionKind::NextWord
        } else if !is_continuation(start) {
            DecisionKind::WordEnd
        } else if self.text.iter().rev().take(LONG_WORD_BYTES).any(|&byte| byte == b' ') {
            DecisionKind::ShortWordContinuation
        } else {
            DecisionKind::LongWordContinuation
        }
    }
}
