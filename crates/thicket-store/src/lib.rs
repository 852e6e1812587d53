//! Durable SQLite storage for a Thicket node.
