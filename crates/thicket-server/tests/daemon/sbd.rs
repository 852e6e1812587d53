//! Two servers that are joined by the doubles of an Iridium modem and its gateway.

use std::net::SocketAddr;

use thicket_core::LinkState;
use thicket_server::Server;

use crate::iridium::{IMEI, Iridium, build_uplink_message, deliver_message};
use crate::support::*;

fn format_federation(gateway: SocketAddr, listen: SocketAddr, serial: &str) -> String {
    format!(
        "rooms = [{{ name = 'operations' }}]
        camps = [{{ name = 'hq' }}, {{ name = 'ridge' }}]
        [[links]]
        a = 'hq'
        b = 'ridge'
        mailbox = {{ batch_s = 20 }}
        budget = {{ bytes = 30000, window_s = 2592000 }}
        sbd = {{ serial = '{serial}' }}
        direct_ip = {{ imei = '{IMEI}', gateway = '{gateway}', listen = '{listen}', sources = ['127.0.0.1'] }}"
    )
}

struct Field {
    deployment: Deployment,
    iridium: Iridium,
    hub_address: SocketAddr,
    hq: Server,
    ridge: Server,
    texts: Vec<&'static str>,
}

impl Field {
    /// Returns once a text has crossed in each direction.
    async fn start() -> Self {
        let (deployment, hub_address) = (Deployment::new_empty(), allocate_udp_address());
        let device_path = deployment.get_path("tty");
        let iridium = Iridium::start(device_path.clone(), hub_address).await;
        let text = format_federation(iridium.gateway_address, hub_address, device_path.to_str().unwrap());
        deployment.provision_text(&text).unwrap();
        let (hq, ridge) = (deployment.start_server("hq").await, deployment.start_server("ridge").await);
        let mut field = Self { deployment, iridium, hub_address, hq, ridge, texts: Vec::new() };
        field.exchange_texts(["first order", "first report"]).await;
        field
    }

