# OBJECT-87: `damage delete` of a current version hid the intact ones

- **Found by:** an independent tester of the operator's procedures.
- **Symptom:** after the damaged current version was deleted, GET answered 404, although an older intact version remained. That version still counted as noncurrent, so a lifecycle rule could expire it.
- **Cause:** the route deleted records without decrypting any, and so left noncurrent records without a current one. Only DeleteObject promoted a successor.
- **Fix:** the other damaged records go first. One commit then replaces the current record with the newest remaining version, through the code that DeleteObject uses.
- **Test:** `TestDeletionOfADamagedVersionPromotesTheNewestIntactOne`.
- **Cost:** one scan. An object that an earlier release left in that state is not repaired; copy its newest version onto its key.
- **Rejected:** a tombstone for the deleted version, as DeleteObject writes. The version's ID may be unreadable, and a restore should be able to bring it back.
