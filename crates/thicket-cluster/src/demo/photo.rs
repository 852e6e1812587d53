//! The picture that the first camp of the built-in demo posts: a bridge whose middle span has fallen into the river.

use std::io::Cursor;
use std::path::Path;

use anyhow::Result;
use image::{ImageFormat, RgbImage};
use serde_json::Value;

use super::ManifestNode;
use super::form::FORM_ROOM;
use super::instructions::quote_path;

const CAPTION: &str = "The bridge on the north road is down";
const SIZE_PIXELS: (u32, u32) = (640, 480);

/// `x` and `y` run from 0 to 1, from the top left.
fn compute_color(x: f64, y: f64) -> [f64; 3] {
    let shade = |color: [f64; 3], factor: f64| color.map(|value| value * factor);
    let texture = 1.0 + 0.06 * (90.0 * x + 4.0 * (31.0 * y).sin()).sin() * (70.0 * y + 3.0 * (23.0 * x).sin()).sin();
    // The fallen span hangs from the left pier.
    let deck_y = if (0.42..0.57).contains(&x) { 0.6 + 1.3 * (x - 0.42) } else { 0.6 };
    let has_deck = !(0.57..0.64).contains(&x);
    let is_pier = [0.22, 0.4, 0.66, 0.82].iter().any(|pier_x| (x - pier_x).abs() < 0.016) && (0.6..0.84).contains(&y);
    let is_railing = (-0.04..0.0).contains(&(y - deck_y)) && (y - deck_y < -0.033 || (x * 40.0).fract() < 0.25);
    let river_distance = (x - 0.52 - 0.04 * (9.0 * y).sin()).abs() - 0.85 * (y - 0.44);
    if has_deck && (0.0..0.04).contains(&(y - deck_y)) {
        [205.0, 198.0, 185.0]
    } else if has_deck && is_railing || is_pier {
        [95.0, 88.0, 82.0]
    } else if y > 0.45 && river_distance < 0.0 {
        shade([92.0, 128.0, 150.0], 1.0 + 0.08 * (150.0 * y + 3.0 * (17.0 * x).sin()).sin())
    } else if y > 0.44 + 0.012 * (14.0 * x).sin() {
        shade([112.0, 140.0, 66.0], texture * (1.25 - 0.5 * y))
    } else if y > 0.3 + 0.07 * (7.0 * x + 1.0).sin() + 0.02 * (23.0 * x).sin() {
        shade([96.0, 112.0, 128.0], texture)
    } else if (x - 0.82).hypot(0.75 * (y - 0.12)) < 0.045 {
        [255.0, 244.0, 200.0]
    } else {
        [125.0 + 240.0 * y, 175.0 + 130.0 * y, 232.0]
    }
}

fn draw_picture() -> Result<Vec<u8>> {
    let ((width, height), mut png) = (SIZE_PIXELS, Cursor::new(Vec::new()));
    let get_pixel = |x, y| compute_color(f64::from(x) / f64::from(width), f64::from(y) / f64::from(height));
    RgbImage::from_fn(width, height, |x, y| get_pixel(x, y).map(|value| value as u8).into())
        .write_to(&mut png, ImageFormat::Png)?;
    Ok(png.into_inner())
}

/// Returns the message's ID. The idempotency key keeps a continued demo from posting it again.
pub(super) async fn post_photo(http_client: &reqwest::Client, origin: &ManifestNode) -> Result<String> {
    let url =
        reqwest::Url::parse_with_params(&format!("{}/v1/rooms/{FORM_ROOM}/files", origin.url), [("caption", CAPTION)])?;
    let request = http_client.post(url).bearer_auth(&origin.token).header("Idempotency-Key", "demo-photo");
    let reply: Value = request.body(draw_picture()?).send().await?.error_for_status()?.json().await?;
    Ok(reply["message_id"].as_str().unwrap_or_default().to_owned())
}

pub(super) fn format_instructions(program: &Path, origin: &ManifestNode, reader: &ManifestNode, id: &str) -> String {
    format!(
        "{} has posted a photo in the room {FORM_ROOM:?}. Once its message has arrived, tap Fetch on another camp's page, or run:\n  \
         {} file get --url {} --token {} {FORM_ROOM} {id}\n",
        origin.name,
        quote_path(program),
        reader.url,
        reader.token
    )
}
