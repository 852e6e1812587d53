//! Identifies a fuzz case, and determines which of the optional features it has.

/// What the seeds of a campaign test.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FuzzMode {
    Faults,
    /// The same topology and workload without faults, loss or budgets, and without the idle phase. Many more deliveries
    /// are then subject to the healthy-path bound.
    Healthy,
    /// Room changes on every seed, among a few nodes that restart, lose disks and are cut off.
    Rooms,
    /// Like [`Self::Faults`], on radio nets with hidden stations.
    Nets,
    /// Like [`Self::Faults`], with steady traffic on a mesh of links that fade.
    Fades,
    /// Like [`Self::Faults`], among a few nodes whose modems dial.
    Calls,
    /// The scenario of [`Self::Nets`], with several modem modes and signal-to-noise ratios that jump.
    NetModes,
}

impl FuzzMode {
    pub const ALL: [Self; 6] = [Self::Faults, Self::Healthy, Self::Rooms, Self::Nets, Self::Fades, Self::NetModes];
}

/// A new feature of the generator changes the case of a seed, so a regression test names its version too. Each variant
/// has the features of the earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum GeneratorVersion {
    Basic,
    /// Adds short contacts, and urgent texts in room changes.
    ShortContacts,
    /// Adds roster changes, dead recipients and the checks of statuses.
    RosterChanges,
    /// Adds a history limit that rooms exceed.
    ShortHistories,
    /// Adds federations with large rooms to [`FuzzMode::Rooms`].
    LargeRooms,
    /// Adds scoped logs, which otherwise need hundreds of servers.
    Scopes,
    /// Adds files.
    Files,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CaseId {
    pub seed: u64,
    pub mode: FuzzMode,
    pub version: GeneratorVersion,
}

impl CaseId {
    /// Uses the latest version of the generator.
    pub fn new(seed: u64, mode: FuzzMode) -> Self {
        Self { seed, mode, version: GeneratorVersion::Files }
    }

    pub(super) fn has_room_changes(self) -> bool {
        self.mode == FuzzMode::Rooms || self.seed % 4 == 3
    }

    /// No such case changes rooms or the roster.
    pub(super) fn has_files(self) -> bool {
        self.version >= GeneratorVersion::Files
            && self.seed % 4 == 1
            && matches!(self.mode, FuzzMode::Faults | FuzzMode::Nets | FuzzMode::NetModes | FuzzMode::Fades)
    }

    pub(super) fn has_status_checks(self) -> bool {
        self.version >= GeneratorVersion::RosterChanges
    }

    pub(super) fn has_urgent_room_texts(self) -> bool {
        self.version >= GeneratorVersion::ShortContacts
    }

    /// Restarts, long messages and allowances at one node.
    pub(super) fn has_short_contacts(self) -> bool {
        self.version >= GeneratorVersion::ShortContacts && self.mode == FuzzMode::Faults && self.seed % 16 == 5
    }

    pub(super) fn has_roster_changes(self) -> bool {
        self.has_roster_features() && self.seed.is_multiple_of(4)
    }

    /// Messages for a dead server, and then the loss of the neighbours that hold them.
    pub(super) fn has_dead_recipient(self) -> bool {
        self.has_roster_features() && self.seed % 8 == 2
    }

    fn has_roster_features(self) -> bool {
        self.version >= GeneratorVersion::RosterChanges
            && matches!(self.mode, FuzzMode::Faults | FuzzMode::Nets | FuzzMode::NetModes)
    }

    pub(super) fn has_short_history(self) -> bool {
        self.version >= GeneratorVersion::ShortHistories && self.mode == FuzzMode::Rooms && self.seed.is_multiple_of(2)
    }

    /// Invite-only rooms that hide earlier messages from invitees.
    pub(super) fn has_hidden_history(self) -> bool {
        self.version >= GeneratorVersion::LargeRooms && self.seed % 7 == 6
    }

    /// Returns the size of the largest room whose servers are room peers, if the logs are scoped.
    pub(super) fn get_peer_room_limit(self) -> Option<usize> {
        (self.version >= GeneratorVersion::Scopes && self.seed % 3 == 1)
            .then(|| [1, 3, 8, 30][(self.seed / 48 % 4) as usize])
    }

    /// The period is odd, so that half of these cases have a short history.
    pub(super) fn has_large_rooms(self) -> bool {
        self.version >= GeneratorVersion::LargeRooms && self.mode == FuzzMode::Rooms && self.seed % 5 == 4
    }
}
