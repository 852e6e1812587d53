//! Reads CSV files as spreadsheets save them, and writes ones whose text a spreadsheet does not interpret.

use std::borrow::Cow;

use anyhow::{Result, bail, ensure};
use csv::{QuoteStyle, ReaderBuilder, StringRecord, Terminator, WriterBuilder};
use serde::Deserialize;

/// The header must be among the first rows.
pub(crate) const MAX_TITLE_ROWS: usize = 20;
/// The first cell of a row of totals, normalized by [`normalize_column`].
const TOTAL_LABELS: [&str; 6] = ["total", "totals", "grand_total", "sum", "totaux", "totales"];
/// Without it, Excel reads a file in the system's legacy encoding.
pub const BYTE_ORDER_MARK: &str = "\u{feff}";

pub(crate) struct Sheet {
    /// Normalized by [`normalize_column`].
    pub columns: Vec<String>,
    /// By column: whether its heading has a percent sign.
    pub has_percent_unit: Vec<bool>,
    pub delimiter: u8,
    /// The data rows below the header, with trimmed cells.
    pub records: Vec<StringRecord>,
}

impl Sheet {
    /// The header is the first row whose columns satisfy `is_header`, with the delimiter that gives it the most columns.
    pub fn parse(text: &str, is_header: impl Fn(&[String]) -> bool) -> Result<Option<Self>> {
        // The reader counts a line of CRLF only with the next record, and one of CR never.
        let text = text.replace("\r\n", "\n").replace('\r', "\n") + "\n";
        // Of equal candidates the last one wins, which is the comma.
        let candidates = [b'\t', b';', b','].into_iter().filter_map(|delimiter| {
            let mut builder = ReaderBuilder::new();
            builder.delimiter(delimiter).has_headers(false).flexible(true);
            let mut records = builder.from_reader(text.as_bytes()).into_records();
            let rows = records.by_ref().take(MAX_TITLE_ROWS).flatten();
            let mut headers = rows.map(|record| (Vec::from_iter(record.iter().map(normalize_column)), record));
            let (columns, header) = headers.find(|(columns, _)| is_header(columns))?;
            Some((columns, header, delimiter, records))
        });
        let best = candidates.max_by_key(|(columns, ..)| columns.len());
        best.map(|(columns, header, delimiter, records)| {
            let mut records: Vec<_> = records.collect::<Result<_, _>>()?;
            records.iter().try_for_each(|record| check_quotations(&text, record))?;
            records.iter().try_for_each(|record| check_ditto_marks(record, delimiter.into(), columns.len()))?;
            records.iter_mut().for_each(StringRecord::trim);
            let footer_result = check_footer(&text, &records);
            let records = select_data_rows(&columns, records)?;
            footer_result?;
            let has_percent_unit = header.iter().map(|heading| heading.contains('%')).collect();
            Ok(Self { columns, has_percent_unit, delimiter, records })
        })
        .transpose()
    }
}

/// Fails if a cell of the untrimmed `record` has a line break, but is not one quotation in `text`. The reader would end an open
/// quotation only at the next quotation mark or the end of the text, and the rows up to there would be lost.
fn check_quotations(text: &str, record: &StringRecord) -> Result<()> {
    let rest = &text[record.position().map_or(0, |position| position.byte() as usize)..];
    let is_quoted = |cell: &str| {
        // Spaces may follow the closing quotation mark.
        [cell, cell.trim_end_matches(' ')]
            .iter()
            .any(|cell| rest.contains(&format!("\"{}\"", cell.replace('"', "\"\""))))
    };
    ensure!(
        record.iter().filter(|cell| cell.contains('\n')).all(is_quoted),
        "{}: a cell starts with a quotation mark that is never closed",
        describe_line(record)
    );
    Ok(())
}

/// Fails if a cell of the untrimmed `record` starts at a cell that holds only a quotation mark, and continues in a later row.
fn check_ditto_marks(record: &StringRecord, delimiter: char, column_count: usize) -> Result<()> {
    let spans_rows = |cell: &str| {
        let content = cell.trim_matches(' ');
        content.contains('\n')
            && content.starts_with([delimiter, '\n'])
            && content.matches(delimiter).count() >= (column_count - 1).clamp(1, 2)
    };
    ensure!(
        !record.iter().any(spans_rows),
        "{}: a cell holds only a quotation mark, which joins this row to a later one; write out the value",
        describe_line(record)
    );
    Ok(())
}

