//! The `thicket` command line.

fn main() {}
