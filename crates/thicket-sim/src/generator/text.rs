//! Message bodies, from a corpus file or from the model-written templates in `templates.txt`.
//!
//! A template has slots in braces: `{2-40}` is an integer in that range, `{north|south}` is one of the alternatives,
//! and `{name}`, `{place}`, `{item}` and `{time}` are drawn from the lists here.

use std::path::Path;

use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use super::Random;
use crate::input::{FileError, read_lines};
use crate::scenario::MAX_BODY_BYTES;

const TEMPLATES: &str = include_str!("templates.txt");
const NAMES: &str = "Amina|Jean|Olena|Tomas|Priya|Kofi|Lucia|Hassan|Mei|Daniel|Fatou|Ivan|Grace|Mateo|Noor|Samuel|Yuki|\
    Farid|Baraka|Chloe|Omar|Zainab|Emeka|Leila|Neema|Dr Okafor|Dr Haddad|Dr Lindqvist|Sister Agnes|Captain Reyes";
const PLACES: &str = "Kalema|Port Ansel|Miravalle|Tessou|Old Mill|Saint Roch|Bandari|Lower Dara|Upper Dara|Nyota|\
    El Cruce|Marigny|Zelena|Ras Amal|Kilometer 42|Three Wells|Sabana Alta|Korovo|Mto Mkuu|Belle Anse|Fort Ibo|Qarya";
const ITEMS: &str = "tarps|blankets|jerrycans|ORS sachets|hygiene kits|mosquito nets|family tents|IV sets|cots|\
    chlorine tablets|solar lamps|rice sacks|trauma kits|radio batteries|water filters|stretchers|latrine slabs|\
    cooking sets|insulin vials|rapid tests|sandbags|tetanus doses|oxygen cylinders|ration packs";

/// Reads one message body from each non-blank line of `path`.
pub fn read_corpus(path: &Path) -> Result<Vec<String>, FileError> {
    let mut bodies = Vec::new();
    read_lines(path, |line| {
        if line.len() > MAX_BODY_BYTES {
            return Err(format!("the line has {} bytes, expected at most {MAX_BODY_BYTES}", line.len()));
        }
        bodies.push(line.to_owned());
        Ok(())
    })?;
    if bodies.is_empty() {
        return Err(FileError::from_message(path, "the corpus is empty, expected one message on each line"));
    }
    Ok(bodies)
}

/// Returns `line_count` bodies from the templates, the same ones at every call.
pub fn generate_corpus(line_count: usize) -> Vec<String> {
    let mut rng = Random::seed_from_u64(0);
    let mut bodies = BodySource::new(&[], &mut rng);
    (0..line_count).map(|_| bodies.draw_body(&mut rng)).collect()
}

pub(super) enum BodySource<'a> {
    /// Shuffled lines. None repeats before all have been used.
    Corpus {
        lines: Vec<&'a String>,
        used_count: usize,
    },
    Templates(Vec<&'static str>),
}

impl<'a> BodySource<'a> {
    pub(super) fn new(corpus: &'a [String], rng: &mut Random) -> Self {
        if corpus.is_empty() {
            return Self::Templates(TEMPLATES.lines().collect());
        }
        let mut lines: Vec<_> = corpus.iter().collect();
        lines.shuffle(rng);
        Self::Corpus { lines, used_count: 0 }
    }

    pub(super) fn draw_body(&mut self, rng: &mut Random) -> String {
        match self {
            Self::Corpus { lines, used_count } => {
                *used_count += 1;
                lines[*used_count % lines.len()].clone()
            }
            Self::Templates(templates) => expand_template(templates.choose(rng).expect("templates.txt has lines"), rng),
        }
    }
}

fn expand_template(template: &str, rng: &mut Random) -> String {
    // Literal text and slots alternate.
    let parts = template.split(['{', '}']).enumerate();
    parts.map(|(index, part)| if index % 2 == 0 { part.to_owned() } else { expand_slot(part, rng) }).collect()
}

fn expand_slot(slot: &str, rng: &mut Random) -> String {
    if let Some((Ok(minimum), Ok(maximum))) = slot.split_once('-').map(|(low, high)| (low.parse::<u32>(), high.parse()))
    {
        return rng.random_range(minimum..=maximum).to_string();
    }
    let alternatives = match slot {
        "time" => return format!("{:02}:{:02}", rng.random_range(0..24), 15 * rng.random_range(0..4)),
        "name" => NAMES,
        "place" => PLACES,
        "item" => ITEMS,
        alternatives => alternatives,
    };
    alternatives.split('|').choose(rng).unwrap_or_default().to_owned()
}
