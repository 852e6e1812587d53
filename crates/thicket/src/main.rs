//! The `thicket` command line.
#![deny(clippy::print_stdout, reason = "println! panics if standard output is closed; use output::print_line!")]

mod commands;
mod huge_pages;
mod output;

use clap::Parser;

#[derive(Parser)]
#[command(version, about)]
struct Arguments {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() {
    if let Err(error) = Arguments::parse().command.run() {
        output::exit_with_error(&error);
    }
}
