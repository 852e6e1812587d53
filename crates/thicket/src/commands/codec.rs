//! `thicket codec`: measures and trains text models.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use thicket_codec::{MAX_TEXT_BYTES, Model, TrainOptions, train_model};
use thicket_core::count_payload_length_bits;

use crate::output::print_line;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Encode and decode each line of a file alone, and print the mean size and time as JSON
    Measure(MeasureArguments),
    /// Build a model from an archive of messages
    Train(TrainArguments),
}

#[derive(clap::Args)]
pub struct MeasureArguments {
    /// UTF-8 text with one message a line; empty lines are skipped
    file: PathBuf,
    /// Model file [default: the built-in model]
    #[arg(long, value_name = "FILE")]
    model: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct TrainArguments {
    /// UTF-8 text with one message a line; empty lines are skipped
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// Model file to create; it must not exist, since stored messages may depend on an existing model
    #[arg(long, short, value_name = "FILE")]
    output: PathBuf,
    /// Model whose vocabulary and network are reused [default: the built-in model]
    #[arg(long, value_name = "FILE")]
    base_model: Option<PathBuf>,
    /// Size limit of the n-gram count table
    #[arg(long, value_name = "BYTES", default_value_t = TrainOptions::default().max_table_bytes)]
    max_table_bytes: u32,
    /// Messages to fit the mixing weights on [default: a sample of the archive]
    #[arg(long, value_name = "FILE")]
    tuning_file: Option<PathBuf>,
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        let summary = match self {
            Self::Measure(arguments) => measure_file(&arguments)?,
            Self::Train(arguments) => train_from_files(&arguments)?,
        };
        print_line!("{summary}")
    }
}

fn measure_file(arguments: &MeasureArguments) -> anyhow::Result<serde_json::Value> {
    let model = arguments.model.as_deref().map(Model::open).transpose()?;
    let model = model.as_ref().unwrap_or(Model::get_builtin());
    let messages = read_messages(&arguments.file)?;
    let (mut text_bits, mut length_bits) = (0, 0);
    let (mut encode_time, mut decode_time) = (Duration::ZERO, Duration::ZERO);
    for message in &messages {
        let encode_start = Instant::now();
        let coded = model.encode(message)?;
        let decode_start = Instant::now();
        let decoded = model.decode(&coded.bytes, coded.bit_count)?;
        decode_time += decode_start.elapsed();
        encode_time += decode_start - encode_start;
        ensure!(decoded == *message, "round trip failed: {message:?} decoded as {decoded:?}");
        text_bits += coded.bit_count;
        length_bits += count_payload_length_bits(coded.bit_count);
    }
    let compute_mean = |total: f64| (total / messages.len() as f64 * 1000.0).round() / 1000.0;
    Ok(serde_json::json!({
        "messages": messages.len(),
        "bits_per_message": compute_mean((text_bits + length_bits) as f64),
        "length_bits_per_message": compute_mean(length_bits as f64),
        "input_bytes_per_message": compute_mean(messages.iter().map(String::len).sum::<usize>() as f64),
        "encode_ms_per_message": compute_mean(encode_time.as_secs_f64() * 1000.0),
        "decode_ms_per_message": compute_mean(decode_time.as_secs_f64() * 1000.0),
        "model_id": model.get_id().to_string(),
    }))
}

fn train_from_files(arguments: &TrainArguments) -> anyhow::Result<serde_json::Value> {
    let output = &arguments.output;
    ensure!(!output.exists(), "--output {} already exists; choose a new file name", output.display());
    let base_model = arguments.base_model.as_deref().map(Model::open).transpose()?;
    let files = arguments.files.iter().map(|path| read_messages(path)).collect::<anyhow::Result<Vec<_>>>()?;
    let archive: Vec<&str> = files.iter().flatten().map(String::as_str).collect();
    let tuning_messages = arguments.tuning_file.as_deref().map(read_messages).transpose()?.unwrap_or_default();
    let options = TrainOptions {
        base_model: base_model.as_ref().unwrap_or(Model::get_builtin()),
        max_table_bytes: arguments.max_table_bytes,
        tuning_messages: &tuning_messages.iter().map(String::as_str).collect::<Vec<_>>(),
    };
    let model = train_model(&archive, &options)?;
    create_file(output, model.as_bytes()).with_context(|| format!("cannot write {}", output.display()))?;
    Ok(serde_json::json!({
        "messages": archive.len(),
        "model_bytes": model.as_bytes().len(),
        "model_id": model.get_id().to_string(),
    }))
}

/// Creates `path` with `contents`. A file that is left incomplete fails validation when it is opened as a model.
fn create_file(path: &Path, contents: &[u8]) -> std::io::Result<()> {
    let mut file = fs::File::create_new(path)?;
    file.write_all(contents)?;
    file.sync_all()
}

/// Returns the non-empty lines of `path`, without a byte order mark or carriage returns at their ends.
fn read_messages(path: &Path) -> anyhow::Result<Vec<String>> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let lines = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes).split(|&byte| byte == b'\n');
    let mut messages = Vec::new();
    for (line, line_number) in lines.zip(1u64..) {
        let line = str::from_utf8(line.strip_suffix(b"\r").unwrap_or(line))
            .with_context(|| format!("{} line {line_number} is not valid UTF-8", path.display()))?;
        ensure!(
            line.len() <= MAX_TEXT_BYTES,
            "{} line {line_number} has {} bytes, over the limit of {MAX_TEXT_BYTES}",
            path.display(),
            line.len()
        );
        if !line.is_empty() {
            messages.push(line.to_owned());
        }
    }
    ensure!(!messages.is_empty(), "{} holds no messages", path.display());
    Ok(messages)
}
