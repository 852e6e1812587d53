//! The probabilities of the bits of item headers, which both ends of a session learn from the frames that have arrived.
//!
//! Each field keeps its prefix code. The model counts, at each node of that code's tree, how often a zero and a one followed.
//! An empty model therefore spends one bit on each bit, and a trained one approaches the entropy of the link's own traffic.

/// Probabilities are multiples of `2 ^ -PROBABILITY_BITS`.
pub const PROBABILITY_BITS: u32 = 8;
/// The node before the first bit of a field. The children of node `n` are `2n` and `2n + 1`.
pub const ROOT_NODE: u16 = 1;
/// A node's counts are halved while their sum exceeds this, so that the model follows a change of the trees.
const MAX_NODE_TOTAL: u32 = 127;

/// Selects a tree of counts. The parameters are contexts that the decoder knows before it reads the field.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Field {
    Unmodelled,
    /// What follows an item. `length_class` grows with the length of the section so far.
    Continuation {
        length_class: u8,
    },
    ItemType {
        follows_catch_up: bool,
    },
    RunFlag,
    Stream,
    Start,
    SkippedCount,
    RangeLength,
    Room,
    Kind,
    EscapedRoom,
    Addressing,
    Priority {
        follows_urgent: Option<bool>,
    },
    User,
    NewUserIndex,
    NameLength,
    NameByte {
        uses_alphabet: bool,
        previous: ByteClass,
    },
    Minute {
        follows_same_priority: bool,
    },
    /// `room_class` separates the largest rooms, whose clocks advance fastest.
    RoomClock {
        room_class: u8,
    },
    ClockDifference {
        is_urgent: bool,
    },
    PayloadLength,
    /// Whether the destinations of skipped numbers follow.
    DestinationFlag,
    Destination {
        is_announced: bool,
    },
    DestinationForm,
    Stripe,
    AnnouncementKind,
    AnnouncementCount,
    AnnouncedPriority,
    /// Whether the answer to a pull has the message, and its number of destinations.
    PullOutcome,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum ByteClass {
    Vowel,
    Consonant,
    LeadingUtf8,
    Other,
}

impl Field {
    /// Returns whether the bit after `node` has counts. From the first that has none, the field's bits are equiprobable.
    pub fn is_modelled(self, node: u16) -> bool {
        let depth = match self {
            Self::Unmodelled => 0,
            // The low bits after the unary prefix of a window code are uniform.
            Self::Start | Self::RoomClock { .. } if !node.is_power_of_two() => 0,
            Self::PayloadLength | Self::Addressing | Self::Minute { .. } => 5,
            Self::Stream | Self::User | Self::NewUserIndex => 10,
            _ => 8,
        };
        node < 1 << depth
    }

    /// Returns the probability of a zero after `node`, which is strictly between 0 and 1. `counts` are those of this field.
    pub fn compute_zero_probability(self, counts: &[[u8; 2]], node: u16) -> u32 {
        // In halves of a count. It is high where the prefix code is nearly optimal, so that noise does not replace it.
        let prior = match self {
            Self::PayloadLength => 40,
            Self::User | Self::NewUserIndex | Self::SkippedCount | Self::ClockDifference { .. } => 4,
            _ => 1,
        };
        let [zeros, ones] = counts.get(usize::from(node)).unwrap_or(&[0; 2]).map(|count| 2 * u32::from(count) + prior);
        ((zeros << PROBABILITY_BITS) / (zeros + ones)).max(1)
    }
}

/// A coded field, and the node at which its modelled bits ended.
pub type Observation = (Field, u16);

/// For each field, in ascending order, and each node: the number of zeros and of ones that followed.
#[derive(Clone, Default)]
pub struct FieldModel(Vec<(Field, Box<[[u8; 2]]>)>);

impl FieldModel {
    /// The result is indexed by node, and may omit the last nodes.
    pub fn get_counts(&self, field: Field) -> &[[u8; 2]] {
        self.0.binary_search_by_key(&field, |entry| entry.0).map_or(&[], |index| &self.0[index].1)
    }

    /// Adds each observation with its multiplicity. Their order has no effect, since the two ends see frames in different orders.
    pub fn add_observations(&mut self, observations: impl IntoIterator<Item = (Observation, u16)>) {
        let mut observations = Vec::from_iter(observations);
        observations.sort_unstable();
        for group in observations.chunk_by(|((first, _), _), ((second, _), _)| first == second) {
            let ((field, highest_node), _) = group[group.len() - 1];
            let mut sums = Vec::from_iter(self.get_counts(field).iter().map(|counts| counts.map(u32::from)));
            sums.resize(sums.len().max(usize::from(highest_node) / 2 + 1), [0; 2]);
            for &((_, mut node), count) in group {
                while node > ROOT_NODE {
                    sums[usize::from(node / 2)][usize::from(node % 2)] += u32::from(count);
                    node /= 2;
                }
            }
            let counts = sums.iter().map(|&sums| scale_counts(sums)).collect();
            match self.0.binary_search_by_key(&field, |entry| entry.0) {
                Ok(index) => self.0[index].1 = counts,
                Err(index) => self.0.insert(index, (field, counts)),
            }
        }
        self.0.shrink_to_fit();
    }
}

fn scale_counts(mut counts: [u32; 2]) -> [u8; 2] {
    while counts[0] + counts[1] > MAX_NODE_TOTAL {
        counts = counts.map(|count| count / 2);
    }
    counts.map(|count| count as u8)
}
