# Bounding the backlog of erasures

**Problem.** Requests were accepted faster than epochs removed keys. At [1.15 million pending](large-run.md), polls for
receipts took the leader's CPU, leadership changed 30 times and writes failed.

## What to limit

| Option | Outcome |
|---|---|
| Erasures without a receipt | Rejected on paper: a partition without a majority, a dead gateway or an hourly TPM round would stop all requests. |
| A fixed rate | Rejected on paper: the capacity depends on the user count, the network and the load. |
| Erasures that await their epoch, at most 65,536 | Chosen. It needs only the key majority to drain, as acceptance itself does. |

A request that does not fit waits on the leader for 5 s. An immediate refusal looked cheaper, but the Go client tries every gateway
before it backs off: a million erasures in batches of 20 would have sent 32 gateways about a million requests/s (calculated). For
the same reason a client has at most 64 erasure requests in flight. Waiters are not served in order, so a single erasure passes a
purge's batch of 10,000. Its receipt still waits for the accepted backlog.

In one run on a busy machine, `erase --file --wait` of 200,000 users took 23 s beside 40,000 writes/s and a pause of the leader. No
write failed, and the receipts of a concurrent wave took up to 7.7 s.

## Fences

During a storage outage every unfenced erasure stayed in the leader's memory. Each partition's queue is now bounded, and the rest is
read from disk once the queue drains. Rewinding the tracker's own cursor for that was simpler, but would have delayed other partitions
by 12 s for every 2 million erasures (calculated). A third cursor finds the overdue ones, which P4 needs even if they were never queued.

## Receipts

The end of a round wakes every waiting call at once, so receipts are now built on at most a quarter of the cores. Polls for states had
built receipts too, which the gateway dropped, and a batch with one pending user fetched all its other receipts again every 10 s. These
three changes were not timed separately.

## Starvation of a large batch

Admitting whatever fitted under the limit was a mistake. Batches of 1,000 refilled each gap before it grew to 10,000, so the large batch
never fitted, and they kept the backlog at its limit, so the receipt of a single erasure waited for 65,536 removals: 26 s.

Requests are now admitted in order, and whatever their size, once fewer than 4,096 erasures await their epoch. A single erasure still
passes them, and waits for at most about 14,000 removals. Only 1,024 may pass each waiting request, or they would starve it in turn.
