//! `thicket alert`: sets up the alerts of the token's device.

use anyhow::{Result, ensure};
use qrcode::QrCode;
use qrcode::render::unicode::Dense1x2;
use serde_json::{Value, json};
use ureq::http::Method;

use super::api_client::{ApiArguments, format_field};
use crate::output::print_line;

const PATH: [&str; 2] = ["me", "alerts"];

#[derive(clap::Subcommand)]
pub enum Command {
    /// Give the token's device a secret ntfy topic, and print it with its QR code
    On {
        #[command(flatten)]
        output: OutputArguments,
        /// The language of the alerts' titles: en, fr, es or ar
        #[arg(long, default_value = "en")]
        language: String,
        /// The server's address as the phone reaches it [default: --url]
        #[arg(long, value_name = "URL")]
        phone_url: Option<String>,
    },
    /// Print the topic, its QR code and whether a phone is connected
    Show(OutputArguments),
    /// Send a test alert; fails if no phone is connected
    Test(ApiArguments),
    /// Revoke the topic
    Off(ApiArguments),
}

#[derive(clap::Args)]
pub struct OutputArguments {
    #[command(flatten)]
    api: ApiArguments,
    /// Print the server's reply as JSON
    #[arg(long)]
    json: bool,
}

impl OutputArguments {
    fn print_topic(&self, topic: &Value) -> Result<()> {
        if self.json {
            return Ok(print_line!("{topic}")?);
        }
        let app_link = format_field(topic, "app_link");
        // The colours are swapped for a terminal with light text on a dark background.
        let code = QrCode::new(&app_link)?.render().dark_color(Dense1x2::Light).light_color(Dense1x2::Dark).build();
        print_line!("{code}")?;
        print_line!("url:       {}", format_field(topic, "url"))?;
        print_line!("app link:  {app_link}")?;
        Ok(print_line!("connected: {}", if topic["connected"] == true { "yes" } else { "no" })?)
    }
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Self::On { output, language, phone_url } => {
                let api = &output.api;
                let settings = json!({"language": language, "base_url": phone_url.as_deref().unwrap_or(api.get_url())});
                output.print_topic(&api.send_json(Method::PUT, &PATH, Some(settings), None)?)
            }
            Self::Show(output) => output.print_topic(&output.api.fetch_json(&output.api.create_agent()?, &PATH, [])?),
            Self::Test(api) => {
                let topic = api.send_json(Method::POST, &[&PATH[..], &["test"]].concat(), None, None)?;
                ensure!(topic["connected"] == true, "no phone is connected to the topic; the test alert waits for one");
                Ok(print_line!("The test alert was sent.")?)
            }
            Self::Off(api) => api.send_json(Method::DELETE, &PATH, None, None).map(drop),
        }
    }
}
