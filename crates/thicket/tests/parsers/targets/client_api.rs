//! Sends arbitrary requests to the native and Matrix APIs of a server in this process.

use std::time::Duration;

use reqwest::header::{AUTHORIZATION, HeaderMap, HeaderName};
use reqwest::{Request, Response, StatusCode};
use serde_json::Value;
use thicket_server::Server;
use thicket_server::accounts::Accounts;
use thicket_server::config::ServerConfig;
use thicket_server::provision::provision_federation;
use tokio::runtime::Runtime;

const FEDERATION: &str = "rooms = [{ name = 'ops', administrators = ['amina@hq'] }]\ncamps = [{ name = 'hq', listen = '127.0.0.1:0' }, { name = 'camp' }]";
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(120);
/// How long the target waits for a sync whose `timeout` is not 0.
const LONG_POLL_TIMEOUT: Duration = Duration::from_millis(20);

pub struct ApiTarget {
    server: Server,
    http_client: reqwest::Client,
    token: String,
    /// Placeholders in requests, and the valid values that replace them.
    variables: Vec<(&'static str, String)>,
    runtime: Runtime,
    _directory: tempfile::TempDir,
}

impl ApiTarget {
    pub fn start() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let get_path = |name| directory.path().join(name);
        std::fs::write(get_path("federation.toml"), FEDERATION).unwrap();
        provision_federation(&get_path("federation.toml"), directory.path(), &get_path("coalition.key")).unwrap();
        let config = ServerConfig::load(&get_path("camps/hq/thicket.toml")).unwrap();
        Accounts::open(&config).unwrap().add_user("amina", Some("password"), &["ops".to_owned()]).unwrap();
        Accounts::open(&config).unwrap().add_user("jean", None, &[]).unwrap();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let mut target = Self {
            token: create_token(&config),
            server: runtime.block_on(Server::start(config)).unwrap(),
            http_client: reqwest::Client::builder().no_proxy().build().unwrap(),
            variables: Vec::new(),
            runtime,
            _directory: directory,
        };
        for (name, request_line, field) in [
            ("$ROOM", r#"POST /v1/rooms {"name": "medical"}"#, "room"),
            ("$MESSAGE", r#"POST /v1/rooms/ops/messages {"body": "text", "priority": "urgent"}"#, "message_id"),
            ("$CURSOR", "GET /v1/rooms/ops/messages", "next"),
            ("$SINCE", "GET /_matrix/client/v3/sync", "next_batch"),
        ] {
            let response = target.fetch_response(request_line).unwrap();
            let reply: Value = target.runtime.block_on(response.json()).unwrap();
            target.variables.push((name, reply[field].as_str().unwrap().to_owned()));
        }
        target
    }

    /// Sends `input`, of the form `METHOD /PATH [HEADER: VALUE] [{BODY]`, and checks that the server does not fail.
    /// Returns `None` if `input` is not valid HTTP, or if it is a long poll that had no update.
    pub fn send_request(&mut self, input: &[u8]) -> Option<StatusCode> {
        let response = self.fetch_response(String::from_utf8_lossy(input).trim_end())?;
        let status = response.status();
        assert!(!status.is_server_error(), "status is {status}: {:?}", self.runtime.block_on(response.text()));
        if status.is_success() && response.url().path().ends_with("/logout") {
            self.token = create_token(&self.server.get_context().config);
        }
        // Reading the body keeps the connection open. An event stream has no length and no end.
        if response.content_length().is_some() {
            self.runtime.block_on(response.bytes()).unwrap();
        }
        Some(status)
    }

    fn fetch_response(&self, request_line: &str) -> Option<Response> {
        let request = self.build_request(request_line)?;
        let is_long_poll = request.url().query_pairs().any(|(name, value)| name == "timeout" && value != "0");
        let timeout = if is_long_poll { LONG_POLL_TIMEOUT } else { RESPONSE_TIMEOUT };
        let result =
            self.runtime.block_on(async { tokio::time::timeout(timeout, self.http_client.execute(request)).await });
        assert!(result.is_ok() || is_long_poll, "no response within {timeout:?}");
        Some(result.ok()?.expect("the connection closes without a response only if the handler panics"))
    }

    fn build_request(&self, request_line: &str) -> Option<Request> {
        let text = request_line.replace("$TOKEN", &self.token);
        let text = self.variables.iter().fold(text, |text, (name, value)| text.replace(name, value));
        let (method, rest) = text.split_once(" /")?;
        let (path, rest) = rest.split_once(' ').unwrap_or((rest, ""));
        let (header, body) = rest.split_at(rest.find('{').unwrap_or(rest.len()));
        let mut headers = HeaderMap::from_iter([(AUTHORIZATION, format!("Bearer {}", self.token).parse().ok()?)]);
        if let Some((name, value)) = header.split_once(':') {
            // Other headers could change the framing of the connection, which later inputs reuse.
            let is_parsed =
                |name: &HeaderName| ["authorization", "idempotency-key", "last-event-id"].contains(&name.as_str());
            headers.insert(name.parse().ok().filter(is_parsed)?, value.trim().parse().ok()?);
        }
        let url = format!("http://{}/{path}", self.server.get_client_address());
        let method = method.parse().ok().filter(|method| method != reqwest::Method::CONNECT)?;
        self.http_client.request(method, url).headers(headers).body(body.to_owned()).build().ok()
    }
}

fn create_token(config: &ServerConfig) -> String {
    Accounts::open(config).unwrap().create_token("amina").unwrap().token
}
