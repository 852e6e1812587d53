//! What becomes of photos and other files, well-formed or not.

use std::io::Cursor;

use image::codecs::jpeg::JpegEncoder;
use image::{DynamicImage, ImageEncoder, ImageFormat, RgbImage, RgbaImage};
use proptest::prelude::*;
use thicket_base::message::{FileFormat, MAX_FILE_BYTES, MAX_FILE_NAME_BYTES};
use thicket_files::{FileError, MAX_PHOTO_BYTES, PhotoSize, decode_content, prepare_upload, sanitize_name};

const SECRET: &[u8] = b"GPS 12.3456N 45.6789E";

/// The top left quarter is red, and the rest blue.
fn build_image(width: u32, height: u32) -> RgbImage {
    RgbImage::from_fn(width, height, |x, y| {
        if x < width / 2 && y < height / 2 { [255, 0, 0] } else { [0, 0, 255] }.into()
    })
}

fn build_noise(byte_count: usize) -> Vec<u8> {
    let states =
        std::iter::successors(Some(1u64), |state| Some(state.wrapping_mul(0x5851_f42d_4c95_7f2d).wrapping_add(1)));
    states.map(|state| (state >> 56) as u8).take(byte_count).collect()
}

fn encode_image(image: impl Into<DynamicImage>, format: ImageFormat) -> Vec<u8> {
    let mut output = Cursor::new(Vec::new());
    image.into().write_to(&mut output, format).unwrap();
    output.into_inner()
}

/// The Exif data has `orientation`, [`SECRET`], and the markers of a thumbnail.
fn build_jpeg(image: &RgbImage, orientation: u8) -> Vec<u8> {
    let directory = [0, 1, 0x01, 0x12, 0, 3, 0, 0, 0, 1, 0, orientation, 0, 0, 0, 0, 0, 0];
    let mut bytes = Vec::new();
    let mut encoder = JpegEncoder::new(&mut bytes);
    encoder.set_exif_metadata([b"MM\0*\0\0\0\x08", &directory[..], SECRET, b"\xff\xda\xff\xd9"].concat()).unwrap();
    encoder.encode_image(image).unwrap();
    bytes
}

fn shrink_photo(bytes: &[u8], size: PhotoSize) -> RgbImage {
    let draft = prepare_upload("IMG_0412.jpg", bytes, size).unwrap();
    assert_eq!((draft.format, draft.name.as_str()), (FileFormat::Photo, ""));
    assert!(draft.content.len() <= size.get_max_bytes(), "{} bytes", draft.content.len());
    assert!(!draft.content.windows(SECRET.len()).any(|part| part == SECRET));
    image::load_from_memory(&decode_content(draft.format, draft.content).unwrap()).unwrap().into_rgb8()
}

fn find_error(bytes: &[u8]) -> FileError {
    prepare_upload("name", bytes, PhotoSize::Small).unwrap_err()
}

#[test]
fn photo_is_turned_upright_and_loses_its_metadata() {
    // The Exif orientations, each with the corner that then is red.
    let corners = [(1, 0, 0), (2, 1, 0), (3, 1, 1), (4, 0, 1), (5, 0, 0), (6, 1, 0), (7, 1, 1), (8, 0, 1)];
    for (orientation, column, row) in corners {
        let photo = shrink_photo(&build_jpeg(&build_image(1200, 900), orientation), PhotoSize::Small);
        let (width, height) = photo.dimensions();
        assert_eq!((width, height), if orientation < 5 { (320, 240) } else { (240, 320) });
        for (x, y) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
            let is_red = photo[((1 + 2 * x) * width / 4, (1 + 2 * y) * height / 4)][0] > 128;
            assert_eq!(is_red, (x, y) == (column, row), "orientation={orientation} x={x} y={y}");
        }
    }
}

#[test]
fn each_format_and_shape_fits_its_size() {
    for format in [ImageFormat::Jpeg, ImageFormat::Png, ImageFormat::WebP] {
        for (input, output) in
            [((1, 1), (1, 1)), ((100, 50), (100, 50)), ((9000, 2), (320, 1)), ((480, 640), (240, 320))]
        {
            let bytes = encode_image(build_image(input.0, input.1), format);
            assert_eq!(shrink_photo(&bytes, PhotoSize::Small).dimensions(), output, "{format:?}");
        }
    }
    let noise = encode_image(RgbImage::from_raw(400, 400, build_noise(480_000)).unwrap(), ImageFormat::Png);
    assert!(shrink_photo(&noise, PhotoSize::Small).width() < shrink_photo(&noise, PhotoSize::Large).width());
}

#[test]
fn transparent_pixels_become_white() {
    let photo = shrink_photo(&encode_image(RgbaImage::new(40, 40), ImageFormat::Png), PhotoSize::Small);
    assert!(photo.iter().all(|&value| value > 250));
}

