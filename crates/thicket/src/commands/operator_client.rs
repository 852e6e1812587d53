//! The client of a local server's operator listener.

use std::fs::File;
use std::io::Read;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use thicket_server::camps::CampList;
use thicket_server::config::ServerConfig;
use thicket_server::operator::{BundleProgress, SUMMARY_HEADER, find_operator_address};
use thicket_server::status::StatusReport;
use ureq::http::Response;
use ureq::{Agent, Body};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// Suffices for the largest bundle.
const BUNDLE_TIMEOUT: Duration = Duration::from_secs(6 * 3600);

#[derive(clap::Args)]
pub struct ConfigArgument {
    /// The server's configuration file
    #[arg(long = "config", value_name = "FILE", default_value = "/etc/thicket/thicket.toml")]
    pub config_path: PathBuf,
}

impl ConfigArgument {
    pub fn load_config(&self) -> Result<ServerConfig> {
        ServerConfig::load(&self.config_path)
    }
}

pub struct OperatorClient {
    agent: Agent,
    pub url: String,
}

impl OperatorClient {
    /// Also returns the server's status, which proves that the address belongs to the server of `config`.
    pub fn connect(config: &ServerConfig) -> Result<(Self, StatusReport)> {
        let describe_failure = || format!("server {:?} is not running or does not answer", config.name);
        let address = find_operator_address(config).with_context(describe_failure)?;
        let settings = Agent::config_builder().proxy(None).max_redirects(0).http_status_as_error(false);
        let agent = settings.timeout_global(Some(REQUEST_TIMEOUT)).build().into();
        let client = Self { agent, url: format!("http://{address}/") };
        let body =
            read_body(client.agent.get(format!("{}status", client.url)).call()).with_context(describe_failure)?;
        let report: StatusReport = serde_json::from_str(&body).with_context(describe_failure)?;
        ensure!(report.name == config.name, "{address} belongs to server {:?}, not {:?}", report.name, config.name);
        Ok((client, report))
    }

    pub fn fetch_camps(&self) -> Result<CampList> {
        Ok(serde_json::from_str(&read_body(self.agent.get(format!("{}camps", self.url)).call())?)?)
    }

    pub fn reload_roster_file(&self) -> Result<()> {
        read_body(self.agent.post(format!("{}roster/reload", self.url)).send_empty()).map(drop)
    }

    pub fn pause_radio(&self, duration_s: u64) -> Result<()> {
        read_body(self.agent.put(format!("{}radio/pause", self.url)).send(duration_s.to_string())).map(drop)
    }

    /// Returns a line for each update in `update_text`.
    pub fn post_roster_updates(&self, update_text: &str) -> Result<String> {
        read_body(self.agent.post(format!("{}roster", self.url)).send(update_text))
    }

    pub fn fetch_bundle_progress(&self) -> Result<Option<BundleProgress>> {
        Ok(serde_json::from_str(&read_body(self.agent.get(format!("{}bundle/progress", self.url)).call())?)?)
    }

    /// Returns the description of the bundle, and its content.
    pub fn export_bundle(&self, recipient: &str, includes_acknowledged: bool) -> Result<(String, impl Read + use<>)> {
        let request =
            self.agent.get(format!("{}bundle", self.url)).config().timeout_global(Some(BUNDLE_TIMEOUT)).build();
        let response =
            check_status(request.query("for", recipient).query("all", includes_acknowledged.to_string()).call())?;
        let summary = response.headers().get(SUMMARY_HEADER).context("the response has no summary")?.to_str()?;
        Ok((summary.to_owned(), response.into_body().into_reader()))
    }

    /// Returns the server's report.
    pub fn import_bundle(&self, file: File) -> Result<String> {
        let request =
            self.agent.put(format!("{}bundle", self.url)).config().timeout_global(Some(BUNDLE_TIMEOUT)).build();
        read_body(request.send(file))
    }
}

fn check_status(response: Result<Response<Body>, ureq::Error>) -> Result<Response<Body>> {
    let mut response = response?;
    let status = response.status();
    ensure!(status.is_success(), "{} (HTTP {})", response.body_mut().read_to_string()?.trim(), status.as_u16());
    Ok(response)
}

fn read_body(response: Result<Response<Body>, ureq::Error>) -> Result<String> {
    Ok(check_status(response)?.body_mut().read_to_string()?)
}
