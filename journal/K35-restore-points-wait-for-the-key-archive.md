# K35: restore points stopped with the key archive

**Found by** [the run on 600 nodes](faults-at-full-size.md), in which the key archive's disk was full.

**Symptom.** No restore point was written while the key archive lagged, although the repository of the data worked. A loss of the storage nodes would have lost every write since then. A simulation still showed that. A slow partition already holds back only its own users.

**Cause.** Each round waited for the archive to have the keys of its users, and failed otherwise. Only a recovery of the key service needs those.

**Fix.** After 15 s the round writes its restore point without that. The manifest then does not say which users it predates. `status` names the cause, and its recovery point advances only with a later round that has reached the archive, which writes a restore point even without a change.

**Wrong guess.** We expected the archive's refusal after 5 s to end the wait. The client repeats such a call until its context ends.

We also missed that the wait had kept restore points off a mounted copy of the repository. In `TestRecoveryPointHoldsAfterACopyOfTheRepositoryWasMounted`, the original returned during a round, whose restore point then extended one that only the copy had. A round now looks for the previous restore point again just before it writes.

An independent tester of the fix then ran a rollback on such a copy. It exited with 0, and its undo point vanished with the copy. A rollback therefore still needs a restore point that has reached the archive.

**Test.** `TestRestorePointsContinueWithoutTheKeyArchive`, `TestRollbackOnACopyOfTheRepositoryChangesNothing`. The full size was not run again.

**Cost.** If such a restore point is damaged, users who signed up after it can get a lost span too.