/// Fails if each row after the last empty one has a single value, although earlier rows have more.
fn check_footer(text: &str, records: &[StringRecord]) -> Result<()> {
    let count_values = |record: &StringRecord| record.iter().filter(|cell| !cell.is_empty()).count();
    let (mut rows, mut is_after_empty_row, mut footer_start) = (Vec::new(), false, 0);
    for record in records {
        // The reader skips empty lines, and a record's position is before them.
        is_after_empty_row |=
            record.position().is_some_and(|position| text[position.byte() as usize..].starts_with('\n'));
        if find_first_cell(record).is_none_or(is_code_fence) {
            is_after_empty_row = true;
            continue;
        }
        if std::mem::take(&mut is_after_empty_row)
            && (footer_start == 0 || rows[footer_start..].iter().any(|&row| count_values(row) > 1))
        {
            footer_start = rows.len();
        }
        rows.push(record);
    }
    let (table, footer) = rows.split_at(footer_start);
    if !table.is_empty()
        && table.iter().any(|row| count_values(row) > 1)
        && footer.iter().all(|row| count_values(row) == 1)
        && let Some(note) = find_first_cell(footer[0])
    {
        bail!("{note:?} looks like a note below the table; delete it, or the empty row before it if it is data");
    }
    Ok(())
}

fn is_code_fence(cell: &str) -> bool {
    cell.starts_with("```") || cell.starts_with("~~~")
}

/// Removes empty rows, repeated headers and Markdown code fences from `records`. Fails on other rows that are not data.
fn select_data_rows(columns: &[String], records: Vec<StringRecord>) -> Result<Vec<StringRecord>> {
    let (mut rows, mut is_outside_fence) = (Vec::new(), false);
    for record in records {
        let (Some(first_cell), line) = (find_first_cell(&record), describe_line(&record)) else { continue };
        if is_code_fence(first_cell) {
            is_outside_fence = !is_outside_fence;
        } else if !record.iter().map(normalize_column).eq(columns.iter().cloned()) {
            ensure!(
                !is_outside_fence,
                "{line}: {first_cell:?} follows the code fence that ends the table; delete one of them"
            );
            ensure!(
                !first_cell.starts_with('|'),
                "{line}: {first_cell:?} is a row of a Markdown table; save the table as CSV"
            );
            ensure!(
                !record[0].starts_with('#') && !record[0].starts_with("//"),
                "{line}: {first_cell:?} looks like a comment or a spreadsheet's error; delete the row, or correct that cell"
            );
            rows.push(record);
        }
    }
    if let Some(last_row) = rows.last()
        && let Some(label) = find_first_cell(last_row).filter(|cell| TOTAL_LABELS.contains(&&*normalize_column(cell)))
    {
        bail!(
            "{}: {label:?} looks like a row of totals; delete it, or move it up if it is data",
            describe_line(last_row)
        );
    }
    Ok(rows)
}

/// Returns the first cell of `record` that is not empty.
fn find_first_cell(record: &StringRecord) -> Option<&str> {
    record.iter().find(|cell| !cell.is_empty())
}

/// Returns the context for an error in `record`.
pub(crate) fn describe_line(record: &StringRecord) -> String {
    format!("line {}", record.position().map_or(0, csv::Position::line))
}

/// Converts a heading such as `Latency (ms)` to `latency_ms`.
fn normalize_column(heading: &str) -> String {
    let words = heading.split(|character: char| !character.is_alphanumeric() && character != '.');
    Vec::from_iter(words.filter(|word| !word.is_empty())).join("_").to_lowercase()
}

/// A spreadsheet expects the semicolon where the comma is the decimal mark.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Delimiter {
    #[default]
    Comma,
    Semicolon,
}

impl Delimiter {
    pub fn get_decimal_mark(self) -> &'static str {
        match self {
            Self::Comma => ".",
            Self::Semicolon => ",",
        }
    }
}

/// Returns one line of CSV.
pub fn format_row(cells: impl IntoIterator<Item = impl AsRef<str>>, delimiter: Delimiter) -> String {
    format_rows([cells], delimiter)
}

/// The rows have the same length.
pub fn format_rows(
    rows: impl IntoIterator<Item = impl IntoIterator<Item = impl AsRef<str>>>,
    delimiter: Delimiter,
) -> String {
    let mut builder = WriterBuilder::new();
    builder.quote_style(QuoteStyle::Always).terminator(Terminator::CRLF).buffer_capacity(512);
    builder.delimiter(match delimiter {
        Delimiter::Comma => b',',
        Delimiter::Semicolon => b';',
    });
    let mut writer = builder.from_writer(Vec::new());
    for cells in rows {
        cells.into_iter().try_for_each(|cell| writer.write_field(cell.as_ref())).expect("writing to a vector succeeds");
        writer.write_record(None::<&str>).expect("the rows have the same length");
    }
    String::from_utf8(writer.into_inner().expect("writing to a vector succeeds")).expect("the cells are UTF-8")
}

