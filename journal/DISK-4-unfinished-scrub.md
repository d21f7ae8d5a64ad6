# DISK-4: a scrub without peers counted as clean

**Found by** an independent tester of record storage.

**Symptom.** A node with a truncated pack started before its peers. It repaired nothing, reported a finished scrub and deleted the pack. After the same on each node, no object was readable.

**Cause.** The scrub only logged failed fetches, and skipped replicas that had not started. Reclamation took a pack without a readable summary for empty.

**Fix.** The scrub stores the ranges that it could not check or repair, and repeats them with a delay that doubles up to 10 minutes. It resumes after an unreadable index. A damaged
pack stays until a whole scrub has read every value from the local disk.

**Test.** `TestDamagedPackIsKeptUntilPeersReturnAndRepairIt`.

**Cost.** `scrub.json` has one more field. A damaged pack keeps its space while any value on the node is unreadable.
