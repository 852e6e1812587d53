//! For each promise, a correct history passes and a deliberately broken one is caught.

mod fixture;
mod latency;
mod nets;
mod promises;
