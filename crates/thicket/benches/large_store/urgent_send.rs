//! Times urgent sends through the HTTP API of a server that is idle, and of one that decodes a backlog.

use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::Result;
use thicket_core::Draft;
use thicket_server::accounts::Accounts;
use thicket_server::config::ServerConfig;
use thicket_store::ReaderPool;
use thicket_store::rusqlite::Connection;

use super::history::build_draft;
use super::{BACKLOG_COUNT, Deployment, wait_until};

const IDLE_SEND_COUNT: usize = 200;
const SEND_INTERVAL: Duration = Duration::from_millis(20);

/// Returns the sorted times of the sends before the backlog arrives, and until it has been decoded.
pub async fn measure_urgent_sends() -> Result<[Vec<Duration>; 2]> {
    let deployment = Deployment::provision()?;
    let supplier = deployment.start_server(0).await?;
    let (node, codec) = (&supplier.get_context().node, &supplier.get_context().codec);
    let encode_body =
        |index| codec.encode_text(&format!("truck {index} left the depot with {} crates of water", index * 7));
    let payloads = (0..100).map(encode_body).collect::<Result<Vec<_>, _>>()?;
    for (index, payload) in payloads.into_iter().cycle().take(BACKLOG_COUNT).enumerate() {
        node.call(move |node, now| node.send_message(now, Draft { payload, ..build_draft(index) })).await??;
    }
    supplier.stop().await?;

    let mut config = ServerConfig::load(&deployment.get_config_path(1))?;
    config.testing.time_scale = 100.0;
    config.save(&deployment.get_config_path(1))?;
    let mut accounts = Accounts::open(&config)?;
    accounts.add_user("amina", None, &["room-0".to_owned()])?;
    let authorization = format!("Bearer {}", accounts.create_token("amina")?.token);
    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    let url = format!("http://{}/v1/rooms/room-0/messages", config.listen);
    let time_send = || -> Result<Duration> {
        std::thread::sleep(SEND_INTERVAL);
        let (start, request) = (Instant::now(), agent.post(&url).header("Authorization", &authorization));
        request.send(r#"{"body": "need a medic at the gate", "priority": "urgent"}"#)?.body_mut().read_to_vec()?;
        Ok(start.elapsed())
    };
    let mut command = Command::new(env!("CARGO_BIN_EXE_thicket"));
    let mut child =
        command.args(["serve", "--config"]).arg(deployment.get_config_path(1)).stderr(Stdio::null()).spawn()?;
    let measure_phases = async {
        wait_until(|| Ok(time_send().is_ok())).await?;
        let idle_times = (0..IDLE_SEND_COUNT).map(|_| time_send()).collect::<Result<Vec<_>>>()?;
        let supplier = deployment.start_server(0).await?;
        let (readers, mut backlog_times) = (ReaderPool::new(&config.data_directory), Vec::new());
        let count_bodies = |connection: &Connection| {
            connection.query_row("SELECT count(*) FROM decoded_bodies", [], |row| row.get::<_, u32>(0))
        };
        wait_until(|| {
            backlog_times.push(time_send()?);
            // The idle sends make up for the last few bodies, which the server caches later.
            Ok(readers.read(count_bodies)? as usize >= BACKLOG_COUNT + backlog_times.len())
        })
        .await?;
        supplier.stop().await.map(|()| [idle_times, backlog_times])
    };
    let result = measure_phases.await;
    child.kill()?;
    child.wait()?;
    let mut times = result?;
    times.iter_mut().for_each(|times| times.sort());
    Ok(times)
}
