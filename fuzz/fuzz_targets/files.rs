//! Uploads, the names of files, and the content that another server sends.
#![no_main]

use thicket_core::FileFormat;
use thicket_files::{PhotoSize, decode_content, prepare_upload};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Ok(draft) = prepare_upload(&String::from_utf8_lossy(input), input, PhotoSize::Small) {
        let content = decode_content(draft.format, draft.content).expect("a prepared upload is valid");
        assert!(draft.format == FileFormat::Photo || content == input);
    }
    for format in [FileFormat::Photo, FileFormat::Deflated] {
        decode_content(format, input.to_vec()).ok();
    }
});
