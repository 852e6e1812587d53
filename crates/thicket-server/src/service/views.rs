//! What clients read. The native API serializes these types as they are.

use std::sync::Arc;

use serde::Serialize;
use thicket_core::directory::{Access, Membership};
use thicket_core::{MessageId, Presence, Priority, RoomId, ServerId};
use thicket_store::client::messages::SentMessage;
use thicket_store::timeline::Cursor;
use utoipa::ToSchema;

use super::FileView;

/// A row of the timeline.
#[derive(Debug)]
pub struct Entry {
    pub cursor: Cursor,
    pub item: Item,
    /// Whether a text of `item` is empty because it was not decoded in time. Clients never get such an entry.
    pub is_undecoded: bool,
}

#[derive(Clone, Debug)]
pub enum Item {
    Message(Box<MessageView>),
    /// A held message that is urgent or that a user of this server sent.
    Preview(Box<MessageView>),
    Gap(GapView),
    /// A held withdrawal takes effect at once, so it has an entry then and another when it is shown.
    Withdrawal(Box<WithdrawalView>),
    Acknowledgements(Box<AcknowledgementBatch>),
}

impl Item {
    /// Returns `None` for a gap, whose rooms are unknown.
    pub fn get_room(&self) -> Option<RoomId> {
        match self {
            Self::Message(message) | Self::Preview(message) => Some(message.room_id),
            Self::Withdrawal(withdrawal) => Some(withdrawal.room_id),
            Self::Acknowledgements(batch) => Some(batch.room_id),
            Self::Gap(_) => None,
        }
    }

    /// Estimates what the item adds to a page, without the fields that every message has.
    pub(super) fn count_page_bytes(&self) -> usize {
        match self {
            Self::Message(message) | Self::Preview(message) => {
                let correction_bytes = message.corrections.iter().map(|correction| 64 + correction.body.len());
                let withdrawal_bytes = message.withdrawal.as_ref().map_or(0, |view| 24 * view.correction_ids.len());
                message.body.len() + correction_bytes.sum::<usize>() + withdrawal_bytes
            }
            Self::Withdrawal(withdrawal) => {
                let id_count = withdrawal.correction_ids.len() + withdrawal.outdated_restorations.len();
                128 + 24 * id_count + withdrawal.restored_text.as_ref().map_or(0, |text| text.body.len())
            }
            Self::Acknowledgements(batch) => 256 * batch.users.len(),
            Self::Gap(_) => 0,
        }
    }
}

#[derive(Clone, Debug, Serialize, ToSchema)]
#[schema(as = Message)]
pub struct MessageView {
    /// Unique across the federation.
    pub message_id: String,
    pub room: String,
    /// The sender's server.
    pub origin: String,
    pub user: String,
    /// The sender's own choice of a name, where this server knows it. Show it beside `user`, since it is not unique.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub display_name: Option<String>,
    pub body: String,
    #[schema(value_type = String, pattern = "^(normal|urgent)$")]
    pub priority: Priority,
    /// The origin's clock, rounded down to a minute.
    pub sent_at_ms: u64,
    /// This server's clock when it showed the message. Null while the message is held.
    pub shown_at_ms: Option<u64>,
    /// The origin lost its disk, and this message may be older than its messages before it.
    pub recovered: bool,
    /// Sent before this server joined the room, or streamed after the room was closed, and so possibly older than the messages before it.
    pub history: bool,
    /// The text could not be decoded, and `body` is the reason.
    pub undecodable: bool,
    /// Sorts the entries of one room on this server into the order of its history. Null while the message is held.
    pub order: Option<String>,
    /// The message was held, and a preview of it came before.
    pub previewed: bool,
    /// A photo or a small file, which is fetched on request. `body` is its caption, or else `[photo]` or the file's name.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub file: Option<FileView>,
    /// The ID of the message that this one answers. That message may arrive later, or never.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reply_to: Option<String>,
    /// The ID of the message of the same user whose text `body` replaces. That message may arrive later, or never.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub corrects: Option<String>,
    /// The last 20 corrections that replace `body`, oldest first. For a correction, they are the later ones of its target.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub corrections: Vec<CorrectionView>,
    /// The text is erased, and `body` is `[withdrawn]`.
    pub withdrawn: bool,
    /// The withdrawal of this message, once it has arrived.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub withdrawal: Option<WithdrawalView>,
    /// Those of `body`, and not of a correction. Absent if this server knows of none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub acknowledgements: Option<AcknowledgementSummary>,
    /// In pages and previews: whether the message counts as unread for the user.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unread: Option<bool>,
    /// For a message sent through this server: whether it has left this server.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub forwarded: Option<bool>,
    #[serde(skip)]
    pub room_id: RoomId,
    /// Decides who may read it: its room clock, or for a correction that of its original, if that is stored.
    #[serde(skip)]
    pub original_clock: Option<u32>,
    /// For a correction, the same as [`CorrectionView::edit_time_ms`].
    #[serde(skip)]
    pub edit_time_ms: Option<u64>,
    /// Whether this is a correction of a message that the room's timeline lacks.
    #[serde(skip)]
    pub lacks_original: bool,
    /// For a correction, the file of its original.
    #[serde(skip)]
    pub original_file: Option<Box<FileView>>,
    /// For an original, the correction or the withdrawal of one that has last changed its text.
    #[serde(skip)]
    pub last_revision: Option<MessageId>,
    /// For a correction, the acknowledgements of the text that it replaces.
    #[serde(skip)]
    pub outdated_acknowledgements: Vec<AcknowledgementId>,
    /// The timeline positions of the message and of its preview.
    #[serde(skip)]
    pub position: Option<u64>,
    #[serde(skip)]
    pub preview_position: Option<u64>,
    #[serde(skip)]
    pub sent_message: Option<SentMessage>,
}

