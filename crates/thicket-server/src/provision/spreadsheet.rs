//! Reads a list of a federation file from a CSV file, as a spreadsheet saves it.
//!
//! A column is a field, and a dotted name such as `budget.bytes` is a nested one. An empty cell is an omitted field.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use csv::StringRecord;
use serde::de::DeserializeOwned;
use toml::{Table, Value};

use crate::files::read_text;
use crate::spreadsheet::{MAX_TITLE_ROWS, Sheet, describe_line};

const IGNORED_COLUMNS: [&str; 4] = ["note", "notes", "comment", "comments"];
/// These are never numbers, even if a cell looks like one.
const TEXT_FIELDS: [&str; 13] = [
    "name",
    "a",
    "b",
    "modem",
    "hours",
    "quiet_hours",
    "imei",
    "public_key",
    "callsign",
    "peer_callsign",
    "serial",
    "address",
    "peer_address",
];
/// In these fields, three digits after a point or comma are not a fraction.
const INTEGER_SUFFIXES: [&str; 8] = ["bps", "baud", "_ms", "bytes", "staff", "window_s", "interval_s", "check_in_s"];
/// These are lists, each with what separates its items. A modem's command can contain commas, semicolons and spaces.
const LIST_FIELDS: [(&str, &[char]); 2] = [("sources", &['\n', ',', ';', ' ']), ("setup", &['\n'])];
const FRACTIONAL_SUFFIXES: [&str; 6] = ["latitude", "longitude", "jitter", "loss", "bit_error_rate", "duration_s"];
/// These are below 1,000, so they have no separator of thousands.
const SMALL_SUFFIXES: [&str; 5] = ["latitude", "longitude", "jitter", "loss", "bit_error_rate"];
const GROUP_SEPARATORS: [char; 5] = [' ', '\u{a0}', '\u{202f}', '\'', '_'];

/// The header is the first row that has all of `key_columns`.
pub(super) fn read_rows<Row: DeserializeOwned>(path: &Path, key_columns: &[&str]) -> Result<Vec<Row>> {
    let text = read_text(path)?;
    parse_rows(&text, key_columns).with_context(|| format!("{} is invalid", path.display()))
}

fn parse_rows<Row: DeserializeOwned>(text: &str, key_columns: &[&str]) -> Result<Vec<Row>> {
    let sheet = Sheet::parse(text, |columns| key_columns.iter().all(|key| columns.iter().any(|column| column == key)))?
        .with_context(|| {
            format!("none of the first {MAX_TITLE_ROWS} rows is a header with the columns {key_columns:?}")
        })?;
    let mut rows = Vec::new();
    for record in &sheet.records {
        let table = build_table(&sheet, record).with_context(|| describe_line(record))?;
        if !table.is_empty() {
            rows.push(table.try_into().with_context(|| describe_line(record))?);
        }
    }
    Ok(rows)
}

fn build_table(sheet: &Sheet, record: &StringRecord) -> Result<Table> {
    let mut row = Table::new();
    for (index, cell) in record.iter().enumerate().filter(|(_, cell)| !cell.is_empty()) {
        let column = sheet.columns.get(index).filter(|column| !column.is_empty());
        let column = column.with_context(|| format!("{cell:?} is in column {}, which has no heading", index + 1))?;
        if IGNORED_COLUMNS.contains(&column.as_str()) {
            continue;
        }
        let mut fields = column.split('.');
        let field = fields.next_back().expect("a split has a part");
        let mut table = &mut row;
        for parent in fields {
            let entry = table.entry(parent).or_insert(Table::new().into());
            table = entry.as_table_mut().with_context(|| format!("column {column} conflicts with column {parent}"))?;
        }
        let unit = if sheet.has_percent_unit[index] && !cell.ends_with('%') { "%" } else { "" };
        let value = parse_cell(field, &format!("{cell}{unit}"), sheet.delimiter)
            .with_context(|| format!("{column} is {cell:?}"))?;
        ensure!(table.insert(field.to_owned(), value).is_none(), "there are two columns {column}");
    }
    Ok(row)
}

fn parse_cell(field: &str, cell: &str, delimiter: u8) -> Result<Value> {
    if TEXT_FIELDS.contains(&field) {
        return Ok(cell.into());
    } else if let Some(&(_, separators)) = LIST_FIELDS.iter().find(|(name, _)| *name == field) {
        return Ok(Vec::from_iter(cell.split(separators).map(str::trim).filter(|item| !item.is_empty())).into());
    }
    let is_integer = INTEGER_SUFFIXES.iter().any(|suffix| field.ends_with(suffix));
    Ok(match cell.to_lowercase().as_str() {
        "true" | "yes" => true.into(),
        "false" | "no" => false.into(),
        _ => match parse_number(field, cell, is_integer, delimiter)? {
            Some(number) if number.fract() == 0.0 && number.abs() < 1e15 => (number as i64).into(),
            Some(number) => number.into(),
            None if is_integer || FRACTIONAL_SUFFIXES.iter().any(|suffix| field.ends_with(suffix)) => {
                bail!("expected a number without a unit")
            }
            None => cell.into(),
        },
    })
}

