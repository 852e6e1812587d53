//! Makes the name of a file safe to show and to save under.

use thicket_base::message::MAX_FILE_NAME_BYTES;

const DEFAULT_NAME: &str = "file";
/// A longer extension is cut like the rest of the name.
const MAX_EXTENSION_BYTES: usize = 16;

/// A direction override could show `x\u{202e}txt.exe` as a text file. The others are reserved in some file systems.
fn is_unsafe(character: char) -> bool {
    character.is_control()
        || matches!(character, '\u{061c}' | '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
        || "\"*:<>?|".contains(character)
}

fn trim_name(name: &str) -> &str {
    name.trim_matches(|character: char| character == '.' || character.is_whitespace())
}

/// Returns the last component of `name`, without unsafe characters and leading dots, in 1 to [`MAX_FILE_NAME_BYTES`].
pub fn sanitize_name(name: &str) -> String {
    let name = name.rsplit(['/', '\\']).next().unwrap_or_default().replace(is_unsafe, "_");
    let name = trim_name(&name);
    let extension_start = name.rfind('.').filter(|start| name.len() - start <= MAX_EXTENSION_BYTES);
    let (stem, extension) = name.split_at(extension_start.unwrap_or(name.len()));
    let name = [&stem[..stem.floor_char_boundary(MAX_FILE_NAME_BYTES - extension.len())], extension].concat();
    Some(trim_name(&name)).filter(|name| !name.is_empty()).unwrap_or(DEFAULT_NAME).to_owned()
}
