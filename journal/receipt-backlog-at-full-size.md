# A backlog of receipts outlasted its cause

Found by the lead in the [run at full size](full-size-0.7.0.md). Receipts waited 4 minutes for a full key archive, during a wave of 3,600 erasures/s.
For minutes after the archive was back, the cluster accepted only 900 erasures/s, and the generators spent all their CPU on retries.

## Causes and fixes

| Cause | Fix | Test |
|---|---|---|
| The Go client tried every endpoint between two delays. With 48 gateways, one refused call sent 288 requests in its first second. | It backs off after each `SlowDown`, and after every third other 503. | `TestRetryRateDoesNotGrowWithTheNumberOfEndpoints` |
| The generator had one call for each group of 8 users, without a limit. | At most 32 requests, 64 first polls and 4 repeated polls, which grow with the backlog. A wave with a batch size keeps its requests. | `TestReceiptBacklogAddsNoPolls` |
| 29,289 calls queued for the key leader's two slots that build receipts. A successful call took 25 s, which is also its timeout. | The queue holds 8,192 receipts a slot, for 2 s at most. The excess gets `SlowDown` before any read. A reply without receipts needs no slot. | `TestReceiptOverloadIsRefusedAndEndsWithItsCause` |
| After each seal round, even calls for old receipts waited for the archive (2,267 in the profile). | Only a call with a receipt of an unarchived round waits. | `TestEarlierReceiptDoesNotWaitForTheArchiveOfALaterRound` |
| A gateway fetched a long poll's receipts again every 10 s, and discarded them all if a later batch was refused. | It keeps them, and retries the refused batch. | `TestLongPollFetchesEachReceiptOnce` |

Each test fails without its fix.

The 900 erasures/s match the floor of `RemovalPacer`, 1,000 removals/s, which applies while the leader's round trips are delayed. The leader's machine was over 80% busy.
That link is an inference: the pacer's rate was not recorded. Requests then filled the 4,096 calls that may wait for admission.

## Scaled down

Three key nodes with `GOMAXPROCS=4`, so one slot. 3,000 callers fetch 256 receipts each in a loop for 40 s, with 48 endpoints that name one gateway. The runs alternated on a busy machine.

| | ca2231f3 | Fixed |
|---|---|---|
| First receipt after the callers have left, s | 9.4, 15.5, 15.8 | 0.72, 0.64, 0.77 |
| Receipts/s, mean of each run | 24,600, 17,400, 21,900 | 23,400, 15,100, 39,500 |
| `SlowDown`/s | 0 | 800 to 2,800 |

The receipt rates are noise. This shows the queue that outlasts its callers, but not the fall of the erasure rate, which was not reproduced.

## Costs and limits

- A failover past many gateways that all answer 503 now includes delays.
- The generator times a receipt when its poll returns. If another erasure of that poll is stuck, the time is up to 3 s too long. After the first poll it is up to 10 s too long, plus the wait for one of the four calls.
- The transport passes a call's timeout, but no cancellation. The leader may still build the receipts of a caller who left during the last poll of 10 s.
- A waiting poll reads one tombstone for each seal round.
- A full admission queue of 4,096 calls also refuses a request for a single user.

**A regression.** An independent tester of the key service found that the new backoff let a call time out after three endpoints, although later ones were healthy: 13 of 32 commands failed beside six cut-off gateways.
A call now tries every endpoint once, without further delays after its timeout (`TestCallTriesEveryEndpointBeforeItTimesOut`).