/// Accepts a decimal point or comma, groups of thousands and a percent sign. Returns `None` for other text.
fn parse_number(field: &str, cell: &str, is_integer: bool, delimiter: u8) -> Result<Option<f64>> {
    let (text, divisor) = cell.strip_suffix('%').map_or((cell, 1.0), |text| (text, 100.0));
    let mut text = text.replace(GROUP_SEPARATORS, "").replace('\u{2212}', "-");
    let marks: Vec<char> = text.chars().filter(|character| matches!(character, '.' | ',')).collect();
    let integer_part = match marks[..] {
        [first, .., last] if first != last => text.rsplit_once(last).map_or("", |(part, _)| part),
        _ => &text,
    };
    let mut groups = integer_part.split(['.', ',']);
    let is_grouped =
        groups.next().is_some_and(|group| (1..=3).contains(&group.len()) && !group.starts_with(['0', '-']))
            && groups.all(|group| group.len() == 3 && group.bytes().all(|byte| byte.is_ascii_digit()));
    if let Some(&mark) = marks.first().filter(|_| is_grouped) {
        // A spreadsheet separates cells by semicolons where the comma is the decimal mark.
        let group_mark = if delimiter == b';' { '.' } else { ',' };
        let is_fraction = !text.ends_with("000");
        if marks.len() > 1 || is_integer && (mark == group_mark || is_fraction) || mark == ',' && delimiter == b',' {
            text = text.replace(mark, "");
        } else {
            // Days decide what is deleted, so the file's delimiter is too weak a sign of its decimal mark.
            let is_decimal_mark = SMALL_SUFFIXES.iter().any(|suffix| field.ends_with(suffix))
                || !is_integer && mark != group_mark && !field.ends_with("days");
            ensure!(
                is_decimal_mark,
                "{mark:?} may be a decimal mark or separate thousands; write the number without it, or with more or fewer decimals"
            );
        }
    }
    Ok(text.replace(',', ".").parse::<f64>().ok().filter(|number| number.is_finite()).map(|number| number / divisor))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_links(text: &str) -> Result<Vec<Table>> {
        parse_rows(text, &["a", "b"])
    }

    #[test]
    fn spreadsheet_dialects_give_the_same_rows() {
        let expected: Table =
            "a = '1'\nb = 'Jérémie, port'\nbps = 1200\nloss = 0.025\nbudget.bytes = 2000000".parse().unwrap();
        for text in [
            "a,b,bps,loss,budget.bytes\n1,\"Jérémie, port\",1200,0.025,2000000",
            "Links,,\r\n\r\n A ,B,BPS,Loss,Budget.Bytes,Notes,\r\n1,\"Jérémie, port\",\"1,200\",2.5%,2E+06,new,\r\n,,,,,\r\n",
            "The links:\n```csv\na;b;bps;loss;budget.bytes\n1;Jérémie, port;1200;0,025;2000000\n```\n\n",
            "~~~\na;b;bps;loss;budget.bytes\n~~~\n~~~\nA;B;BPS;Loss;Budget.Bytes\n1;Jérémie, port;1200;0,025;2000000\n~~~",
            "sep=;\na;b;bps;loss;budget.bytes;modem\n1;Jérémie, port;1.200;0,025;2.000.000,00;",
            "a;b;bps;Loss (%);budget.bytes\n1;Jérémie, port;1200;2,5;2000000",
            "a;b;bps;Loss %;budget.bytes\n1;Jérémie, port;1200;2,5%;2000000",
            "a,b,bps,loss,budget.bytes,notes\n1,\"Jérémie, port\",1200,0.025,2000000,\" a \"\"new\"\"\r\ndish\" ",
            "a\tb\tbps\tloss\tbudget.bytes\n1\tJérémie, port\t1\u{202f}200\t2,5 %\t2,000,000",
        ] {
            assert_eq!(parse_links(text).unwrap(), std::slice::from_ref(&expected), "{text}");
        }
    }

    #[test]
    fn settings_of_modems_keep_their_digits_and_can_be_lists() {
        let text = "a;b;direct_ip.imei;direct_ip.sources;a_dial.setup;a_dial.baud\r\n\
                    x;y;012345678901234;192.0.2.1, 192.0.2.2;\"AT&I=1001\r\nAT+X=1,2\";19.200";
        let expected = "a = 'x'\nb = 'y'\ndirect_ip = { imei = '012345678901234', sources = ['192.0.2.1', '192.0.2.2'] }\n\
                        a_dial = { setup = ['AT&I=1001', 'AT+X=1,2'], baud = 19200 }";
        assert_eq!(parse_links(text).unwrap(), [expected.parse::<Table>().unwrap()]);
    }

    #[test]
    fn errors_name_the_line_and_the_cell() {
        for (text, expected) in [
            ("from,to\nx,y", "header with the columns"),
            ("a,b,bps\nx,y,300\nx,z,600.000", "line 3: bps is \"600.000\": '.' may be a decimal mark"),
            ("a;b;retention.days\nx;y;1.095", "retention.days is \"1.095\": '.' may be a decimal mark"),
            ("a,b,retention.days\nx,y,1.095", "retention.days is \"1.095\": '.' may be a decimal mark"),
            ("a\tb\tfade.duration_s\nx\ty\t1,200", "',' may be a decimal mark"),
            (
                "a,b,notes\r\nx,y,\"new dish\r\nx,z,\r\n",
                "line 2: a cell starts with a quotation mark that is never closed",
            ),
            ("a,b,notes\nx,y,\"new dish\nx,z,\"HF, old\"\n", "line 2: a cell starts with a quotation mark"),
            ("a,b\nx,y,300", "line 2: \"300\" is in column 3, which has no heading"),
            ("a,b,loss\nx,y,n/a", "line 2: loss is \"n/a\": expected a number"),
            ("```\na,b\nx,y\n```\nRegards, Amina", "line 5: \"Regards\" follows the code fence"),
            ("a,b,bps\nx,y,300\nTotal:,1,300\n,,", "line 3: \"Total:\" looks like a row of totals"),
            ("| a,b |\n|---|\n| x,y |", "line 2: \"|---|\" is a row of a Markdown table"),
            ("a,b,bps,bps\nx,y,1,2", "two columns bps"),
        ] {
            let error = format!("{:#}", parse_links(text).unwrap_err());
            assert!(error.contains(expected), "{error}");
        }
    }
}
