//! The text of a [`MessageKind::USER_LIST`](thicket_core::MessageKind::USER_LIST), which is coded like a chat message.
//!
//! The first line is `+` if more users match and `=` otherwise, followed by the search. Each further line is a user's name,
//! and then a space and the display name if there is one.

use thicket_core::ServerId;
use thicket_core::directory::normalize_user_name;
use thicket_store::client::remote_users::ListedUser;
use thicket_store::search::fold_text;

use crate::accounts::normalize_label;

/// About 60 users. Coded, they take under a minute at 100 bps, for which they hold their origin's later messages.
const MAX_LIST_BYTES: usize = 1500;

#[derive(Debug, PartialEq)]
pub(super) struct UserList {
    pub search: String,
    /// Whether `users` has every user who matches `search`.
    pub is_complete: bool,
    pub users: Vec<ListedUser>,
}

/// `search` is a result of [`fold_text`].
pub(super) fn matches_search(user: &ListedUser, search: &str) -> bool {
    [&user.name].into_iter().chain(&user.display_name).any(|name| fold_text(name).contains(search))
}

fn format_line(user: &ListedUser) -> String {
    user.display_name.as_ref().map_or_else(|| format!("\n{}", user.name), |name| format!("\n{} {name}", user.name))
}

impl UserList {
    /// Returns all of `users` if they fit, since that answers every later search too.
    pub fn from_search(users: &[ListedUser], search: &str) -> Self {
        let select_users = |search: &str| {
            let mut matching = Vec::from_iter(users.iter().filter(|user| matches_search(user, search)).cloned());
            // No longer search could find a user whose whole name is part of many others.
            matching.sort_by_key(|user| fold_text(&user.name) != search);
            let mut byte_count = 0;
            let end = matching.iter().position(|user| {
                byte_count += format_line(user).len();
                byte_count > MAX_LIST_BYTES
            });
            matching.truncate(end.unwrap_or(usize::MAX));
            Self { search: search.to_owned(), is_complete: end.is_none(), users: matching }
        };
        Some(select_users("")).filter(|list| list.is_complete).unwrap_or_else(|| select_users(search))
    }

    pub fn format_text(&self) -> String {
        let lines: String = self.users.iter().map(format_line).collect();
        format!("{}{}{lines}", if self.is_complete { '=' } else { '+' }, self.search)
    }

    /// Omits each user whose name is invalid, and each invalid display name.
    pub fn parse_text(server: ServerId, text: &str) -> Option<Self> {
        let mut lines = text.split('\n');
        let (flag, search) = lines.next()?.split_at_checked(1)?;
        let parse_line = |line: &str| {
            let (name, display_name) = line.split_once(' ').unwrap_or((line, ""));
            let display_name = normalize_label("display_name", display_name).unwrap_or_default();
            Some(ListedUser { server, name: normalize_user_name(name).ok()?, display_name })
        };
        Some(Self {
            search: search.to_owned(),
            is_complete: flag == "=",
            users: lines.filter_map(parse_line).collect(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SERVER: ServerId = ServerId(3);

    fn build_user(name: &str, display_name: Option<&str>) -> ListedUser {
        ListedUser { server: SERVER, name: name.to_owned(), display_name: display_name.map(str::to_owned) }
    }

    #[test]
    fn short_list_is_sent_whole_for_any_search() {
        let users = vec![build_user("amina", Some("Amina Diallo")), build_user("олена", None)];
        let parsed = UserList::parse_text(SERVER, &UserList::from_search(&users, "diallo").format_text());
        assert_eq!(parsed, Some(UserList { search: String::new(), is_complete: true, users }));
    }

    #[test]
    fn long_list_is_filtered_and_truncated_but_keeps_exact_match() {
        let mut users = Vec::from_iter((0..500).map(|index| build_user(&format!("ali{index}"), None)));
        users.push(build_user("li", Some("Li Wei")));
        let list = UserList::from_search(&users, "li");
        assert!(!list.is_complete && list.format_text().len() <= MAX_LIST_BYTES + 3);
        assert_eq!(list.users[0].name, "li");
        let list = UserList::from_search(&users, "wei");
        assert_eq!((list.is_complete, list.users), (true, users.split_off(500)));
    }

    #[test]
    fn invalid_names_are_omitted() {
        let list = UserList::parse_text(SERVER, "=\n\u{7}bell\n\njean \u{202e}reversed").unwrap();
        assert_eq!(list.users, [build_user("jean", None)]);
        assert_eq!(UserList::parse_text(SERVER, "é"), None);
    }
}
