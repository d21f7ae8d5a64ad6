# Leads about the key service, erasure and credentials

Reviewers drew these from the code and the manual. "By reading" means that nothing was run.

## Fixed

| Lead | Outcome |
|---|---|
| One failed socket write leaves the TPM transport failing | Reproduced: [KEY-32](KEY-32-tpm-socket-write.md) |
| Frequent elections block receipts behind a dead gateway | It is [KEY-23](KEY-23-elections-restart-lease-wait.md) |
| `access-key create >/dev/full` exits with 0 | It is [STATUS-7](STATUS-7-failed-output.md) |
| A PUT that gets 200 with an error body counts as stored | It is [KEY-9](KEY-9-status-200-with-error-body.md) |
| `TestCreationRacingErasureIsErasedOrRefused` fails under load | Reproduced as a timeout: 131 of its 300 sequential erasures, each waiting for the archive, took the 120 s of the test. It now runs 20 races at a time, with the same checks. The output of the first failure was not available. |

## Not fixed

| Lead | Finding, by reading |
|---|---|
| A scheduled unknown ID can be created just after the cluster version rose | Not reproduced. The key service copies the controller's version every 100 ms, and until then applies the rule of 0.3.0, which allows that creation. `Apply` decides it, and the scheduled erasure stays. |
| Cancelling a wrong file also cancels the same key's rightful requests | A key has one request for each user, and a cancellation names only the key and the user. Telling two apart needs requests with names, which is a new format and API. The manual says to repeat the rightful request. |
| A recovery gives a repeated erasure request a new time | Since [KEY-6](KEY-6-unarchived-erasure.md) an acknowledged request is in the archive with its time. Only one that got 503 is found by its fence and dated again. |
| A gateway with a stopped clock, and a receipt without its fence | It needs a frozen `CLOCK_BOOTTIME` on a gateway that is cut off from the key service, and a partition that is down for 12 hours. Such a gateway cannot know that time has passed. Waiting for it, or for the fence, would let one dead node block receipts for good. |
| Plaintext and round keys in a gateway's memory after a receipt | The copies are in registers that the Go runtime saved, and in send buffers of `crypto/tls`. [Plaintext wiping](plaintext-wiping.md) has the failed attempts. No new one was made. |
| `authority rotate` locks out nobody who has read a key leader's memory | That reader has the current authority key, and nodes accept any successor that it signs, so random keys for later generations would not help. It needs a second root of trust on every node. |
| A cluster can rotate only 127 times | Each handshake carries the chain from generation 0, so that old tokens stay valid. The 128th rotation is refused, and changes nothing. A shorter chain needs another handshake. |
| TPM indexes have no password | A node restarts unattended and must recover after the loss of every disk, so a password has no place to be stored. The device file's permissions are the guard. |
