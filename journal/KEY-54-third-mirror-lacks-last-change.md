# KEY-54: a mirror seemed to delete the changes that a recovery gave up

**Found by** repeated runs of `TestMirrorKeepsTheChangesThatARecoveryGaveUp`, which failed 4 times in 300.

**Symptom.** After the recovery, the first mirror had no file of the earlier incarnation.

**Cause.** The first guess, a race in the deletion, was wrong. A probe listed all three mirrors before and after 150 such runs. It saw 23 emptied mirrors. In each listing that was read, the emptied one had never received the last segment, and the two others kept it. A sign-up is acknowledged once two mirrors have it, and the stopping leader cancelled the write to the third. So nothing was lost, but the change had only two copies for as long as no leader followed.

**Fix.** At the end of a term, each open mirror gets up to 200 ms for the segments that callers have waited for.

**Test.** `TestEveryMirrorHasTheLastChangeOfAStoppedLeader`. The test above is unchanged; it passed 500 of 500 runs.

**Cost.** A leader with a slow mirror exits up to 200 ms later. The election does not wait for that.