    async fn exchange_texts(&mut self, texts: [&'static str; 2]) {
        for (text, (sender, receiver)) in texts.into_iter().zip([(&self.hq, &self.ridge), (&self.ridge, &self.hq)]) {
            send_text(sender, text).await.unwrap();
            self.texts.push(text);
            wait_for_texts(receiver, &self.texts).await;
        }
    }
}

/// Waits until the adapter of `server` reports an error that contains `expected`, or none.
async fn wait_for_error(server: &Server, expected: Option<&str>) {
    let is_expected = |error: Option<&String>| match (error, expected) {
        (Some(error), Some(expected)) => error.contains(expected),
        (error, _) => error.is_none() && expected.is_none(),
    };
    let description = format!("the adapter's error {expected:?}");
    wait_until(&description, async || is_expected(get_report(server).await.adapters[0].error.as_ref())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn texts_cross_despite_failed_transfers_missed_rings_and_a_corrupted_message() {
    let mut field = Field::start().await;
    {
        let state = &mut *field.iridium.lock_state();
        (state.failing_count, state.missed_ring_count, state.corrupts_message) = (3, 1, true);
    }
    field.exchange_texts(["second order", "second report"]).await;
    assert_eq!(get_report(&field.ridge).await.adapters[0].failure_count, 1);

    field.ridge.stop().await.unwrap();
    field.ridge = field.deployment.start_server("ridge").await;
    field.exchange_texts(["third order", "third report"]).await;
    for server in [&field.hq, &field.ridge] {
        let billed_bytes = {
            let state = field.iridium.lock_state();
            50 * u64::from(state.billed_messages + state.mailbox_checks)
        };
        // 90% of the budget can be spent, and each billed item takes at least one increment.
        let is_charged =
            async || get_report(server).await.node.links[0].remaining_budget_bytes <= Some(27_000 - billed_bytes);
        wait_until("the budget to count both directions", is_charged).await;
        assert_eq!(get_report(server).await.node.links[0].state, LinkState::Up);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn message_that_a_failed_transfer_has_taken_from_the_gateway_is_sent_again() {
    let mut field = Field::start().await;
    field.iridium.lock_state().loses_message = true;
    field.exchange_texts(["second order", "second report"]).await;
    assert!(!field.iridium.lock_state().loses_message);
}

#[tokio::test(flavor = "multi_thread")]
async fn modem_is_reported_and_used_again_after_it_is_unplugged_reconfigured_or_exchanged() {
    let mut field = Field::start().await;
    field.iridium.unplug_modem().await;
    wait_for_error(&field.ridge, Some("")).await;
    "300234010759999".clone_into(&mut field.iridium.lock_state().imei);
    field.iridium.plug_modem();
    wait_for_error(&field.ridge, Some("the IMEI \"300234010759999\", but sbd.imei is 300234010753370")).await;
    IMEI.clone_into(&mut field.iridium.lock_state().imei);
    wait_for_error(&field.ridge, None).await;

    let failure_count = get_report(&field.ridge).await.adapters[0].failure_count;
    field.iridium.lock_state().has_ring_alerts = false;
    field.iridium.lock_state().has_echo = true;
    field.exchange_texts(["second order", "second report"]).await;
    wait_until("the report", async || get_report(&field.ridge).await.adapters[0].failure_count > failure_count).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn hung_modem_and_lack_of_service_are_reported() {
    let mut field = Field::start().await;
    field.iridium.lock_state().is_hung = true;
    wait_for_error(&field.ridge, Some("has not answered")).await;
    send_text(&field.ridge, "waiting report").await.unwrap();
    field.texts.push("waiting report");
    {
        let state = &mut *field.iridium.lock_state();
        (state.is_hung, state.failing_count) = (false, 6);
    }
    wait_for_error(&field.ridge, Some("check the antenna (status 32)")).await;
    wait_for_texts(&field.hq, &field.texts).await;
    wait_for_error(&field.ridge, None).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn hub_reports_a_refusal_and_ignores_foreign_messages() {
    let mut field = Field::start().await;
    assert!(deliver_message(field.hub_address, b"GET / HTTP/1.0\r\n\r\n").await.is_err());
    deliver_message(field.hub_address, &build_uplink_message("300234010759999", 0, b"position")).await.unwrap();
    wait_until("both to be counted", async || get_report(&field.hq).await.adapters[0].unmatched_datagrams == 2).await;

    field.iridium.lock_state().refusal = Some(-10);
    send_text(&field.hq, "waiting order").await.unwrap();
    field.texts.push("waiting order");
    wait_for_error(&field.hq, Some("may not send to the modem (status -10)")).await;
    field.iridium.lock_state().refusal = None;
    wait_for_texts(&field.ridge, &field.texts).await;
    wait_for_error(&field.hq, None).await;
}

#[tokio::test]
async fn hub_takes_no_message_from_an_unlisted_source() {
    let address = allocate_udp_address();
    let text = format_federation(allocate_udp_address(), address, "tty").replace("['127.0.0.1']", "['127.0.0.2']");
    let deployment = Deployment::new(&text);
    let hq = deployment.start_server("hq").await;
    let is_counted = async || {
        assert!(deliver_message(address, &build_uplink_message(IMEI, 0, b"position")).await.is_err());
        get_report(&hq).await.adapters[0].unmatched_datagrams > 0
    };
    wait_until("the connection to be counted", is_counted).await;
}

#[test]
fn provisioning_names_each_missing_or_invalid_setting() {
    let text = format_federation(allocate_udp_address(), allocate_udp_address(), "tty");
    for (old, new, expected) in [
        ("gateway =", "# ", "gateway"),
        (IMEI, "30023401075337", "must be 15 digits"),
        ("['127.0.0.1']", "[]", "direct_ip.sources"),
        ("sbd =", "# ", "sbd is missing"),
        ("direct_ip =", "# ", "direct_ip is missing"),
        ("serial = 'tty'", "baud = 9600", "exactly one of tcp and serial"),
        ("bytes = 30000", "bytes = 5000", "at least 10000 on a mailbox link"),
        ("batch_s = 20", "increment_bytes = 0", "mailbox.increment_bytes"),
        ("b = 'ridge'", "b = 'ridge'\nquiet_hours = '6-7'", "quiet_hours"),
        ("b = 'ridge'", "b = 'ridge'\nb_kiss = { serial = 'tnc' }", "no other adapter"),
    ] {
        let text = if old == "gateway =" {
            text.split(", gateway").next().unwrap().to_owned() + " }"
        } else {
            text.replace(old, new)
        };
        assert_contains(Deployment::new_empty().provision_text(&text).unwrap_err(), &[expected]);
    }
}