/// Prefixes an apostrophe if a spreadsheet could take `text` for a formula, a number, a date or a truth value. Text that
/// starts with an apostrophe gets another, so removing one always gives the original.
pub fn escape_text(text: &str) -> Cow<'_, str> {
    let content = text.trim();
    let is_formula =
        content.starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠']) || text.starts_with(['\t', '\r']);
    let is_boolean =
        ["true", "false", "vrai", "faux", "verdadero", "falso"].iter().any(|word| content.eq_ignore_ascii_case(word));
    if is_formula || is_numeric(content) || is_boolean || text.starts_with(['\'', '#']) {
        format!("'{text}").into()
    } else {
        text.into()
    }
}

/// Returns whether `text` may be a number, an amount, a time or a date in one of the page's languages.
fn is_numeric(text: &str) -> bool {
    const MONTHS: &str = "january february march april may june july august september october november december \
        janvier février mars avril mai juin juillet août septembre octobre novembre décembre \
        enero febrero marzo abril mayo junio julio agosto septiembre octubre noviembre diciembre";
    let is_month =
        |word: &str| word.len() >= 3 && MONTHS.split(' ').any(|month| month.starts_with(&word.to_lowercase()));
    // Such as `PM`, `USD` or an exponent's `e`. It never comes first, so `ali2` is text.
    let is_unit = |word: &str| word.chars().count() <= 3;
    let mut words = text.split(|character: char| !character.is_alphabetic());
    text.contains(char::is_numeric)
        && words.next().is_some_and(|word| word.is_empty() || is_month(word))
        && words.all(|word| is_unit(word) || is_month(word))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn escapes_what_a_spreadsheet_would_interpret() {
        for text in [
            "=1+1",
            " =A1",
            "+509 3701",
            "-5 degrees here",
            "@room go",
            "007",
            "3/4",
            "1e5",
            "3 March 2027 10:00 AM",
            "Mar-3",
            "$5",
            "2027年3月",
            "TRUE",
            "#N/A",
            "'tis",
        ] {
            assert_eq!(escape_text(text), format!("'{text}"));
        }
        for text in [
            "",
            "Road closed",
            "40 tents arrive at 14:00",
            "a=b",
            "camp-1",
            "40 tents",
            "ali2",
            "mario2",
            "نحتاج إلى طبيب",
        ] {
            assert_eq!(escape_text(text), text);
        }
    }

    fn count_rows(text: &str) -> Result<usize> {
        Ok(Sheet::parse(text, |columns| columns[0] == "name")?.unwrap().records.len())
    }

    #[test]
    fn refuses_rows_that_would_be_joined_or_invented() {
        for (text, expected) in [
            ("name,notes\ra,x\rb,\"new\rc,\"old\"\r", "line 3: a cell starts with a quotation mark"),
            ("name,notes\na,x\nb,\"\nc,\"\n", "line 3: a cell holds only a quotation mark"),
            ("name,bps,notes,loss\na,1,\"\nb,2,dish 36\"\n", "line 2: a cell holds only a quotation mark"),
            ("name,address\na,x\nb,\n\nUpdated 9 Jan\n", "\"Updated 9 Jan\" looks like a note"),
            ("name;notes;bps\na;\";1\nb;\";2\n", "line 2: a cell holds only a quotation mark"),
            ("name,address\na,x\n#old,y\n", "line 3: \"#old\" looks like a comment"),
            ("name,address\n// old,y\na,x\n", "line 2: \"// old\" looks like a comment"),
            ("name,address\na,x\n,\nUpdated 9 Jan,\n", "\"Updated 9 Jan\" looks like a note"),
            ("name,address\na,x\n\nb,y\n\nSource: HQ\n\nPage 1\n", "\"Source: HQ\" looks like a note"),
        ] {
            let error = count_rows(text).unwrap_err().to_string();
            assert!(error.starts_with(expected), "{text:?} gives {error:?}");
        }
    }

    #[test]
    fn accepts_empty_rows_sparse_rows_and_cells_with_line_breaks() {
        for text in [
            "name,address\ra,x\rb,\"two\rlines\"\r",
            "name,address\na,x\n\nb,y\n\n",
            "name,address\na,x\nb,\n",
            "name,address\na,\n\nb,\n",
            "name\na\n\nb\n",
            "name,notes,bps\na,\"\nx, y\n\",1\nb,,2\n",
        ] {
            assert_eq!(count_rows(text).unwrap(), 2, "{text:?}");
        }
    }

    #[test]
    fn quotes_delimiters_quotes_and_line_breaks() {
        assert_eq!(format_row(["a;b", "\"c\"\nd", ""], Delimiter::Semicolon), "\"a;b\";\"\"\"c\"\"\nd\";\"\"\r\n");
    }
}
