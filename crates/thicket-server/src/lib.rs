//! The Thicket daemon: modem adapters, client APIs and web page.
