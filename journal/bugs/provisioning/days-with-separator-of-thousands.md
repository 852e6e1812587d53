# "1.095" days deleted history after one day

**Found by** a model that tested the operator's procedures independently.

**How it showed.** In a CSV file with semicolons, `retention.days` of 1.095 was read as a fraction beside a `staff` of 1.200 that
was read as 1,200. A heading `Loss (%)` also lost its unit.

**Cause.** Only integer fields were checked for a mark that can be read both ways.

**Fix.** Such a cell is refused in every field that can reach 1,000, unless the file's delimiter identifies the mark as decimal;
for days it is refused even then. A percent sign in a heading applies to its cells.

**Test.** `errors_name_the_line_and_the_cell` and `spreadsheet_dialects_give_the_same_rows` in
`thicket-server/src/provision/spreadsheet.rs`.
