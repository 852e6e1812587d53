//! Times the totals, the records and the exports of forms on a collector with a long history of answers.
//!
//! Run it with `cargo bench --bench forms -- --camp-count N --day-count N`. The server runs in this process, and has no links.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use serde_json::Value;
use thicket_core::{
    Addressing, Delivery, LogId, Message, MessageId, MessageKind, Payload, Priority, RoomId, ServerId, Storage,
};
use thicket_forms::{Answer, Body, Definition, FormFile, TEMPLATES, Value as FieldValue, fuzzing::parse_definition};
use thicket_server::Server;
use thicket_server::accounts::Accounts;
use thicket_server::config::ServerConfig;
use thicket_server::keys::ServerKey;
use thicket_server::provision::provision_federation;
use thicket_server::roster::{Roster, RosterServer};

const FEDERATION: &str = "rooms = [{ name = 'reports', administrators = ['amina@hq'] }]
                          camps = [{ name = 'hq', listen = '127.0.0.1:0' }]";
const PASSWORD: &str = "benchmark";
const STORING_TIMEOUT: Duration = Duration::from_secs(1800);
const DISTINCT_TEXT_COUNT: u32 = 97;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 2500)]
    camp_count: u16,
    #[arg(long, default_value_t = 90)]
    day_count: u32,
    /// Each camp sends a supply request once in this many days
    #[arg(long, default_value_t = 7)]
    request_interval_days: u32,
    /// Keep the server running for this many seconds afterwards, to time its web page
    #[arg(long, default_value_t = 0)]
    serve_s: u64,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

/// A posted form.
struct Form {
    version: u32,
    definition: Definition,
}

/// Stores and shows `body` as the node does after decrypting it.
fn add_answer(storage: &mut impl Storage, id: MessageId, sent_minute: u32, payload: Payload) -> Result<()> {
    let plaintext = Message {
        id,
        room: RoomId::UNDISCLOSED,
        kind: MessageKind::FORM_ANSWER,
        priority: Priority::Normal,
        user: "worker".into(),
        sent_minute,
        room_clock: 0,
        text_model: thicket_core::BUILTIN_TEXT_MODEL,
        payload,
        addressing: Addressing { recipients: vec![ServerId(0)], key_selector: Some(0x80), signature: None },
    };
    let ciphertext = vec![0; plaintext.payload.bytes.len() + 15].into();
    storage.insert_message(&Arc::new(Message { user: "".into(), payload: ciphertext, ..plaintext.clone() }))?;
    Ok(storage.show_message(&Arc::new(plaintext), Delivery::InOrder).map(drop)?)
}

fn draw_number(camp: u16, day: u32, index: u32) -> u32 {
    (u32::from(camp) * 7919 + day * 104_729 + index).wrapping_mul(0x9e37_79b9) >> 12
}

/// Of the camps, 5% do not answer on a day, and 10% correct their answer. Returns the true sum of each day's first field.
async fn write_history(server: &Server, arguments: &Arguments, [daily, requests]: [Form; 2]) -> Result<Vec<u64>> {
    let (context, now_minute) = (server.get_context(), (std::time::UNIX_EPOCH.elapsed()?.as_secs() / 60) as u32);
    let encode_text = |index| {
        context.codec.encode_text(&format!("family tents, size {index}\nThe bridge is down, so use the east road"))
    };
    let texts = (0..DISTINCT_TEXT_COUNT).map(encode_text).collect::<Result<Vec<_>, _>>()?;
    let (schedule, mut sums) = (daily.definition.schedule.expect("the daily count has periods"), Vec::new());
    for day in 0..arguments.day_count {
        let sent_minute = now_minute - (arguments.day_count - 1 - day) * 24 * 60;
        let (mut answers, mut sum) = (Vec::new(), 0);
        for camp in 1..arguments.camp_count {
            let draw = |index| draw_number(camp, day, index);
            let mut add_payload = |sequence, form: &Form, slot, values: Vec<_>, text| {
                let payload = Answer { version: form.version, slot, body: Body::Values { values, text } }
                    .encode(&form.definition);
                answers
                    .push((MessageId { log: LogId { origin: ServerId(camp), incarnation: day }, sequence }, payload));
            };
            let answer_count = [0, 2, 2].get(draw(0) as usize % 20).copied().unwrap_or(1);
            for sequence in 1..=answer_count {
                let get_count =
                    |field: u32| (draw(10 * sequence + field) % (1000u32 >> (field % 8))) * (30 + day) / 100;
                let values = (0..10)
                    .map(|field| (field == 0 || draw(field) % 25 > 0).then(|| FieldValue::Count(get_count(field))));
                add_payload(sequence, &daily, schedule.get_period(sent_minute), values.collect(), Payload::default());
                sum += u64::from(sequence == answer_count) * u64::from(get_count(0));
            }
            if (day + u32::from(camp)).is_multiple_of(arguments.request_interval_days) {
                let line = Some(FieldValue::Text { line_count: 1 });
                let values =
                    vec![line, Some(FieldValue::Count(draw(1) % 500)), Some(FieldValue::Choice(0)), None, line];
                add_payload(
                    3,
                    &requests,
                    draw(2) << 12 | day,
                    values,
                    texts[(draw(3) % DISTINCT_TEXT_COUNT) as usize].clone(),
                );
            }
        }
        let write = context.node.call(move |node, _| {
            answers
                .into_iter()
                .try_for_each(|(id, payload)| add_answer(node.get_storage_mut(), id, sent_minute, payload))
        });
        write.await??;
        sums.push(sum);
    }
    Ok(sums)
}

