# ERASE-6: an ID file was split at the wrong separator

- **Found by** an independent tester of the operator's tools. The row `481,190<TAB>2027-01-04` erased user 481.
- **Cause:** the file was parsed with each separator, and any successful parse won. The true separator refused the ID, and the wrong one cut it into a valid one.
- **Fix:** the separator is chosen before any ID is looked at: the one that a `sep=` line names, or else the one beside the ID column's name in the header, or else the only one outside quotes.
- **Test:** `TestGeneratedFileGivesItsIDsOrALineError` writes 20,000 tables. Each must give its IDs or a refusal with a line number, and one with a header and intact IDs must be accepted.
- **Cost:** a table without a header that has two kinds of separator is refused until it gets a header or a `sep=` line.