#[derive(Clone, Debug, Serialize, ToSchema)]
#[schema(as = Correction)]
pub struct CorrectionView {
    pub message_id: String,
    pub body: String,
    pub sent_at_ms: u64,
    /// Those of this text. Absent if this server knows of none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub acknowledgements: Option<AcknowledgementSummary>,
    /// About when it was sent, but later than for each earlier correction, whatever the sender's clock did.
    #[serde(skip)]
    pub edit_time_ms: u64,
    /// Whether it is held, or arrived before its original. A Matrix client may then have it only as a message of its own.
    #[serde(skip)]
    pub is_detached: bool,
}

/// Identifies one showing of an acknowledgement.
#[derive(Clone, Copy, Debug)]
pub struct AcknowledgementId {
    /// The message in which it arrived, and its index in [`AcknowledgementBatch::users`].
    pub carrier: MessageId,
    pub index: usize,
    /// The correction whose withdrawal has made its text current again.
    pub restored_by: Option<MessageId>,
}

#[derive(Clone, Debug, Serialize, ToSchema)]
#[schema(as = Withdrawal)]
pub struct WithdrawalView {
    /// The ID of the withdrawal itself.
    pub message_id: String,
    pub room: String,
    /// The server and the name of the author or the administrator who withdrew the message.
    pub origin: String,
    pub user: String,
    /// The ID of the withdrawn message. That message may arrive later, without its text, or never.
    pub withdraws: String,
    /// The corrections of that message, whose text is erased too.
    #[schema(value_type = Vec<String>)]
    pub correction_ids: Arc<[String]>,
    pub sent_at_ms: u64,
    pub shown_at_ms: u64,
    /// That of the withdrawn message.
    #[serde(skip)]
    pub original_clock: Option<u32>,
    /// Whether the withdrawn message is itself a correction.
    #[serde(skip)]
    pub withdraws_correction: bool,
    /// The erased messages of which clients may have had a preview.
    #[serde(skip)]
    pub previewed_ids: Arc<[String]>,
    /// The erased corrections that may have been [detached](CorrectionView::is_detached).
    #[serde(skip)]
    pub detached_ids: Arc<[String]>,
    /// If the target is a correction, its acknowledgements.
    #[serde(skip)]
    pub outdated_acknowledgements: Vec<AcknowledgementId>,
    /// If the target is a correction, its original and the acknowledgements of the text that is current again.
    #[serde(skip)]
    pub restored_acknowledgements: Option<(MessageId, Vec<(AcknowledgementId, AcknowledgementView)>)>,
    /// In an entry: the target's original with the text that is current again, and with the time of that as an edit.
    #[serde(skip)]
    pub restored_text: Option<Box<MessageView>>,
    /// In an entry: the earlier entries that may have had a `restored_text` of that original, as `message_id` and `is_held`.
    #[serde(skip)]
    pub outdated_restorations: Vec<(MessageId, bool)>,
    /// Whether this is the earlier of the two entries of a held withdrawal.
    #[serde(skip)]
    pub is_held: bool,
    #[serde(skip)]
    pub room_id: RoomId,
    #[serde(skip)]
    pub sent_message: Option<SentMessage>,
}

#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct AcknowledgementSummary {
    /// The servers that are known here to have acknowledged the message. Only its origin learns of all unasked.
    pub server_count: u32,
    /// The users of this server who have acknowledged it.
    pub local_users: Vec<String>,
}

