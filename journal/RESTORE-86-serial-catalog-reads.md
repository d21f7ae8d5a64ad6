# RESTORE-86: tagging photos stopped the restore points

**Found by** an independent tester of capacity.

**Symptom.** At a repository latency of 200 ms, one tag for each of 2,400 users stopped the recovery point for over a minute.

**Cause.** A delta read the catalog of the base once for each user, in series and without a deadline.

**Fix.** It reads at most 128 groups of users, 32 at a time. All blob transfers have a deadline that the partitions of a task share, and the user who has waited longest comes first. A node reads its chains concurrently after a restart, and writes four deltas at a time instead of two.

**Test.** `TestDeltaReadsTheBaseOfManyUsersConcurrently`.

**Cost.** A round may have 256 MiB of chunks in transfer on a node instead of 128 MiB.
