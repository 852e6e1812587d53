//! The Thicket protocol as a state machine without I/O.
