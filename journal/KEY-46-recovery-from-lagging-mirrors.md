# KEY-46 (K10): a recovery from lagging mirrors ran a cancelled erasure

**Found by** an independent tester of copies and rollbacks.

**Symptom.** A sign-up and a cancellation were acknowledged while two mirrors were stopped. A recovery from those two succeeded without a warning, and lacked both.

**Cause.** Nothing outside the repository recorded that the mirrors had been passed over.

**Fix.** Before the first such change is acknowledged, the state starts a generation that permits the lag (`LagGeneration`, cluster version 6), the repository stores it, and a majority of the seal stores records it. `recover` refuses a copy from before that generation, and mirrors alone while the permission lasts. It ends once two mirrors have caught up. `--storage-lost` accepts the loss.

**Test.** `TestRecoveryFromLaggingMirrorsIsRefused` and `TestFlappingMirrorsCostFewWritesOfTheSealStores`. The setup of the two tests of a late mirror now copies the repository after the first lag, because `recover` refuses the earlier copy. Their assertions are unchanged.

**Cost.** One commit and one write of each seal store when the mirrors begin to lag; the change gets 503 if a majority cannot be written. To spare TPMs, a second lag within an hour keeps the permission for an hour, unless the leader sees the repository fail. A recovery from the mirrors alone then needs `--storage-lost`, although they may be current.

**Failed attempt.** A flag in place of the generation made each later generation, such as that of a mirror's new address, write the seal stores again: 8 writes in the test, instead of 2.

A tester of the fix found three more cases, all also in release 0.6.0:

- **A sign-up that waited through a short fault of the repository skipped the mark.** Both paths of `waitUntilStored` now end in it. Test: `TestCreationThatAReturningRepositoryStoresMarksTheLag`.
- **Two replaced mirrors passed for the current ones.** Dropping a mirror now starts such a generation too. Test: `TestRecoveryFromReplacedMirrorsIsRefused`. `TestOutdatedCopyIsFoundInMirrorsThatItDoesNotName` runs unchanged at cluster version 5. At version 6 it copies the repository during a lag, since `recover` refuses an earlier copy.
- **Mirrors that the state records as lagging verified a rolled-back state.** They no longer do. Test: `TestLaggingMirrorsVerifyNoHistory`. Until a verification, known users are still served, with credentials that may then be outdated; refusing them would turn an overload of the mirrors into a full outage.

The same tester showed the price of the last fix: a power cut that stopped two mirrors one sign-up before the key nodes, followed by a start without the repository, refused sign-ups although the third mirror was current. Agreement of all three was no proof, since all might have lagged. Now a change that two mirrors lack waits up to 0.5 s for the third, and one that no mirror has needs a second mark (`MayAllLag`). Without that mark, all three mirrors verify the state. Test: `TestAllMirrorsVerifyAHistoryWhileOneOfThemHasEachChange`. If all three were down for an acknowledged change, only the repository can verify the state, or an operator confirm it.
