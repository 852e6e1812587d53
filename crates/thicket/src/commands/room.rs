//! `thicket room`: the rooms of a running or stopped server.

use anyhow::Result;
use thicket_core::directory::Access;
use thicket_server::accounts::Accounts;

use super::operator_client::ConfigArgument;
use crate::output::print_line;

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the rooms with their identifiers, servers and administrators
    List(ConfigArgument),
    /// Open the private rooms after a restore, without waiting for the server to recover its own records
    ///
    /// Users who left a private room after the backup was made can then read it until those records are back.
    OpenPrivate(ConfigArgument),
    /// Choose which messages of a room from the federation file this server receives
    ///
    /// Users can post either way. Messages that the server did not follow are not fetched afterwards.
    Follow {
        room: String,
        messages: Messages,
        #[command(flatten)]
        config: ConfigArgument,
    },
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Messages {
    All,
    Urgent,
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Self::List(config) => {
                for room in Accounts::open(&config.load_config()?)?.list_rooms()? {
                    let access = match room.access {
                        Access::Open => "open",
                        Access::InviteOnly => "invite_only",
                        Access::Direct => "direct",
                    };
                    let (servers, administrators) = (room.servers.join(","), room.administrators.join(","));
                    let (identifier, name) = (room.identifier, room.name);
                    print_line!("{identifier}\t{name}\t{access}\tservers={servers}\tadministrators={administrators}")?;
                }
                Ok(())
            }
            Self::Follow { room, messages, config } => {
                Accounts::open(&config.load_config()?)?.set_urgent_only(&room, messages == Messages::Urgent)?;
                print_line!("the server makes the change within a second, or at its next start")
            }
            Self::OpenPrivate(config) => match Accounts::open(&config.load_config()?)?.open_private_rooms()? {
                true => print_line!("the server opens its private rooms within a second, or at its next start"),
                false => print_line!("the private rooms are not closed"),
            },
        }
    }
}
