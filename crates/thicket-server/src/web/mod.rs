//! The web page, served from the binary.

use axum::Router;
use axum::http::header;
use axum::routing::get;

/// The page loads only its own files, and no script can turn a string into markup.
const CONTENT_SECURITY_POLICY: &str = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
                                       require-trusted-types-for 'script'";
const JAVASCRIPT: &str = "text/javascript; charset=utf-8";

/// The path, media type and content of each file.
const ASSETS: &[(&str, &str, &str)] = &[
    ("/", "text/html; charset=utf-8", include_str!("assets/index.html")),
    ("/style.css", "text/css; charset=utf-8", include_str!("assets/style.css")),
    ("/icon.svg", "image/svg+xml", include_str!("assets/icon.svg")),
    ("/api.js", JAVASCRIPT, include_str!("assets/api.js")),
    ("/banners.js", JAVASCRIPT, include_str!("assets/banners.js")),
    ("/composer.js", JAVASCRIPT, include_str!("assets/composer.js")),
    ("/dialogs.js", JAVASCRIPT, include_str!("assets/dialogs.js")),
    ("/dom.js", JAVASCRIPT, include_str!("assets/dom.js")),
    ("/main.js", JAVASCRIPT, include_str!("assets/main.js")),
    ("/rooms.js", JAVASCRIPT, include_str!("assets/rooms.js")),
    ("/state.js", JAVASCRIPT, include_str!("assets/state.js")),
    ("/timeline.js", JAVASCRIPT, include_str!("assets/timeline.js")),
];

pub(crate) fn build_router() -> Router {
    ASSETS.iter().fold(Router::new(), |router, &(path, media_type, content)| {
        let headers = [(header::CONTENT_TYPE, media_type), (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)];
        router.route(path, get((headers, content)))
    })
}
