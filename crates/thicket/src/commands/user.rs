//! `thicket user`: manages the accounts of a running or stopped server.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use thicket_server::accounts::{Accounts, IssuedPassword, generate_password};
use thicket_server::spreadsheet::{BYTE_ORDER_MARK, Delimiter, escape_text, format_row};

use super::operator_client::ConfigArgument;
use crate::output::{format_time, print_line, print_text};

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
    /// Add the staff of a CSV file with the columns user, name, rooms and camp, and print their first passwords as CSV
    Import {
        #[command(flatten)]
        sheet: PasswordSheet,
        /// Only the column user is required. Existing users keep their passwords, and get the file's name and rooms
        file: PathBuf,
    },
    /// Set the name that is shown beside a user's name; an empty one removes it
    DisplayName {
        #[command(flatten)]
        target: Target,
        display_name: String,
    },
    /// Replace every enabled user's password, revoke their tokens, and print the new passwords as CSV
    ResetAll(PasswordSheet),
    /// Accept the backup's passwords after a restore has locked them; repeat any later `disable` or `reset` first
    UnlockPasswords(ConfigArgument),
    /// List the devices on which a user is signed in
    Devices(Target),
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
        /// Revoke only the token of this device, as shown by `devices`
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

#[derive(clap::Args)]
pub struct PasswordSheet {
    #[command(flatten)]
    config: ConfigArgument,
    /// Separate the printed cells by semicolons, for a spreadsheet whose decimal mark is the comma
    #[arg(long)]
    semicolons: bool,
}

impl PasswordSheet {
    /// Returns the function that prints each batch of passwords, with a header before the first password.
    fn create_printer(&self) -> impl FnMut(&[IssuedPassword]) -> Result<()> {
        let delimiter = if self.semicolons { Delimiter::Semicolon } else { Delimiter::Comma };
        let mut header = BYTE_ORDER_MARK.to_owned() + &format_row(["user", "name", "password"], delimiter);
        move |passwords| {
            passwords.iter().try_for_each(|IssuedPassword { user, display_name, password }| {
                let cells =
                    [escape_text(user), escape_text(display_name.as_deref().unwrap_or_default()), password.into()];
                print_text(std::mem::take(&mut header) + &format_row(cells, delimiter))
            })
        }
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
            Self::Import { sheet, file } => {
                let summary =
                    Accounts::open(&sheet.config.load_config()?)?.import_staff(&file, sheet.create_printer())?;
                if !summary.ignored_columns.is_empty() {
                    eprintln!("ignored columns: {}", summary.ignored_columns.join(", "));
                }
                eprintln!(
                    "users added: {}, existing: {}, of other camps: {}",
                    summary.added_count, summary.existing_count, summary.other_camp_count
                );
                Ok(())
            }
            Self::ResetAll(sheet) => {
                let user_count =
                    Accounts::open(&sheet.config.load_config()?)?.reset_all_passwords(sheet.create_printer())?;
                eprintln!("passwords replaced: {user_count}");
                Ok(())
            }
            Self::UnlockPasswords(config) => {
                eprintln!("passwords unlocked: {}", Accounts::open(&config.load_config()?)?.unlock_passwords()?);
                Ok(())
            }
            Self::DisplayName { target, display_name } => {
                target.open_accounts()?.set_display_name(&target.name, &display_name)
            }
            Self::Devices(target) => {
                target.open_accounts()?.list_devices(&target.name)?.into_iter().try_for_each(|device| {
                    let [created, last_used] = [device.created_at_ms, device.last_used_at_ms]
                        .map(|time_ms| time_ms.map_or_else(|| "unknown".to_owned(), format_time));
                    print_line!(
                        "{}\tsigned_in={created}\tlast_used={last_used}\tname={}",
                        device.id,
                        device.name.unwrap_or_default()
                    )
                })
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
                    let devices = Vec::from_iter(user.devices.into_iter().map(|device| device.id)).join(",");
                    let display_name = user.display_name.map(|name| format!("\tname={name}")).unwrap_or_default();
                    print_line!(
                        "{}\t{state}\trooms={}\tdevices={devices}{display_name}",
                        user.name,
                        user.rooms.join(",")
                    )?;
                }
                Ok(())
            }
        }
    }
}
