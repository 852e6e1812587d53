//! Measures the indexing, search and export of one server process with a long history, and checks every answer.
//!
//! Run it with `cargo bench --bench search -- --bodies FILE`. It needs Linux.

#[allow(dead_code, reason = "the benchmark `chat_load` uses the rest")]
#[path = "chat_load/fixture.rs"]
mod fixture;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use fixture::{DISTINCT_BODY_COUNT, Fixture, build_body, choose_room, is_member};
use serde_json::{Value, json};
use thicket_store::ReaderPool;
use thicket_store::search::{fold_text, get_block, list_unindexed_blocks};

const PAGE_LIMIT: usize = 50;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 1_000_000)]
    message_count: usize,
    #[arg(long, default_value_t = 400)]
    query_count: usize,
    /// A file with one message on each line. The history repeats its first 997 [default: generated English]
    #[arg(long)]
    bodies: Option<PathBuf>,
    /// Store the history without decoded bodies
    #[arg(long)]
    no_body_cache: bool,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

/// Returns the name of a kind of query, and its terms. Only `word` usually ends before the start of the history.
fn choose_terms(bodies: &[String], index: usize) -> (&'static str, Vec<String>) {
    let choose_word = |seed: usize| {
        let body = fold_text(&bodies[seed * 7919 % bodies.len()]);
        let words =
            Vec::from_iter(body.split(|character: char| !character.is_alphanumeric()).filter(|word| !word.is_empty()));
        words.get(seed % words.len().max(1)).map_or_else(|| "a".to_owned(), |word| word.chars().take(12).collect())
    };
    match index % 4 {
        0 => ("word", vec![choose_word(index)]),
        1 => ("two words", vec![choose_word(index), choose_word(index + 500)]),
        2 => ("absent word", vec![choose_word(index) + "qx"]),
        _ => ("six words", (0..6).map(|offset| choose_word(index + 100 * offset)).collect()),
    }
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    if !arguments.bench {
        // `cargo test --all-targets` also runs this target.
        return Ok(());
    }
    let bodies: Vec<String> = match &arguments.bodies {
        Some(path) => std::fs::read_to_string(path)?.lines().take(DISTINCT_BODY_COUNT).map(str::to_owned).collect(),
        None => (0..DISTINCT_BODY_COUNT).map(build_body).collect(),
    };
    let fixture = Fixture::start(1, arguments.message_count, &bodies, !arguments.no_body_cache)?;
    let (started_at, authorization) = (Instant::now(), format!("Bearer {}", fixture.tokens[0]));
    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    let build_request =
        |path: &str| agent.get(format!("{}/v1/{path}", fixture.url)).header("Authorization", &authorization);
    while build_request("me").call().is_err() {
        ensure!(started_at.elapsed() < Duration::from_secs(120), "the server did not start");
        std::thread::sleep(Duration::from_millis(10));
    }
    println!("start {:.2?}", started_at.elapsed());
    let (readers, end_block) =
        (ReaderPool::new(&fixture.directory.path().join("camps/hq/data")), get_block(arguments.message_count as u64));
    while !readers.read(|connection| list_unindexed_blocks(connection, end_block, false))?.is_empty() {
        std::thread::sleep(Duration::from_millis(100));
    }
    println!("indexed {:.1?}", started_at.elapsed());

    // The index in `bodies` of each message that the user can read, in order of arrival.
    let readable = (0..arguments.message_count).filter(|&index| is_member(0, choose_room(index)));
    let mut history = Vec::from_iter(readable.map(|index| index % bodies.len()));
    let (folded_bodies, mut samples) =
        (Vec::from_iter(bodies.iter().map(|body| fold_text(body))), BTreeMap::<_, Vec<_>>::new());
    for index in 0..arguments.query_count {
        let request =
            agent.post(format!("{}/v1/rooms/room-0/messages", fixture.url)).header("Authorization", &authorization);
        request.send(json!({"body": bodies[index % bodies.len()]}).to_string())?;
        history.push(index % bodies.len());

        let ((kind, terms), sent_at) = (choose_terms(&bodies, index), Instant::now());
        let page: Value =
            build_request("search").query("query", terms.join(" ")).call()?.body_mut().read_to_string()?.parse()?;
        [kind, "all"].into_iter().for_each(|kind| samples.entry(kind).or_default().push(sent_at.elapsed()));
        let matches = Vec::from_iter(folded_bodies.iter().map(|body| terms.iter().all(|term| body.contains(term))));
        let expected = history.iter().rev().filter(|&&body| matches[body]).take(PAGE_LIMIT).map(|&body| &bodies[body]);
        let actual = page["messages"].as_array().into_iter().flatten().map(|message| &message["body"]);
        ensure!(actual.eq(expected), "the results for {terms:?} are wrong or incomplete");
    }
    for (kind, mut latencies) in samples {
        latencies.sort_unstable();
        let [p50, p99] = [50, 99].map(|percent| latencies[(latencies.len() * percent).div_ceil(100) - 1]);
        println!("search {kind:12} p50 {p50:>8.1?}  p99 {p99:>8.1?}  n={}", latencies.len());
    }

    let sent_at = Instant::now();
    let text = build_request("export").call()?.body_mut().with_config().read_to_string()?;
    println!("export of {} messages, {:.1} MB: {:.2?}", history.len(), text.len() as f64 / 1e6, sent_at.elapsed());
    ensure!(text.lines().count() == history.len() + 1, "the export has {} lines", text.lines().count());
    println!("private memory {}", fixture.read_private_memory()?);
    Ok(())
}
