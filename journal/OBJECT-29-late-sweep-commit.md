# OBJECT-29: a removed default rule deleted objects when a paused gateway resumed

- **Found by** an independent tester of pauses and power loss. The gateway that swept a wrong default was paused for 3 s, and the rule was removed through another. Objects that
  were then readable got 404 after the pause, in 3 of 3 runs.
- **Cause:** the sweep confirmed the defaults before its commit, and nothing bounded the time between the two. The stored time preceded the removal, so it stood.
- **Fix:** before a partition's leader proposes a sweep's commit with a time that may have passed, it fetches the defaults from the controller. If they are newer, or the
  fetch fails, it makes that commit's condition fail, and the gateway evaluates the records again. The tester's script then passed its 8 attempts.
- **Test:** `TestDueTimeOfReplacedDefaultsIsNotStored`.
- **Cost:** such a commit, and the others in its batch, wait for one poll of the controller, and at most 1 s. It needs cluster version 4.
- **Rejected:** the leader's cached copy of the defaults, which is outdated just after a removal, and a grace period in the stored time, which only a short pause respects.
