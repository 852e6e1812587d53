//! Runs `thicket cluster`, `demo` and `emulate` as a user does. No assertion depends on the speed of the machine.

mod cluster;
mod demo;
mod emulate;
mod hosts;
mod rehearsal;
mod support;
