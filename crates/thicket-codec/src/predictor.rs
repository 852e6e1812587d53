//! Predicts each token of a text as a series of binary decisions. The encoder, decoder and trainer all use it.

use crate::counts::{self, RECENT_ORDERS, Record, TABLE_CONTEXTS};
use crate::file_format::Sections;
use crate::fixed_point::compute_log2;
use crate::mixer::{CONTEXT_COUNT, DecisionKind, MixerInput};
use crate::network::Network;
use crate::vocabulary::Token;

const LONG_WORD_BYTES: usize = 3;

pub(crate) struct Predictor<'a> {
    network: Network<'a>,
    sections: Sections<'a>,
    history: Vec<Token>,
    /// The bytes of the tokens of `history`.
    text: Vec<u8>,
    mixer_input: MixerInput,
}

impl<'a> Predictor<'a> {
    pub(crate) fn new(sections: Sections<'a>) -> Self {
        let network = sections.create_network();
        Self { network, sections, history: Vec::new(), text: Vec::new(), mixer_input: MixerInput::default() }
    }

    /// Returns the normalized text that has been coded so far.
    pub(crate) fn get_text(&self) -> &[u8] {
        &self.text
    }

    /// Calls `code_bit(mask, evidence)` for each bit of the next token, most significant first, and returns the token.
    ///
    /// `code_bit` returns the value of the bit. The vocabulary is sorted, so each decision splits an alphabetic range.
    pub(crate) fn code_token(&mut self, mut code_bit: impl FnMut(Token, &MixerInput) -> bool) -> Token {
        let cumulative_weights = self.network.predict_token(&self.history);
        let recent_records = RECENT_ORDERS.map(|order| counts::collect_recent_records(&self.history, order));
        let mut contexts: [&[Record]; CONTEXT_COUNT] = std::array::from_fn(|index| match TABLE_CONTEXTS.get(index) {
            Some(&context) => counts::find_table_records(self.sections.table, &self.text, context),
            None => &recent_records[index - TABLE_CONTEXTS.len()],
        });
        let (mut start, mut end) = (0, cumulative_weights.len() - 1);
        while end - start > 1 {
            let middle = (start + end) / 2;
            let halves = contexts
                .map(|records| records.split_at(records.partition_point(|record| counts::get_token(record) < middle)));
            let network_logit = compute_log2(cumulative_weights[middle] - cumulative_weights[start])
                - compute_log2(cumulative_weights[end] - cumulative_weights[middle]);
            let counts = halves.map(|(lower, upper)| [counts::sum_counts(lower), counts::sum_counts(upper)]);
            self.mixer_input.compute_features(self.classify_decision(start, end), network_logit, &counts);
            let bit = code_bit((middle - start) as Token, &self.mixer_input);
            contexts = halves.map(|(lower, upper)| if bit { upper } else { lower });
            (start, end) = if bit { (middle, end) } else { (start, middle) };
        }
        self.history.push(start as Token);
        self.text.extend(self.sections.get_vocabulary().get_bytes(start as Token));
        start as Token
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
