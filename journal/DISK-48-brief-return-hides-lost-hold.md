# DISK-48: a replica's brief return hid the loss of a hold

**Found by** an independent tester of replication.

**Symptom.** One replica was rolled back across a hold, and the key nodes restarted. The other replica with the hold ran for 4 s and crashed again. The partition never fetched the hold, and deletions destroyed versions.

**Cause.** A partition fetches confirmed holds and fences only after a skip of terms, and a replica skipped only without conclusive reports. The brief return made them conclusive, and the vote then passed over the longer log of the unreachable replica.

**Fix.** A recovering replica also skips terms before it votes for a log that is shorter than one which a voter has reported. That holds even if it has verified its log, since the other replica may have won an election before it crashed. The same skip lets a leader recognize that replica as diverged after many terms.

**Test.** `TestElectionThatPassesOverAReportedLogSkipsTerms` in the Raft simulation covers both cases, and fails without the fix.

**Cost.** One more election and one comparison with the key service, if a replica with the longest log fails during another's recovery.
