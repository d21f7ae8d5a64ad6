# OBJECT-52: a removed default rule deleted an object that was tagged afterwards

- **Found by** an independent tester of request histories. A gateway was cut off from the key nodes while a wrong default rule for a tag was set and corrected. An object that
  it tagged 3 s after the correction was lost.
- **Cause:** the record named the generation before the wrong one, so reads evaluated it by that one ([OBJECT-4](OBJECT-4-replaced-default.md)). They skipped only the
  generations that had ended before `ModifiedMillis`, which a tag change leaves alone.
- **Fix:** a stored expiry has the cluster time of the last write or tag change, and that decides. If a commit arrives over 1 s after that time, the partition's leader moves it
  to the proposal. Neither needs the controller. A record from before this change keeps the old comparison.
- **Tests:** `TestReplacedRulesApplyOnlyToVersionsThatChangedBeforeTheirEnd`, `TestSchedulingRecordsTheChangeTime`, `TestDelayedChangeIsDatedAtItsProposal`, and the tester's script.
- **Cost:** 6 bytes in each record that has an expiry, from cluster version 4, and a copy of each delayed batch.
- **Rejected:** refusing every commit that names an outdated generation. The leader would have to ask the controller for each batch, which stalled other writes in
  [OBJECT-38](OBJECT-38-late-put-of-removed-default.md). Storing the time in `NotBefore` needs no new field, but whole seconds cannot order a change and a correction.
