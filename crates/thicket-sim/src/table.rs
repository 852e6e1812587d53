//! Aligned plain-text tables for the terminal.

/// Returns one line for `header` and one for each row, with left-aligned columns.
pub fn format_table<const COLUMN_COUNT: usize>(
    header: [&str; COLUMN_COUNT],
    rows: impl IntoIterator<Item = [String; COLUMN_COUNT]>,
) -> String {
    format_rows(&Vec::from_iter(std::iter::once(header.map(str::to_owned)).chain(rows)))
}

/// Like [`format_table`], for `rows` of equal length that start with the header.
pub fn format_rows<Row: AsRef<[String]>>(rows: &[Row]) -> String {
    let get_width = |column: usize| rows.iter().map(|row| row.as_ref()[column].chars().count()).max().unwrap_or(0);
    let widths: Vec<_> = (0..rows.first().map_or(0, |row| row.as_ref().len())).map(get_width).collect();
    let format_row = |row: &Row| {
        let cells: Vec<_> = row.as_ref().iter().zip(&widths).map(|(cell, width)| format!("{cell:width$}")).collect();
        cells.join("  ").trim_end().to_owned() + "\n"
    };
    rows.iter().map(format_row).collect()
}