#[derive(Clone, Debug, Serialize, ToSchema)]
#[schema(as = Acknowledgement)]
pub struct AcknowledgementView {
    #[serde(flatten)]
    pub address: UserAddress,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub display_name: Option<String>,
    /// The clock of the user's server, rounded down to a minute.
    pub sent_at_ms: u64,
}

/// Acknowledgements of one message that have arrived together. Each is in one batch only.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct AcknowledgementBatch {
    pub room: String,
    /// The ID of the acknowledged message.
    pub acknowledges: String,
    pub users: Vec<AcknowledgementView>,
    pub shown_at_ms: u64,
    /// The message that `acknowledges` corrects, if the room's timeline has it.
    #[serde(skip)]
    pub original_id: Option<MessageId>,
    /// That of the acknowledged message.
    #[serde(skip)]
    pub original_clock: Option<u32>,
    /// Whether a correction or its withdrawal has replaced the acknowledged text.
    #[serde(skip)]
    pub is_outdated: bool,
    /// The message in which they arrived.
    #[serde(skip)]
    pub carrier: MessageId,
    #[serde(skip)]
    pub room_id: RoomId,
    #[serde(skip)]
    pub sent_message: Option<SentMessage>,
}

#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct AcknowledgementReport {
    /// In order of arrival.
    pub acknowledged: Vec<AcknowledgementView>,
    /// The room's other servers, of which the message's origin had no acknowledgement. Null until it has answered a query.
    pub missing: Option<Vec<String>>,
    /// Whether the room is known to have a member at the message's origin other than its author.
    pub origin_has_recipients: bool,
    /// The origin's clock when it answered, or the present time on the origin itself. Null until it has answered a query.
    pub updated_at_ms: Option<u64>,
    /// Whether a query waits for its answer.
    pub in_progress: bool,
}

/// Messages that were lost with their origin's disk. Their rooms are unknown.
///
/// With a `message_count` of 0 it is a disk loss: the origin reports that it has lost its stored data, at its time
/// `shown_at_ms`. Nobody can count the messages that had not left it.
#[derive(Clone, Debug, Serialize, ToSchema)]
#[schema(as = Gap)]
pub struct GapView {
    pub origin: String,
    pub first_message_id: String,
    pub message_count: u32,
    pub shown_at_ms: u64,
    /// In a room's page: sorts the gap among its messages.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub order: Option<String>,
    #[serde(skip)]
    pub origin_id: ServerId,
}

impl GapView {
    pub fn is_disk_loss(&self) -> bool {
        self.message_count == 0
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, ToSchema)]
pub struct UserAddress {
    pub user: String,
    pub server: String,
}

#[derive(Clone, Debug, Hash, Serialize, ToSchema)]
#[schema(as = Member)]
pub struct MemberView {
    #[serde(flatten)]
    pub address: UserAddress,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub display_name: Option<String>,
    /// `unknown` means that the user's server has no such account.
    #[schema(value_type = String, pattern = "^(invited|joined|left|removed|unknown|disabled)$")]
    pub membership: Membership,
    pub administrator: bool,
    /// Whether an administrator has named the user as one who may post while the room is restricted.
    pub poster: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub inviter: Option<UserAddress>,
    /// For a removed user or a poster of an open room: this server knows of no such user, so the name may be misspelt.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub unverified: bool,
    /// Differs after each change to the other fields.
    #[serde(skip)]
    pub revision: u32,
}

impl MemberView {
    pub fn from_joined_user(address: UserAddress, display_name: Option<String>) -> Self {
        Self {
            address,
            display_name,
            membership: Membership::Joined,
            administrator: false,
            poster: false,
            inviter: None,
            unverified: false,
            revision: 0,
        }
    }
}

#[derive(Clone, Debug, Serialize, ToSchema)]
#[schema(as = Room)]
pub struct RoomView {
    /// The identifier that messages and events have. For a seeded room it is the name, which in a path may be ambiguous.
    pub room: String,
    /// The identifier to use in paths.
    pub path_id: String,
    /// For a direct room, the other user as `USER@SERVER`.
    pub name: String,
    #[schema(value_type = String, pattern = "^(open|invite_only|direct)$")]
    pub access: Access,
    /// Whether every message in the room is urgent.
    pub urgent: bool,
    #[schema(value_type = String, pattern = "^(invited|joined|left|removed)$")]
    pub membership: Membership,
    pub server_count: usize,
    /// Whether only administrators and the users whom they name may post.
    pub restricted: bool,
    /// Whether every message and change carries its origin's signature.
    pub signed: bool,
    /// Whether a member reads only the messages since their invitation.
    pub hides_earlier_messages: bool,
    /// Whether the user is an administrator.
    pub administrator: bool,
    /// Whether the user may post, once joined.
    pub may_post: bool,
    /// Whether the federation file names the room's servers and administrators.
    pub seeded: bool,
    /// For a direct room, the other user's membership. Unless it is `joined`, the last messages may not have reached them.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, pattern = "^(joined|left|removed|unknown|disabled)$")]
    pub peer_membership: Option<Membership>,
    #[serde(skip)]
    pub id: RoomId,
}

