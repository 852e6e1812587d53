//! Link model, simulator, emulator, promise checker and reports.
