# OBJECT-89: `migrate` could not copy an object with long tags

**Found by** an independent tester of clients.

**Symptom.** Ten tags of 200 Japanese characters gave 400 `RequestHeaderSectionTooLarge`, and the command exited with 1.

**Cause.** All tags went percent-encoded into one header.

**Fix.** Tags above 4 KiB are written by PutObjectTagging after the content. The first version left a difference after one 503 between the two, as an independent tester of the fix found. A comparison that finds only those tags missing now adds them, except with `--check`.

**Test.** `TestTagsThatExceedAHeaderAreCopied`.

**Cost.** One more request for such an object.
