//! Shrinks a photo to a lossy WebP of a few kilobytes. Only Rust code reads an upload; libwebp gets its pixels.

use std::io::Cursor;

use image::imageops::FilterType;
use image::{DynamicImage, ImageDecoder, ImageError, ImageFormat, ImageReader, Limits, RgbImage};

use crate::FileError;

pub const MAX_PHOTO_BYTES: usize = 25_000_000;
/// It admits the 48- and 50-megapixel cameras of phones.
pub const MAX_PHOTO_PIXELS: u64 = 52_000_000;
/// The memory for the decoded pixels: four bytes for each.
const MAX_DECODED_BYTES: u64 = 4 * MAX_PHOTO_PIXELS;
/// The first of these at which the photo fits is used. If none does, its sides shrink by the factor below.
const QUALITIES: [f32; 5] = [60.0, 45.0, 32.0, 20.0, 10.0];
const SIDE_FACTOR: f64 = 0.8;
const HEIF_BRANDS: [&[u8]; 5] = [b"heic", b"heix", b"mif1", b"msf1", b"avif"];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum PhotoSize {
    /// Shows a scene or a face.
    #[default]
    Small,
    /// Keeps a page of print readable.
    Large,
}

impl PhotoSize {
    pub const fn get_max_side_pixels(self) -> u32 {
        match self {
            Self::Small => 320,
            Self::Large => 1024,
        }
    }

    pub const fn get_max_bytes(self) -> usize {
        match self {
            Self::Small => 4000,
            Self::Large => 24_000,
        }
    }
}

impl From<ImageError> for FileError {
    fn from(error: ImageError) -> Self {
        Self::MalformedPhoto(error.to_string().trim().to_owned())
    }
}

/// Returns `None` for what is no photo.
pub fn detect_format(start: &[u8]) -> Result<Option<ImageFormat>, FileError> {
    if start.get(4..8) == Some(b"ftyp") && start.get(8..12).is_some_and(|brand| HEIF_BRANDS.contains(&brand)) {
        return Err(FileError::UnsupportedPhoto);
    }
    Ok(image::guess_format(start)
        .ok()
        .filter(|format| matches!(format, ImageFormat::Jpeg | ImageFormat::Png | ImageFormat::WebP)))
}

/// Returns whether an end marker follows the first scan. The decoder would fill the rest of a truncated JPEG with grey.
fn is_jpeg_complete(mut bytes: &[u8]) -> bool {
    const START_OF_IMAGE: u8 = 0xd8;
    const END_OF_IMAGE: u8 = 0xd9;
    const START_OF_SCAN: u8 = 0xda;
    // Segments are skipped by their lengths, since a thumbnail in one has the same markers.
    loop {
        bytes = match bytes {
            [0xff, START_OF_SCAN, scans @ ..] => return scans.windows(2).any(|pair| pair == [0xff, END_OF_IMAGE]),
            [0xff, 0xc0..=0xfe, high, low, ..] if bytes[1] != START_OF_IMAGE => {
                bytes.get(2 + usize::from(u16::from_be_bytes([*high, *low]))..).unwrap_or_default()
            }
            [_, rest @ ..] => rest,
            [] => return false,
        }
    }
}

/// Reads only the header.
fn open_decoder(bytes: &[u8], format: ImageFormat) -> Result<impl ImageDecoder, FileError> {
    let (mut reader, mut limits) = (ImageReader::with_format(Cursor::new(bytes), format), Limits::default());
    limits.max_alloc = Some(MAX_DECODED_BYTES);
    reader.limits(limits);
    let decoder = reader.into_decoder()?;
    match decoder.dimensions() {
        (0, _) | (_, 0) => Err(FileError::MalformedPhoto("it has no pixels".to_owned())),
        (width, height) if u64::from(width) * u64::from(height) > MAX_PHOTO_PIXELS => {
            Err(FileError::TooManyPixels { width, height })
        }
        _ if decoder.total_bytes() > MAX_DECODED_BYTES => {
            Err(FileError::MalformedPhoto(format!("its pixels take more than {MAX_DECODED_BYTES} bytes")))
        }
        _ => Ok(decoder),
    }
}

/// Never enlarges `image`. Averaging blocks of pixels is fast, and a sharper filter does the last factor of two.
fn reduce_image(image: DynamicImage, side: u32) -> DynamicImage {
    match image.width().max(image.height()) {
        longer_side if longer_side <= side => image,
        longer_side if longer_side <= 3 * side => image.resize(side, side, FilterType::CatmullRom),
        _ => reduce_image(image.thumbnail(2 * side, 2 * side), side),
    }
}

/// Transparent pixels become white, as on paper.
fn remove_transparency(image: &DynamicImage) -> RgbImage {
    let pixels = image.to_rgba8();
    RgbImage::from_fn(image.width(), image.height(), |x, y| {
        let [red, green, blue, alpha] = pixels[(x, y)].0.map(u16::from);
        [red, green, blue].map(|value| (value * alpha / 255 + 255 - alpha) as u8).into()
    })
}

pub fn shrink_photo(bytes: &[u8], format: ImageFormat, size: PhotoSize) -> Result<Vec<u8>, FileError> {
    let mut decoder = open_decoder(bytes, format)?;
    if format == ImageFormat::Jpeg && !is_jpeg_complete(bytes) {
        return Err(FileError::MalformedPhoto("the JPEG data is truncated".to_owned()));
    }
    let orientation = decoder.orientation()?;
    let mut image = reduce_image(DynamicImage::from_decoder(decoder)?, size.get_max_side_pixels());
    image.apply_orientation(orientation);
    loop {
        let pixels = remove_transparency(&image);
        let encoder = webp::Encoder::from_rgb(&pixels, pixels.width(), pixels.height());
        for quality in QUALITIES {
            let encoded = encoder.encode_simple(false, quality);
            let encoded = encoded.map_err(|error| FileError::MalformedPhoto(format!("libwebp reports {error:?}")))?;
            if encoded.len() <= size.get_max_bytes() {
                return Ok(encoded.to_vec());
            }
        }
        let side = SIDE_FACTOR * f64::from(image.width().max(image.height()));
        image = reduce_image(image, side as u32);
    }
}

/// Accepts only what [`shrink_photo`] can have written: one lossy frame of limited size, which decodes.
pub fn check_shrunk_photo(bytes: &[u8]) -> Result<(), FileError> {
    const MAX_SIDE_PIXELS: u32 = PhotoSize::Large.get_max_side_pixels();
    if bytes.get(8..16) != Some(b"WEBPVP8 ") {
        return Err(FileError::MalformedPhoto("it is not a simple lossy WebP".to_owned()));
    }
    let decoder = open_decoder(bytes, ImageFormat::WebP)?;
    match decoder.dimensions() {
        (..=MAX_SIDE_PIXELS, ..=MAX_SIDE_PIXELS) => Ok(DynamicImage::from_decoder(decoder).map(drop)?),
        (width, height) => Err(FileError::MalformedPhoto(format!(
            "it has {width}x{height} pixels, but a side may have {MAX_SIDE_PIXELS}"
        ))),
    }
}