#[tokio::main]
async fn main() -> Result<()> {
    let (arguments, directory) = (Arguments::parse(), tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?);
    let get_path = |name| directory.path().join(name);
    std::fs::write(get_path("federation.toml"), FEDERATION)?;
    provision_federation(&get_path("federation.toml"), directory.path(), &get_path("coalition.key"))?;
    let mut config = ServerConfig::load(&get_path("camps/hq/thicket.toml"))?;
    let mut roster = Roster::load(&config.roster_file)?;
    for name in (1..arguments.camp_count).map(|camp| format!("camp-{camp:04}")) {
        roster.servers.push(RosterServer::new(&name, ServerKey::generate().get_public_key()));
        roster.rooms[0].servers.push(name);
    }
    roster.save(&config.roster_file)?;
    // A form can be answered only from shortly before its creation, so it is posted with the clock set back.
    config.testing.fault_file = Some(get_path("faults.json"));
    std::fs::write(get_path("faults.json"), format!("{{\"clock_offset_s\": -{}}}", arguments.day_count * 86_400))?;
    let mut accounts = Accounts::open(&config)?;
    accounts.add_user("amina", Some(PASSWORD), &["reports".to_owned()])?;
    let (token, server) = (accounts.create_token("amina")?.token, Server::start(config.clone()).await?);
    let (client, url) =
        (reqwest::Client::builder().no_proxy().build()?, format!("http://{}", server.get_client_address()));
    tokio::time::sleep(Duration::from_secs(2)).await;
    let post_form = async |text| -> Result<Form> {
        let request =
            client.post(format!("{url}/v1/rooms/reports/forms")).bearer_auth(&token).json(&FormFile::parse_toml(text)?);
        let reply: Value = request.send().await?.error_for_status()?.json().await?;
        Ok(Form { version: serde_json::from_value(reply["version"].clone())?, definition: parse_definition(text)? })
    };
    let forms = [post_form(TEMPLATES[0].1).await?, post_form(TEMPLATES[1].1).await?];
    let sums = write_history(&server, &arguments, forms).await?;
    server.stop().await?;
    config.testing.fault_file = None;
    let server = Server::start(config).await?;
    let url = format!("http://{}", server.get_client_address());

    // The history was written without events, so the start finds all its texts undecoded.
    let (start_time, sql) = (Instant::now(), "SELECT count(*) FROM decoded_bodies");
    let count_texts =
        || server.get_context().readers.read(|connection| connection.query_row(sql, [], |row| row.get::<_, u32>(0)));
    let request_count =
        (0..arguments.day_count).flat_map(|day| (1..arguments.camp_count).map(move |camp| day + u32::from(camp)));
    let request_count = request_count.filter(|sum| sum.is_multiple_of(arguments.request_interval_days)).count();
    while (count_texts()? as usize) < request_count {
        ensure!(start_time.elapsed() < STORING_TIMEOUT, "the texts are not stored after {STORING_TIMEOUT:?}");
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    println!("The texts of {request_count} requests are stored after {:.1?}.", start_time.elapsed());
    println!("request                            first_ms  median_ms      bytes");
    let paths = [
        "daily-count",
        "daily-count/periods/current",
        "daily-count/periods?limit=1000",
        "daily-count/export",
        "supply-request/records",
        "supply-request/export",
    ];
    for path in paths {
        let (mut times_ms, mut body) = (Vec::new(), String::new());
        for _ in 0..if path.ends_with("export") { 3 } else { 11 } {
            let (start_time, request) = (Instant::now(), client.get(format!("{url}/v1/rooms/reports/forms/{path}")));
            body = request.bearer_auth(&token).send().await?.error_for_status()?.text().await?;
            times_ms.push(start_time.elapsed().as_secs_f64() * 1000.0);
        }
        if path.contains("periods?") {
            let reply: Value = body.parse()?;
            let actual = reply["periods"]
                .as_array()
                .into_iter()
                .flatten()
                .filter_map(|period| period["totals"]["people"]["sum"].as_u64());
            ensure!(actual.eq(sums.iter().copied()), "the totals differ from the true ones");
        } else if path == "daily-count/export" {
            let actual: u64 = body.lines().filter_map(|line| line.split('"').nth(7)?.parse::<u64>().ok()).sum();
            ensure!(actual == sums.iter().sum::<u64>(), "the export's sum {actual} differs from the true one");
        } else if path == "supply-request/export" {
            let actual = body.matches("The bridge is down, so use the east road").count();
            ensure!(actual == request_count, "the export has {actual} of {request_count} texts");
        }
        let first_ms = times_ms[0];
        times_ms.sort_by(f64::total_cmp);
        println!("{path:32} {first_ms:10.1} {:10.1} {:10}", times_ms[times_ms.len() / 2], body.len());
    }
    if arguments.serve_s > 0 {
        println!("The page is at {url}, for the user amina with the password {PASSWORD} and the token {token}.");
        tokio::time::sleep(Duration::from_secs(arguments.serve_s)).await;
    }
    server.stop().await
}
