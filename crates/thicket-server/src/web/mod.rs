//! The web page, served from the binary.

mod translations;

use axum::Router;
use axum::http::header;
use axum::routing::get;
pub(crate) use translations::{LANGUAGES, choose_language, format_text, get_direction};

/// The page loads only its own files, and only the literal templates of lit-html become markup.
const CONTENT_SECURITY_POLICY: &str = "default-src 'self'; img-src 'self' blob:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
                                       require-trusted-types-for 'script'; trusted-types lit-html";

/// Pairs the path of each file below `assets/` with its content.
macro_rules! include_assets {
    ($($path:literal,)*) => { [$(($path, include_str!(concat!("assets/", $path)))),*] };
}

const ASSETS: &[(&str, &str)] = &include_assets![
    "index.html",
    "api.js",
    "icon.svg",
    "libraries.js",
    "loader.js",
    "main.js",
    "model/drafts.js",
    "model/files.js",
    "model/forms.js",
    "model/message_cache.js",
    "model/refresh.js",
    "model/relations.js",
    "model/rooms.js",
    "model/store.js",
    "model/timeline.js",
    "model/unread.js",
    "pointer.js",
    "ranges.js",
    "scheduling.js",
    "session.js",
    "sound.js",
    "stream.js",
    "strings.js",
    "strings/ar.json",
    "strings/en.json",
    "strings/es.json",
    "strings/fr.json",
    "style.css",
    "vendor/eventsource-parser/index.js",
    "vendor/lit-html/directive-helpers.js",
    "vendor/lit-html/directive.js",
    "vendor/lit-html/directives/keyed.js",
    "vendor/lit-html/directives/live.js",
    "vendor/lit-html/directives/repeat.js",
    "vendor/lit-html/lit-html.js",
    "views/account.js",
    "views/acknowledgements.js",
    "views/alerts.js",
    "views/application.js",
    "views/banners.js",
    "views/camps.js",
    "views/common.js",
    "views/composer.js",
    "views/delivery.js",
    "views/dialog.js",
    "views/files.js",
    "views/forms/answer.js",
    "views/forms/common.js",
    "views/forms/editor.js",
    "views/forms/list.js",
    "views/forms/plot.js",
    "views/forms/records.js",
    "views/forms/totals.js",
    "views/login.js",
    "views/message.js",
    "views/radio.js",
    "views/relations.js",
    "views/room.js",
    "views/room_dialogs.js",
    "views/room_list.js",
    "views/scrolling.js",
    "views/search.js",
    "views/timeline.js",
    "views/user_picker.js",
];

fn get_media_type(path: &str) -> &'static str {
    match path.rsplit('.').next() {
        Some("html") => "text/html; charset=utf-8",
        Some("css") => "text/css; charset=utf-8",
        Some("svg") => "image/svg+xml",
        Some("json") => "application/json",
        _ => "text/javascript; charset=utf-8",
    }
}

pub(crate) fn build_router() -> Router {
    ASSETS.iter().fold(Router::new(), |router, &(path, content)| {
        let headers =
            [(header::CONTENT_TYPE, get_media_type(path)), (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)];
        router.route(&format!("/{}", path.trim_end_matches("index.html")), get((headers, content)))
    })
}
