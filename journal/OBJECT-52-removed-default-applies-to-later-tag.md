# OBJECT-52: a removed default rule deleted an object that was tagged afterwards

Closed in 0.6.0 by [committed expiry](committed-expiry.md). What follows describes 0.5.0.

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
- **Regression,** found by an independent tester of the fix: a tag change was delayed while a default rule for a prefix expired its object and was replaced. The new time made reads
  skip that rule, so the object came back. The leader now asks the controller before it proposes a delayed commit, and refuses it if the defaults have changed since its time.
  The gateway then reads again. Test: `TestChangeThatPrecedesNewDefaultsIsRefused`, and the tester's script.
- **Incomplete,** found by the same tester: a leader whose clock was 5 minutes behind saw no delay, so objects were still lost. It now measures and dates by the cluster time
  (`TestDelayedChangeIsDatedAtItsProposal`).
- **Cost of both:** a batch with a change that is over 1 s old waits for one poll of the controller, and at most 1 s. Only a change of the defaults causes a retry.
- **Regression of that refusal,** found by another tester: with commits queued for over 5 s, one change of the defaults failed 440 plain PUTs. A commit that has read no record is now only dated anew.
  Conditional and versioned writes in such a queue can still get 503 after a change.
- **Rejected:** the deadline of [OBJECT-56](OBJECT-56-last-modified-goes-backward.md) instead. It allows up to 2 s, ends after three attempts, and logs slow writes twice.
- **Open:** a leader that cannot reach the controller only moves the time, so that writes go on, and the object can then come back (OBJECT-39 in the README). A shorter delay is
  [OBJECT-58](OBJECT-58-short-lived-default.md).
