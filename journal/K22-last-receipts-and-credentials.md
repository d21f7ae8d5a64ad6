# K22: a recovery changed the last receipts, and lost the last access keys and tokens

**Found by** the cluster simulation, which then avoided it.

**Symptom.** A receipt that was served in the last 0.5 s before the loss of the key nodes came back with other cosignatures.

**Cause.** Receipts and new credentials were served before the key archive had them.

**Fix.** They now wait for the repository and two mirrors, as long as those work. They do not fail without them: receipts must come within 24 hours, and an operator needs new tokens in an outage of the repository.

**Test.** `TestRecoveryKeepsTheLastReceiptAndAccessKey`.

**Cost.** One write of the archive before the first receipt of a round, and before each new credential; at most 5.5 s if the copies hang. It was not measured.

**What remains.** The exception still holds while the copies that a recovery reads were failing.

**Events** now wait in the same way, before they are listed and before a gateway acknowledges their request (`TestRecoveryKeepsTheLastAcknowledgedOrListedEvent`). That costs one write of the archive for each page and each administrative change.
