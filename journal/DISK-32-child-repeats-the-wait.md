# DISK-32: the child of a split repeated its parent's wait for a silent voter

- **Found by** a developer, in `TestSplitsDuringFaults` with syncs delayed by 150 ms.
- **Symptom:** after a full outage during a split, with one storage node still away, the parent resumed after the 30 s of DISK-6 and its child 30 s later. Requests succeeded after 79 s, by when the controller had begun to replace the absent node.
- **Cause:** a child that is created during its parent's recovery may have lost entries too, so it waits for silent voters. Its timer started only when the parent had a leader and applied the split.
- **Fix:** the entry names the voters that the parent has awaited for the whole timeout, and the child does not wait for those again.
- **Test:** `TestWaitForSilentVoterIsPassedOnAndNotRepeated` in internal/replication/multiraft.
- **Cost:** none. No format or message changes.
- **Second cause:** the agent could start the child from the controller's map between the split and the split's own start of it. The child then counted as restarted after a crash, and waited 30 s even if no node had crashed.
  The server now records the child's configuration before it stores the split, and whichever start comes first uses it (`TestChildThatTheMapStartsFirstDoesNotWaitForSilentVoter` in internal/storage/partition).
