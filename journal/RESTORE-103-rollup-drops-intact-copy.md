# RESTORE-103: a rollup dropped the only intact copy of a record

**Found by** an independent tester's reading of the code, and reproduced in a unit test.

**Symptom.** A record was damaged on every replica after a round had copied it. From the next rollup on, the restore points stored it as lost, so only an earlier one could repair it.

**Cause.** A rollup reads the partition again, and replaces an hour of deltas.

**Fix.** For a damaged record it takes the chain's copy of the same revision.

**Test.** `TestRollupKeepsTheCopyOfARecordThatWasDamagedAfterItsDelta`.

**Cost.** A rollup that meets damage reads the chain's records between the first and the last damaged one.
