# ERASE-5: a commented row of an ID file was erased

- **Found by** an independent tester of the operator's tools. `erase --file` erased `marek` from the row `# 2027-01-04,marek`.
- **Cause:** the parser took a line for a comment only if it had one cell.
- **Fix:** every line that starts with `# ` is skipped, unless it is the header. A row that starts with another comment marker (`#2027`, `//`, `-- `), or with a quoted `# `, has two readings and is refused.
- **Test:** `TestExportVariantsGiveSameList`, `TestAmbiguousInputIsRefusedWithItsLine` and `TestGeneratedFileGivesItsIDsOrALineError` in internal/evidence/idlist.
- **Cost:** a table whose first column has values such as `#4711` needs `--literal`.

A tester of the fix found that it skipped a second header that starts with `# `, after which the wrong column was read. Comments are now checked for that, and for quotes that enclose later rows.
