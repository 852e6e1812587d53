# A spreadsheet loses rows, or gains a camp

**Found by** a model that tested the operator's tools independently, and another that retested the fix.

**How it showed.** `provision` omitted links of a file with CR line endings and an unclosed quotation mark, and of one with ditto
marks in two rows. A note below the table became a camp.

**Cause.** The check of quotations knew only LF. Two ditto marks form a valid quotation. Every row with a name counted as data.

**Fix.** CR counts as a line ending. A quotation that starts at a cell boundary, and has a line break and a row's delimiters, is
refused. So are rows of a single value below an empty row, if rows above have more. A first version also required that the
quotation end at a cell boundary and span a whole row, which missed short rows and inch marks. A note directly below the last row
looks like a camp without an address, so the rest of the federation file decides: that row is refused if it has only a name and no link,
net or room mentions it. A further retest showed the same for a heading between rows and for `All camps,,11`, so the rule now
covers every row, and one with the sum of the others' staff. A file without any link or net gives no such sign.

**Test.** `refuses_rows_that_would_be_joined_or_invented` in `thicket-server/src/spreadsheet.rs`, and
`note_directly_below_a_table_of_camps_is_refused` and `heading_or_row_of_totals_in_a_table_of_camps_is_refused`.
