//! Text model, entropy coder and trainer for short messages.