#[test]
fn truncated_photos_are_refused_and_a_trailer_is_ignored() {
    let image = RgbImage::from_raw(100, 100, build_noise(30_000)).unwrap();
    let jpeg = build_jpeg(&image, 1);
    for bytes in [jpeg.clone(), encode_image(image.clone(), ImageFormat::Png), encode_image(image, ImageFormat::WebP)] {
        for length in [16, bytes.len() / 2] {
            assert!(matches!(find_error(&bytes[..length]), FileError::MalformedPhoto(_)), "length={length}");
        }
    }
    shrink_photo(&[&jpeg[..], b"a motion photo's video \xff\xda"].concat(), PhotoSize::Small);
}

#[test]
fn decompression_bombs_are_refused_by_their_headers() {
    let mut jpeg = encode_image(build_image(16, 16), ImageFormat::Jpeg);
    let frame_start = jpeg.windows(2).position(|pair| pair == [0xff, 0xc0]).unwrap();
    jpeg[frame_start + 5..frame_start + 9].copy_from_slice(&[0xea, 0x60, 0xea, 0x60]);
    assert_eq!(find_error(&jpeg), FileError::TooManyPixels { width: 60_000, height: 60_000 });

    let mut photo =
        prepare_upload("", &encode_image(build_image(16, 16), ImageFormat::Png), PhotoSize::Small).unwrap().content;
    photo[26..30].copy_from_slice(&[0, 0x10, 0, 0x10]);
    assert!(decode_content(FileFormat::Photo, photo).unwrap_err().to_string().contains("4096x4096 pixels"));

    let deflated = miniz_oxide::deflate::compress_to_vec(&vec![0; MAX_FILE_BYTES + 1], 9);
    assert_eq!(decode_content(FileFormat::Deflated, deflated), Err(FileError::MalformedFile));
}

#[test]
fn other_content_is_no_photo() {
    let lossless = encode_image(build_image(16, 16), ImageFormat::WebP);
    for content in [b"<svg onload='alert(1)'/>".to_vec(), lossless] {
        assert!(matches!(decode_content(FileFormat::Photo, content), Err(FileError::MalformedPhoto(_))));
    }
}

#[test]
fn file_is_compressed_only_if_that_saves_bytes() {
    let table = "camp,people\nridge,412\n".repeat(3000).into_bytes()[..MAX_FILE_BYTES].to_vec();
    for (bytes, format) in [(table, FileFormat::Deflated), (build_noise(MAX_FILE_BYTES), FileFormat::Plain)] {
        let draft = prepare_upload("C:\\reports\\stock.csv", &bytes, PhotoSize::Small).unwrap();
        assert_eq!((draft.format, draft.name.as_str()), (format, "stock.csv"));
        assert_eq!(decode_content(draft.format, draft.content).unwrap(), bytes);
    }
}

#[test]
fn uploads_beyond_the_limits_are_refused() {
    assert_eq!(find_error(b""), FileError::Empty);
    assert_eq!(find_error(&vec![b'a'; MAX_FILE_BYTES + 1]), FileError::FileTooLarge);
    assert_eq!(find_error(&[b"\xff\xd8\xff", &vec![0; MAX_PHOTO_BYTES][..]].concat()), FileError::PhotoTooLarge);
    assert_eq!(find_error(b"\0\0\0\x18ftypheic\0\0\0\0"), FileError::UnsupportedPhoto);
}

#[test]
fn names_lose_paths_and_unsafe_characters_and_keep_their_extensions() {
    let long_name = format!("{}.xlsx", "تقرير".repeat(20));
    let short_name = format!("{}تقري.xlsx", "تقرير".repeat(5));
    let cases =
        [("../../.profile", "profile"), ("x\u{202e}txt.exe", "x_txt.exe"), ("..", "file"), (&long_name, &short_name)];
    cases.into_iter().for_each(|(name, expected)| assert_eq!(sanitize_name(name), expected));
}

proptest! {
    #[test]
    fn sanitized_name_is_within_its_limit_and_stable(name in "[a. /\u{202e}é\n]{0,90}|.{0,90}") {
        let sanitized = sanitize_name(&name);
        prop_assert!((1..=MAX_FILE_NAME_BYTES).contains(&sanitized.len()));
        prop_assert_eq!(sanitize_name(&sanitized), sanitized);
    }

    #[test]
    fn damaged_photo_is_refused_or_gives_a_valid_one(format in 0..3usize, edits in prop::collection::vec(any::<(usize, u8)>(), 1..4)) {
        let mut bytes = encode_image(build_image(24, 16), [ImageFormat::Jpeg, ImageFormat::Png, ImageFormat::WebP][format]);
        let length = bytes.len();
        edits.into_iter().for_each(|(index, value)| bytes[index % length] = value);
        if let Ok(draft) = prepare_upload("name", &bytes, PhotoSize::Small) {
            prop_assert!(decode_content(draft.format, draft.content).is_ok());
        }
    }
}
