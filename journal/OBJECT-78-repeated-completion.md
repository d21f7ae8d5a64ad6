# OBJECT-78: a repeated completion got 404 after an overwrite or a rename

- **Found by** an independent tester of the recorded leads. It is the rest of OBJECT-7.
- **Cause:** only the version recorded which upload it came from.
- **Fix:** the completion's commit also stores the record of a token, with the ETag, the checksum and the version ID, for 24 hours.
- **Test:** `TestCompletionCanBeRepeatedAfterItsVersionIsGone` in test/simulation, and the tester's script in both modes.
- **Cost:** one more small record for each completion, for a day.
