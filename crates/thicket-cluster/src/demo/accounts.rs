//! The account that a demo creates in each camp.

use anyhow::Result;
use thicket_server::accounts::Accounts;
use thicket_server::config::ServerConfig;
use thicket_server::roster::Roster;

const USER_NAMES: [&str; 12] =
    ["amina", "bruno", "chen", "daria", "emeka", "farah", "goran", "hana", "ines", "jean", "kofi", "lucia"];

/// Returns the first administrator of a room at `camp`, so that restricted rooms can be tried, or else a built-in name.
pub(super) fn select_user(roster: &Roster, camp: &str, node: usize) -> String {
    let addresses = roster.rooms.iter().flat_map(|room| &room.administrators);
    let mut administrators = addresses.filter_map(|address| roster.parse_user(address).ok());
    let administrator = administrators.find(|user| Some(user.server) == roster.find_server(camp));
    administrator.map_or(USER_NAMES[node % USER_NAMES.len()].to_owned(), |user| user.name.to_string())
}

/// Creates `user` in all the rooms of its camp, or resets its password if an earlier demo created it. Returns a new token.
pub(super) fn prepare_account(config: &ServerConfig, roster: &Roster, user: &str, password: &str) -> Result<String> {
    let mut accounts = Accounts::open(config)?;
    if accounts.list_users()?.iter().any(|existing| existing.name == user) {
        accounts.reset_password(user, password)?;
    } else {
        let rooms = roster.rooms.iter().filter(|room| room.servers.contains(&config.name));
        accounts.add_user(user, Some(password), &Vec::from_iter(rooms.map(|room| room.name.clone())))?;
    }
    Ok(accounts.create_token(user)?.token)
}
