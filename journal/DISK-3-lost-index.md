# DISK-3: a lost index passed for an empty one

- **Found by** an independent tester of the record store. After one node lost its index's manifest, restored objects got 404, and the child of a split never started.
- **Cause:** Pebble opens an older or empty database without an error. A re-created partition kept its incarnation and its fill only in the index, under a log that started at index 1 like an empty one. A child got the whole key space as its range, and the overlap was retried for ever.
- **Fix:** `partition.Open` compares the index with every stored log before anything starts or is reclaimed. New restores start at a high index (RESTORE-15), so that comparison covers them. A log that 0.4.0 restored is recognized by its `BeginFill` entry, and a member's stored incarnation must equal that of its assignment. A directory with tables but no manifest marker no longer opens, since Pebble would delete the tables.
- **Rejected:** treating every stateless replica of a late generation as damaged. A restore below cluster version 3 stores no state until its first flush, so a power loss would have condemned all three replicas.
- **Tests:** internal/storage/partition/indexcheck_test.go.
- **Cost:** none measured. The log is read only for a replica of a late generation that has no state.
