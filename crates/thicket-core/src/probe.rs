use std::io::Write;
use std::sync::{LazyLock, Mutex};
pub static FILE: LazyLock<Option<Mutex<std::io::BufWriter<std::fs::File>>>> = LazyLock::new(|| std::env::var("PROBE").ok().map(|path| Mutex::new(std::io::BufWriter::new(std::fs::File::create(path).unwrap()))));
pub fn write_line(arguments: std::fmt::Arguments) { writeln!(FILE.as_ref().unwrap().lock().unwrap(), "{arguments}").unwrap(); }
macro_rules! probe { ($now:expr, $config:expr, $kind:expr, $link:expr, $($rest:tt)*) => { if crate::probe::FILE.is_some() { let link: Option<crate::message::LinkId> = $link; crate::probe::write_line(format_args!("{} {} {} {} {}", $kind, $now.as_micros() / 1000, $config.server.0, link.map_or(-1, |link| i32::from($config.links[link.0].peer.0)), format_args!($($rest)*))) } } }
macro_rules! knob { ($name:literal, $default:expr) => {{ static VALUE: std::sync::LazyLock<f64> = std::sync::LazyLock::new(|| std::env::var($name).map_or($default as f64, |value| value.parse().unwrap())); *VALUE }} }
