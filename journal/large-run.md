# An erasure wave at 40 million users

**Problem.** Erase 2 million of 40 million users in 10 minutes, beside 200,000 writes/s on 600 storage nodes. The
setup is that of [scale.md](../docs/scale.md). The target was missed.

| Run | Erasures/s | Receipts/s | Outcome |
|---|---|---|---|
| 1 | 3,600 | 2,400, falling below 500 | Stopped with 1.15 million pending. The key group passed term 30, and its leader reached 8.3 GiB. |
| 2 | 2,200 | 1,300, falling to about 800 | 105,000 writes/s on average; 42 million writes failed. No wrong answer, but 468,830 of 1,012,000 receipts were missing two minutes after the load. |
| 3 | 1,500 | 1,500 | All checks passed, and only the kill changed the leader. |

## A backlog made itself worse

In run 1, half of the leader's CPU read tombstones from Pebble.

- **Lookups, 17%.** A filter of 65,536 counters said whether a user might await removal. With 200,000 pending it
  matched nearly everyone. It is now an exact set.
- **Waits for receipts, 30%.** I blamed the wake-up of 7,700 waiters at each round, and skipped that read. That guess
  was wrong: in run 2 the share was still 30%, and the backlog drained at 1,000/s even after the writes had ended. Once
  the generators exited, it drained at 3,800/s. Each wait was an RPC of at most 2 s that then read the tombstone of every
  user in its batch, so 500,000 pending erasures asked for 250,000 reads/s. The set now answers those polls, and an RPC
  waits 10 s.

Run 3 had both fixes but a backlog of only about 10 s, so it does not show that they suffice. Nothing yet slows
the acceptance of requests, or keeps followers from deposing a leader that is merely busy. In run 2, `status` also once
reported 5,214 unavailable partitions for 5 s, which was not investigated.

My first suspect was the fences, since 12,000 partitions leave nothing to batch. The receipt count equalled the epoch
count times the batch size of 638, which ruled them out.

## What limits removals

Epochs are serial. In 30 stack samples of an otherwise idle leader, an epoch of 195 ms spent about 23% on building,
33% on replication, 33% on applying and 10% waiting, on 1.8 of 8 cores. A full batch no longer waits 15 ms; the rate was
3,300/s before and 3,800/s afterwards, on different leaders.

Under load, the leader's round trips grow to 30 ms and an epoch takes 250 to 500 ms. Each lookup's ReadIndex
shares a connection with the 4 MiB entries and waits for them to apply, which is the likely reason that write p99 rises from 183 to
about 500 ms once batches are full. Larger epochs would lengthen that wait, and were not tried. Also untried:

- Smaller leaves. A removal logs about 5.7 KB, of which 3.5 KB rewrap the leaf's other users. Fan-out 4 and depth 11
  would log about 2.6 KB (calculated).
- Building the next epoch while the last one replicates.
- Sending the key group's heartbeats on the control lane.

## Unexplained in run 3

Three seconds after the failover, 28,252 writes got a quick 503 within two seconds. Three writes failed later with
a closed connection.

## Setup time

`bench` found the live users by creating them again, at under 100,000/s, which would have idled 900 cores for
seven minutes. `--skip-user-creation` avoids that.