#[derive(Clone, Debug, Serialize, ToSchema)]
#[schema(as = Presence)]
pub struct PresenceView {
    #[serde(flatten)]
    pub address: UserAddress,
    #[schema(value_type = String, pattern = "^(online|unavailable|offline)$")]
    pub status: Presence,
}

/// Why this server may lack messages of some rooms, apart from gaps.
#[derive(Clone, Copy, Debug, Default, Serialize, ToSchema)]
pub struct MissingHistory {
    /// Other servers may have messages from before this server joined one of the rooms.
    pub has_earlier: bool,
    /// The server knows of messages that it lacks, holds back or has not yet passed to clients.
    pub catching_up: bool,
    /// Another server of one of the rooms cannot be reached, so its last messages may not have arrived.
    pub unreachable: bool,
    /// The server receives only the urgent messages of one of the rooms.
    pub urgent_only: bool,
}

/// Each ID is that of a message or of a preview, and is null if there is none.
#[derive(Clone, Debug, Serialize, ToSchema)]
#[schema(as = Unread)]
pub struct UnreadView {
    pub first_message_id: Option<String>,
    pub first_urgent_message_id: Option<String>,
}

#[derive(Clone, Debug, Serialize, ToSchema)]
#[schema(as = Delivery)]
pub struct DeliveryView {
    /// Whether the message has left this server.
    pub forwarded: bool,
    /// The room's servers that have the message.
    pub confirmed: Vec<String>,
    /// The room's servers that lacked it when they answered, and those at which none of its users can read it.
    pub missing: Vec<String>,
    pub unanswered: Vec<String>,
    /// Whether the query that a `POST` started still waits for answers.
    pub in_progress: bool,
    /// This server's clock when the answers last changed or were checked. Null if nobody has asked.
    pub updated_at_ms: Option<u64>,
}

#[derive(Clone, Debug, Serialize, ToSchema)]
#[schema(as = Status)]
pub struct StatusView {
    pub server: String,
    pub radio: crate::status::RadioStatus,
    /// Whether any link to another server is up.
    pub connected: bool,
    /// The servers of the federation that are not retired, this one included.
    pub server_count: usize,
    /// The servers to which there is no path now.
    pub unreachable_servers: Vec<String>,
    /// The other servers beyond a link that can be silent for over a quarter of an hour. Their messages are complete only as of
    /// `all_up_to_date_at_ms`.
    pub rarely_heard_servers: Vec<String>,
    /// While this is true, the history may be incomplete.
    pub catching_up: bool,
    /// As of this Unix time the server had all that had reached the centre of the federation. Silence leaves it behind. Null until
    /// the server has caught up after its start.
    pub up_to_date_at_ms: Option<u64>,
    /// The same for the messages of every server that was not unreachable, also of one that is rarely heard.
    pub all_up_to_date_at_ms: Option<u64>,
    /// An upper bound of the messages that are known to be missing.
    pub missing_count: u64,
    pub catch_up_remaining_s: Option<f64>,
    /// About how late new messages arrive, if a neighbour reports that they wait for minutes.
    pub behind_s: Option<u32>,
    /// This server's messages that two reachable servers are not known to hold. Null if the database cannot be read.
    pub unsent_count: Option<u64>,
    /// Those of them that wait for a neighbour.
    pub unforwarded_count: Option<u64>,
    /// Whether overload makes the server drop typing and presence. Sends may then be refused.
    pub shedding: bool,
    pub storage_error: Option<String>,
    /// Whether a restore or a lost disk has closed the private rooms, until the server has recovered its own records.
    pub private_rooms_closed: bool,
    /// The rooms of which this server receives only the urgent messages. Its users can still post there.
    pub urgent_only_rooms: Vec<String>,
}

impl StatusView {
    /// Returns whether the server knows that messages are on their way to it.
    pub fn is_behind(&self) -> bool {
        self.catching_up || self.missing_count > 0 || self.behind_s.is_some()
    }
}
