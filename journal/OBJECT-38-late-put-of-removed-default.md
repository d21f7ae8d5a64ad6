# OBJECT-38: a late tag change or PUT applied a removed default rule

- **Found by** an independent tester of request histories. A gateway paused for 5 s inside PutObjectTagging, and a default rule that expires tagged objects at once was removed
  through another. Objects that were readable 2 s after the removal then got 404.
- **Cause:** the leader's check of [OBJECT-29](OBJECT-29-late-sweep-commit.md) covered only the sweep's commits. A client's put carried the same kind of time, which preceded the removal and so stood.
- **Fix:** the check covers every put of a gateway. It refuses only a time that would stand, that is one up to the replacement of its rules, or up to now if the controller does not
  answer. The gateway plans the request again, so the client sees no error.
- **Test:** `TestDueTimeOfReplacedDefaultsIsNotStored`, and the tester's script.
- **Cost:** a write whose default time has passed or is within 15 minutes, and the others in its batch, wait for one poll of the controller, and at most 1 s. A write that a default
  expires at once gets 503 while its partition's leader cannot reach the controller.
- **Rejected:** refusing every time within 15 minutes, as the sweep's check did. Without a controller, that would refuse ordinary writes before each midnight.
- **Regression,** found by an independent tester of the fix: without a controller, each repeat of such a write held its batch for 1 s. That occupied the gateway's batch slots, and
  other users' writes got 503. After one failed fetch, a storage node now treats the rules as unconfirmed without waiting, until the controller answers again.
  Test: `TestOnlyOneBatchWaitsForAnUnreachableController`.

A tester of that change saw 64 refused writes add 637 MB to a log, because the gateway then repeated them at once. It now waits between such attempts (`TestRefusedCommitOfAPassedDefaultIsRepeatedWithBackoff` in internal/gateway).
