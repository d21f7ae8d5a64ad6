# RESTORE-50: after `partition recover` during an unfinished restore, `returned recover` dropped newer writes

- **Found by** an independent tester of the operator's tools. A user whom an unfinished restore already served wrote A, and then B while one replica was stopped. The partition was recovered from that replica. When the other two returned, `recover` kept A as "changed later", and both it and `discard` exited with 0. Release 0.4.0 exits with 1 there.
- **Cause:** a recovery keeps an active fill, and records no position of the survivor. Every change since the user's first write therefore counted as later than the returned replica, including those of the log that both share.
- **Fix:** the merge recognizes the shared log by its indexes, because a recovery continues 2^32 entries later and moves the tombstone horizon there. Only a change after that counts as later. The newest replica of a majority replaces the survivor's older objects and settings. Any other difference is left, with exit code 1, because the survivor's term is unknown. No format changes.
  The same mistake, from reading: if such a recovered partition is lost too, what it had inherited from its survivor counted as a later incarnation's change. It now counts as first contents.
- **Tests:** `TestSurvivorsChangeDuringARestoreHidesNoReturnedOne`, `TestReturnedSettingsReplaceThoseOfASurvivorDuringARestore`, `TestInheritedChangeSupersedesNoCopyOfAnEarlierIncarnation`. These are package tests. The tester's script passes on real processes, also when extended by a deletion, a rewritten deleted object, bucket tags and a write after the recovery.
- **Cost:** a single returned replica that differs from the survivor for such a user now gives exit code 1, also if it only lagged. `recover` ends the open migration of such a user, as before, because it cannot rule out a client's write.
- **Wrong guess:** identifying the fill by `StartRevision`, which is zero in every re-created partition. `Fill.Revision` identifies it.

[Stamps](stamps.md) have since replaced this mechanism and its package tests. The test is now `TestWriteThatASurvivorMissedDuringARestoreIsRecovered`.
