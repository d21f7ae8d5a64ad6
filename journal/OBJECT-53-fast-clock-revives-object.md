# OBJECT-53: objects written through a gateway with a fast clock came back after their expiry

- **Found by** an independent tester of request histories. Five objects were written through a gateway that was 5 minutes ahead. A default rule expired them, and was replaced
  before the sweep reached them. All were readable again.
- **Cause:** `ModifiedMillis` is the later of the gateway's and the cluster time, so the rule seemed to have ended before the write, and reads skipped it.
- **Fix:** reads compare the cluster time of [OBJECT-52](OBJECT-52-removed-default-applies-to-later-tag.md). A bucket's own replaced rules had the same mistake for a version
  without an expiry. That needs no comparison, because a version that is written after their end gets a generation.
- **Test:** `TestReplacedRulesApplyOnlyToVersionsThatChangedBeforeTheirEnd`, and the tester's script.
- **Cost:** none beyond that of OBJECT-52.
