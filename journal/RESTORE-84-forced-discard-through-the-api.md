# RESTORE-84: a forced discard through the API let `recover` undo a deletion

**Found by** the project's own records, and an independent tester reproduced it.

**Symptom.** After `POST partitions/returned/discard` with `force`, the recovery of an older replica brought back deleted contents.

**Cause.** Only the command recorded which changes the discard loses.

**Fix.** The controller runs the comparison and the recording before a forced discard, and reuses the jobs that the command has run for the same replicas. If they take over 10 s, the request gets 503 and its repetition continues the wait.

**Test.** `TestLateReturnedReplicaUndoesNoDeletionOfOneThatTheAPIHasDiscarded`.

**Cost.** A forced discard through the API reads the replicas up to twice. The command still runs both jobs itself, because it shows their progress and may talk to a controller of release 0.6.0.
