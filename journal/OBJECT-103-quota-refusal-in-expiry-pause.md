# OBJECT-103: a quota refused a write that fit, just after another refusal

- **Found by** an independent tester of clients. A user with 20,000 objects had a write refused. A version then became due, and the next write got 403 although the usage was 0.
- **Cause:** [OBJECT-73](OBJECT-73-quota-refuses-writes-that-fit.md) paces the passes that expire a refused user's due versions. During the pause, the refusal stood unchecked.
- **Fix:** a 403 needs a pass that began after the partition's refusal. A user may postpone 20 s of pauses. Beyond that, a write waits up to 2 s for the next pass and shares it, or gets 503 `SlowDown`.
- **Wrong guess:** without that credit, the tester's second write got 503, because the first pass had built the listing and so earned a long pause.
- **The same mistake,** found by an independent tester of the fix: the refusal also stood if the pass failed, as while the storage nodes paused. That is a 503 now, unless a record is damaged.
- **A regression of the fix,** found by the same tester: a batch that only reads or deletes got that 503 too, although it needs no room. It now gives up its stored response, as after a 403 (`TestQuotaRefusesNoDeletingBatchWhilePassesPause`).
- **Tests:** `TestRefusedWritesSharePacedExpiryPasses` and `TestFailedExpiryPassConfirmsNoRefusal` in internal/gateway/userdata.
- **Cost:** a full user with lifecycle rules who keeps writing gets refusals up to 2 s later, or 503 between the 403s if a pass takes over about 100 ms.
