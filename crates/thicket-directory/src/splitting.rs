//! Divides a state among records that each fit in a message.

use super::marks::{Mark, MarkKind};
use super::member::Member;
use super::record::encode_value;
use super::state::RoomState;

/// The most bytes of state in one record. Its keys and attachments have the rest of the payload.
pub(super) const MAX_PART_BYTES: usize = 4000;

/// Returns the position of a mark in a split state. After any part, a receiver gives nobody more access than before the
/// first or after the last: the administrators precede the exits, and those precede whatever gives access.
fn get_precedence(member: Option<&Member>, mark: Option<Mark>) -> u8 {
    let is_restriction = |mark: Mark| !mark.is_cancelled && MarkKind::RESTRICTIONS.contains(&mark.kind);
    match (member, mark) {
        (Some(member), Some(mark)) if member.is_named_administrator() && MarkKind::AUTHORITY.contains(&mark.kind) => 0,
        (_, Some(mark)) if is_restriction(mark) => 1,
        _ => 2,
    }
}

/// Returns at least one part. The description is in the last, so a room is complete once described.
pub(super) fn split_state(state: RoomState) -> Vec<RoomState> {
    if encode_value(&state).len() <= MAX_PART_BYTES {
        return vec![state];
    }
    let mut entries = Vec::from_iter(state.marks.iter().map(|mark| (None, Some(mark))));
    for member in &state.members {
        entries.push((Some(member), None));
        entries.extend(member.marks.iter().map(|mark| (Some(member), Some(mark))));
    }
    entries.sort_by_cached_key(|&(member, mark)| get_precedence(member, mark));
    let (mut parts, mut part, mut byte_count) = (Vec::new(), RoomState::default(), 0);
    for (member, mark) in entries {
        if byte_count >= MAX_PART_BYTES {
            parts.push(std::mem::take(&mut part));
            byte_count = 0;
        }
        if let Some(Member { user, .. }) = member.filter(|member| part.find_member(&member.user).is_none()) {
            let mut entry = RoomState::default();
            entry.edit_member(user);
            byte_count += encode_value(&entry).len();
        }
        let marks = match member {
            Some(member) => &mut part.edit_member(&member.user).marks,
            None => &mut part.marks,
        };
        if let Some(mark) = mark {
            marks.merge_mark(mark);
            byte_count += encode_value(&mark).len();
        }
    }
    parts.push(RoomState { description: state.description, ..part });
    parts
}
