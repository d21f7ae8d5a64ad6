# An erasure wave at 40 million users

**Problem.** Erase 2 million of 40 million users in 10 minutes, beside 200,000 writes/s on 600 storage nodes. The
setup had 150 storage machines with four nodes each, 12,000 partitions and writes of 1 KiB. Runs 1 to 3 used version 0.1.0 and 32 gateways, and missed the target.

| Run | Erasures/s | Receipts/s | Outcome |
|---|---|---|---|
| 1 | 3,600 | 2,400, falling below 500 | Stopped with 1.15 million pending. The key group passed term 30, and its leader reached 8.3 GiB. |
| 2 | 2,200 | 1,300, falling to about 800 | 105,000 writes/s on average; 42 million writes failed. No wrong answer, but 468,830 of 1,012,000 receipts were missing two minutes after the load. |
| 3 | 1,500 | 1,500 | All checks passed, and only the kill changed the leader. Write p99 was 117 ms before the wave, 183 ms in it and about 500 ms after the failover. |
| 4 | 3,600 | 3,600 | Complete; see [the last section](#run-4). |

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

## Run 4

Between runs 3 and 4 came [cheaper, pipelined epochs](removal-cost.md), key lookups under a leader lease, a bound on the backlog,
[fewer messages per write](sparse-writes.md) and [slow nodes giving up leadership](slow-nodes.md). The 503s of run 3 match the
[gateway's limiter](admission-control.md), which refused requests after any queue that lasted 3 s. The changes were not timed one by one at this size.

A rehearsal on 30 storage machines with 60 partitions showed no cost of the wave at all: a p99 of 66 ms before and during it. **I expected
the same on 600 nodes, and was wrong.** The p99 rose from 52 ms to 77 ms under the first leader, and to between 114 and 150 ms under the second.
With 12,000 partitions each fence is a message of its own, and the leader's tunnel was already near its limit.

| Second | TCP segments/s sent by the leader's machine, tunnel included | Write p99 | Receipt p99 |
|---|---|---|---|
| 200; 320; 550 | 92,564; 93,795; 92,503 | 114 to 150 ms | 6 to 12 s |
| 60 (first leader) | 108,186 | 77 ms | 4.4 s |
| 420 | 125,718 | 55 ms | 1.0 s |

The same plateau three times, with the leader's cores a fifth idle, pointed to the link and not to the CPU. The good minute began
seconds before the power cut; presumably another guest of that host paused. [leader-uplink.md](leader-uplink.md) has the reproduction and the fix.
I feared that its pacing would take a jittery network for a full one. On 30 machines with 40 million users it still carried 3,606 erasures/s.

The rehearsal also found that creating users fell from 140,000/s to between 5,000 and 20,000/s once tombstones existed, because each
creation searched Pebble for one. With a filter in memory, that read is skipped.

In the last run on 30 machines, two generators logged a connection that the gateway had closed. No measured write failed, so the request
was in the warm-up or was a check that is retried. The suspect is the gateway's idle timeout of 120 s, which was not confirmed.
