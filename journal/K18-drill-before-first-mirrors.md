# K18: a drill accepted a copy of the repository from before the first mirrors

**Found by** `TestMirrorsRevealAnOldCopyOfTheRepository`, in 1 of 72 repetitions.

**Symptom.** `key-service recover --check` passed on an outdated copy.

**Cause.** Such a copy names no mirror that could contradict it.

**Fix.** Once the repository names mirrors, each seal store records that ([KEY-40](KEY-40-revoked-storage-token.md)). A drill then refuses a copy that names none.

**Test.** `TestDrillRefusesACopyFromBeforeTheFirstMirrors`.

**Cost.** One write of each seal store in the life of a cluster.
