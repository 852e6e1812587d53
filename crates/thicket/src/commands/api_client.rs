//! The client of a server's native HTTP API.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde_json::Value;
use ureq::http::{Method, Response};
use ureq::tls::{Certificate, RootCerts, TlsConfig};
use ureq::{Agent, Body, RequestBuilder};

use crate::output::{escape_controls, print_stream};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct ApiArguments {
    /// The server's address
    #[arg(long, env = "THICKET_URL", default_value = "http://127.0.0.1:8008")]
    url: String,
    /// A token from `thicket user token`. Prefer the variable, since other users can read a command line
    #[arg(long, env = "THICKET_TOKEN", hide_env_values = true)]
    token: String,
    /// The user for whom a service token acts
    #[arg(long)]
    user: Option<String>,
    /// The PEM certificate of the authority that signed an HTTPS server's certificate
    #[arg(long, env = "THICKET_CA_FILE", value_name = "FILE")]
    ca_file: Option<PathBuf>,
}

impl ApiArguments {
    pub fn create_agent(&self) -> Result<Agent> {
        let has_scheme = self.url.starts_with("http://") || self.url.starts_with("https://");
        ensure!(has_scheme, "--url is {:?}, but must start with http:// or https://", self.url);
        let mut tls =
            TlsConfig::builder().unversioned_rustls_crypto_provider(thicket_server::config::create_crypto_provider());
        if let Some(path) = &self.ca_file {
            let load_certificate = || anyhow::Ok(Certificate::from_pem(&std::fs::read(path)?)?);
            let certificate =
                load_certificate().with_context(|| format!("cannot read --ca-file {}", path.display()))?;
            tls = tls.root_certs(RootCerts::new_with_certs(&[certificate]));
        }
        let settings = Agent::config_builder().proxy(None).max_redirects(0).http_status_as_error(false);
        Ok(settings.tls_config(tls.build()).timeout_global(Some(REQUEST_TIMEOUT)).build().into())
    }

    pub fn get_url(&self) -> &str {
        &self.url
    }

    /// Returns the URL of the path with `segments` below `/v1`.
    pub fn build_url(&self, segments: &[&str]) -> String {
        let base_url = format!("{}/v1", self.url.trim_end_matches('/'));
        segments
            .iter()
            .fold(base_url, |url, segment| format!("{url}/{}", utf8_percent_encode(segment, NON_ALPHANUMERIC)))
    }

    pub fn authorize_request<B>(&self, request: RequestBuilder<B>) -> RequestBuilder<B> {
        let request = request.header("Authorization", format!("Bearer {}", self.token));
        request.query_pairs(self.user.as_deref().map(|user| ("user", user)))
    }

    /// Turns a transport failure or an error status into an error with the server's message.
    pub fn check_response(&self, response: Result<Response<Body>, ureq::Error>) -> Result<Body> {
        let (head, mut body) = response.with_context(|| format!("no answer from {}", self.url))?.into_parts();
        if head.status.is_success() {
            return Ok(body);
        }
        let error: Value = body.read_to_string()?.parse().unwrap_or_default();
        let advice = error["retry_after_s"].as_u64().map(|seconds| format!("; retry in {seconds} s"));
        bail!("{}{} (HTTP {})", format_field(&error, "message"), advice.unwrap_or_default(), head.status.as_u16())
    }

    /// Sends a `GET` request for the path with `segments`.
    pub fn fetch_json<'a>(
        &self,
        agent: &Agent,
        segments: &[&str],
        query: impl IntoIterator<Item = (&'a str, String)>,
    ) -> Result<Value> {
        self.read_json(self.authorize_request(agent.get(self.build_url(segments))).query_pairs(query).call())
    }

    /// Sends a `POST`, `PUT` or `DELETE` request. The result is null if the reply has no body.
    pub fn send_json(
        &self,
        method: Method,
        segments: &[&str],
        body: Option<Value>,
        idempotency_key: Option<&str>,
    ) -> Result<Value> {
        let (agent, url) = (self.create_agent()?, self.build_url(segments));
        let request = self.authorize_request(match method {
            Method::POST => agent.post(url),
            Method::PUT => agent.put(url),
            _ => agent.delete(url).force_send_body(),
        });
        let request = idempotency_key.into_iter().fold(request, |request, key| request.header("Idempotency-Key", key));
        let body = body.map(|body| body.to_string()).unwrap_or_default();
        let text = self.check_response(request.content_type("application/json").send(body))?.read_to_string()?;
        Ok(if text.is_empty() { Value::Null } else { text.parse()? })
    }

    /// Prints the reply to a `GET` request, which may take longer than the timeout of other requests.
    pub fn print_export<'a>(
        &self,
        segments: &[&str],
        query: impl IntoIterator<Item = (&'a str, String)>,
    ) -> Result<()> {
        let request = self.authorize_request(self.create_agent()?.get(self.build_url(segments))).query_pairs(query);
        let body = self.check_response(request.config().timeout_global(None).build().call())?;
        print_stream(body.into_reader()).context("the export is incomplete")
    }

    pub fn read_json(&self, response: Result<Response<Body>, ureq::Error>) -> Result<Value> {
        Ok(self.check_response(response)?.read_to_string()?.parse()?)
    }
}

/// Returns the string `field` of `object` on one line, with the characters that could control a terminal escaped.
pub fn format_field(object: &Value, field: &str) -> String {
    escape_controls(object[field].as_str().unwrap_or_default())
}
