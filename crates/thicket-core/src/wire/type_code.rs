//! The Exp-Golomb code that starts each record, so lower values are shorter. The common tree records are consecutive.

use super::control::{LogRecord, Record, TreeRecord};

pub const WANT: u32 = 0;
pub const OPEN: u32 = 1;
pub const NAME: u32 = 2;
pub const CANCEL: u32 = 3;
pub const SUMMARY: u32 = 4;
pub const GRAFT: u32 = 5;
pub const ROOT: u32 = 6;
pub const PRUNE: u32 = 7;
pub const REFUSE: u32 = 8;
pub const VERIFY: u32 = 9;
pub const CONFIRM: u32 = 10;
pub const LOAD: u32 = 11;
pub const EXTENT: u32 = 12;
pub const HELLO: u32 = 13;
pub const READY: u32 = 14;
pub const PARTIAL: u32 = 15;
pub const QUERY: u32 = 16;
pub const HAVE: u32 = 17;
pub const FETCH: u32 = 18;
pub const LATE_FRAME: u32 = 19;
pub const NAME_DIGEST: u32 = 20;
pub const DIGEST_REPLY: u32 = 21;
pub const FLUSH: u32 = 22;
pub const RELEASE: u32 = 23;
pub const ABSENT: u32 = 24;
pub const BARRIER: u32 = 25;
pub const BARRIER_ECHO: u32 = 26;
pub const MODEM: u32 = 27;
pub const CONGESTION: u32 = 28;
pub const GAP: u32 = 29;
pub const OFFER: u32 = 30;
pub const OPTIONAL: u32 = 31;
pub const SPENDING: u32 = 32;
pub const LOCATED: u32 = 33;
pub const UNAVAILABLE: u32 = 34;
pub const REPAIR: u32 = 35;
pub const PAUSE: u32 = 36;
pub const SKIPPED: u32 = 37;
pub const MOVED: u32 = 38;
pub const STALL: u32 = 39;
pub const RECEIPT: u32 = 40;
pub const RAISE: u32 = 41;
pub const RANK: u32 = 42;
pub const SUCCESSOR: u32 = 43;

pub fn get_type_code(record: &Record) -> u32 {
    match record {
        Record::Log(LogRecord::Want { .. }) => WANT,
        Record::Log(LogRecord::Skipped { .. }) => SKIPPED,
        Record::Log(LogRecord::Open { .. }) => OPEN,
        Record::Log(LogRecord::Name { .. }) => NAME,
        Record::Log(LogRecord::Successor { .. }) => SUCCESSOR,
        Record::Log(LogRecord::Cancel { .. }) => CANCEL,
        Record::Tree(_, TreeRecord::Summary(_)) => SUMMARY,
        Record::Tree(_, TreeRecord::Graft { .. }) => GRAFT,
        Record::Tree(_, TreeRecord::Root(_)) => ROOT,
        Record::Tree(_, TreeRecord::Moved(_)) => MOVED,
        Record::Tree(_, TreeRecord::Absent(_)) => ABSENT,
        Record::Tree(_, TreeRecord::Prune) => PRUNE,
        Record::Tree(_, TreeRecord::Refuse) => REFUSE,
        Record::Tree(_, TreeRecord::Verify) => VERIFY,
        Record::Tree(_, TreeRecord::Confirm) => CONFIRM,
        Record::Tree(_, TreeRecord::Raise(_)) => RAISE,
        Record::Tree(_, TreeRecord::Rank(_)) => RANK,
        Record::Stall(..) => STALL,
        Record::Load(_) => LOAD,
        Record::Log(LogRecord::Extent { .. }) => EXTENT,
        Record::Log(LogRecord::NameDigest { .. }) => NAME_DIGEST,
        Record::Log(LogRecord::DigestReply { .. }) => DIGEST_REPLY,
        Record::Log(LogRecord::Pause { .. }) => PAUSE,
        Record::Log(LogRecord::Flush { .. }) => FLUSH,
        Record::Log(LogRecord::Barrier) => BARRIER,
        Record::Log(LogRecord::BarrierEcho) => BARRIER_ECHO,
        Record::Log(LogRecord::Gap { .. }) => GAP,
        Record::Congestion(_) => CONGESTION,
        Record::Hello { .. } => HELLO,
        Record::Log(LogRecord::Ready) => READY,
        Record::Log(LogRecord::Partial { .. }) => PARTIAL,
        Record::Log(LogRecord::Query { .. }) => QUERY,
        Record::Log(LogRecord::Have { .. }) => HAVE,
        Record::Log(LogRecord::Fetch { .. }) => FETCH,
        Record::Log(LogRecord::Offer { .. }) => OFFER,
        Record::Log(LogRecord::Located { .. }) => LOCATED,
        Record::Log(LogRecord::Unavailable { .. }) => UNAVAILABLE,
        Record::Log(LogRecord::Repair { .. }) => REPAIR,
        Record::LateFrame => LATE_FRAME,
        Record::Release => RELEASE,
        Record::Receipt(..) => RECEIPT,
        Record::Modem(_) => MODEM,
        Record::Spending(_) => SPENDING,
        Record::Optional { .. } => OPTIONAL,
    }
}
