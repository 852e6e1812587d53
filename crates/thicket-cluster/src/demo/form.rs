//! The daily count that the first camp of the built-in demo collects.

use std::path::Path;

use anyhow::Result;
use thicket_forms::{FormFile, TEMPLATES};

use super::ManifestNode;
use super::instructions::quote_path;

pub(super) const FORM_ROOM: &str = "logistics";
const TEMPLATE: (&str, &str) = TEMPLATES[0];

/// Leaves the forms of an earlier demo as they are.
pub(super) async fn post_form(http_client: &reqwest::Client, collector: &ManifestNode) -> Result<()> {
    let url = format!("{}/v1/rooms/{FORM_ROOM}/forms", collector.url);
    let response = http_client.get(format!("{url}/{}", TEMPLATE.0)).bearer_auth(&collector.token).send().await?;
    if response.status() == reqwest::StatusCode::NOT_FOUND {
        let request = http_client.post(url).bearer_auth(&collector.token).json(&FormFile::parse_toml(TEMPLATE.1)?);
        request.send().await?.error_for_status()?;
    }
    Ok(())
}

pub(super) fn format_instructions(program: &Path, collector: &ManifestNode, camp: &ManifestNode) -> String {
    let format_command = |action: &str, ManifestNode { url, token, .. }: &ManifestNode| {
        format!("{} form {action} --url {url} --token {token} {FORM_ROOM} {}", quote_path(program), TEMPLATE.0)
    };
    format!(
        "{} collects a daily count under Forms in the room {FORM_ROOM:?}. The form reaches the last camp in about 2 minutes. Answer it, and see the totals:\n  \
         {} people=412 injured=3\n  {}\n\n",
        collector.name,
        format_command("answer", camp),
        format_command("totals", collector)
    )
}
