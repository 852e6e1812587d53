//! What the protocol reads of a local user's account.

pub const ACCOUNT_ID_BITS: u32 = 28;

/// Distinguishes the accounts that have had one name on one server. It is random, and below 2^[`ACCOUNT_ID_BITS`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct AccountId(pub u32);

impl AccountId {
    /// Stands for every account that predates account IDs, and for every user who has no account.
    pub const SHARED: Self = Self(0);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Account {
    pub id: AccountId,
    pub is_disabled: bool,
    /// Whether the operator's request to give it the private rooms of earlier accounts with its name is still queued.
    pub is_reclaiming: bool,
    /// Whether the server has yet to catch up since it was added. It may then replace an account that a lost disk had.
    pub is_new: bool,
}
