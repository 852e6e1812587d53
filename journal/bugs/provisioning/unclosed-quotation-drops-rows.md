# An unclosed quotation mark dropped the rest of a CSV file

**Found by** a model that tested the operator's tools independently.

**How it showed.** After a note `"new dish`, `provision` omitted the later links and `user import` the later users, both with
status 0.

**Cause.** The CSV reader ends an open quotation at the next quotation mark or the end of its input, without an error. It also
gave a line number that was one too low in a file with CRLF.

**Fix.** A cell with a line break must appear in the file as one whole quotation. CRLF is converted first. The first attempt
appended a marker row that had to come back as a row of its own; a model that retested it showed that any later quoted cell
defeated that.

**Test.** `errors_name_the_line_and_the_cell` in `thicket-server/src/provision/spreadsheet.rs`.
