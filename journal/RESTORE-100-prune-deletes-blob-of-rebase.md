# RESTORE-100: a prune deleted a video that the newest restore point needed

**Found by** an independent tester of the operator's tools, before the release.

**Symptom.** The restore points rested on a rebase. A large object was overwritten and then rolled back, and a prune by age kept a restore point from between those two as its oldest. It exited with 0 and deleted the object's files, so a later restore lost the object.

**Cause.** A prune reads only the oldest kept restore point, and took the blobs of its base from the merged catalog, in which the overwrite hid the old blob. A later delta looks for a blob in the base alone. A backup's manifest keeps all its blobs, but a rebase has none.

**Fix.** A prune also keeps every blob of the base of an open chain, whoever has written that base.

**Test.** `TestBlobOfABaseWithoutAManifestSurvivesAPrune`.

**Cost.** A prune reads the catalog of the oldest restore point's base once more. A replaced blob of a rebase stays as long as that of a backup would.
