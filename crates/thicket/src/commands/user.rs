//! `thicket user`: manages the accounts of a running or stopped server.

use anyhow::{Result, ensure};
use thicket_server::accounts::{Accounts, generate_password};

use super::operator_client::ConfigArgument;
use crate::output::print_line;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Add a user, and print a generated password
    Add {
        #[command(flatten)]
        target: Target,
        #[command(flatten)]
        password: PasswordSource,
        /// Join a room; may be repeated
        #[arg(long = "room", value_name = "ROOM")]
        rooms: Vec<String>,
    },
    /// Replace a user's password and revoke the user's tokens
    Reset {
        #[command(flatten)]
        target: Target,
        #[command(flatten)]
        password: PasswordSource,
    },
    /// Revoke a user's tokens and refuse further logins
    Disable(Target),
    /// Allow a disabled user to log in again
    Enable(Target),
    /// Print a new token for a user
    Token(Target),
    /// Revoke a user's tokens
    Revoke {
        #[command(flatten)]
        target: Target,
        /// Revoke only the token of this device, as shown by `list`
        #[arg(long)]
        device: Option<String>,
    },
    /// Add a user to an open room, or to a private room that has invited or had a user of that name
    Join {
        #[command(flatten)]
        target: Target,
        room: String,
    },
    /// Remove a user from a room
    Leave {
        #[command(flatten)]
        target: Target,
        room: String,
    },
    /// Give a user the private rooms of the earlier account with that name, as after a lost disk
    RestoreRooms(Target),
    /// List the users with their rooms and devices
    List(ConfigArgument),
}

#[derive(clap::Args)]
pub struct Target {
    #[command(flatten)]
    config: ConfigArgument,
    /// The user's name
    name: String,
}

impl Target {
    fn open_accounts(&self) -> Result<Accounts> {
        Accounts::open(&self.config.load_config()?)
    }
}

#[derive(clap::Args)]
pub struct PasswordSource {
    /// Read the password from the first line of standard input instead of generating it
    #[arg(long)]
    password_stdin: bool,
}

impl PasswordSource {
    /// Prints a generated password only after `store_password` succeeds.
    fn set_password(&self, store_password: impl FnOnce(&str) -> Result<()>) -> Result<()> {
        if self.password_stdin {
            return store_password(&std::io::stdin().lines().next().transpose()?.unwrap_or_default());
        }
        let password = generate_password();
        store_password(&password)?;
        print_line!("{password}")
    }
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Add { target, password, rooms } => {
                password.set_password(|password| target.open_accounts()?.add_user(&target.name, Some(password), &rooms))
            }
            Self::Reset { target, password } => {
                password.set_password(|password| target.open_accounts()?.reset_password(&target.name, password))
            }
            Self::Disable(target) => target.open_accounts()?.set_disabled(&target.name, true),
            Self::Enable(target) => target.open_accounts()?.set_disabled(&target.name, false),
            Self::Token(target) => {
                print_line!("{}", target.open_accounts()?.create_token(&target.name)?.token)
            }
            Self::Revoke { target, device } => {
                let token_count = target.open_accounts()?.revoke_tokens(&target.name, device.as_deref())?;
                if let Some(device) = device {
                    ensure!(token_count > 0, "user {:?} has no device {device:?}", target.name);
                }
                print_line!("tokens revoked: {token_count}")?;
                Ok(())
            }
            Self::Join { target, room } => target.open_accounts()?.set_membership(&target.name, &room, true),
            Self::Leave { target, room } => target.open_accounts()?.set_membership(&target.name, &room, false),
            Self::RestoreRooms(target) => target.open_accounts()?.restore_rooms(&target.name),
            Self::List(config) => {
                for user in Accounts::open(&config.load_config()?)?.list_users()? {
                    let state = if user.is_disabled { "disabled" } else { "enabled" };
                    let (rooms, devices) = (user.rooms.join(","), user.devices.join(","));
                    print_line!("{}\t{state}\trooms={rooms}\tdevices={devices}", user.name)?;
                }
                Ok(())
            }
        }
    }
}
