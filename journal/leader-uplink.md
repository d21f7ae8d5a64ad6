# Epochs and lookups on the key leader's uplink

## Problem

With 600 storage nodes, 40 million users and 3,600 erasures/s, the key leader sent about 33 MB/s of epochs and 14 MB/s of
replies through one FIFO queue of 45 to 65 MB/s. Whenever the capacity fell below that demand, write p99 rose from 53 ms to
between 100 and 150 ms, and receipts took 3 to 12 s. The cause was inferred from packet rates.

## Reproduction

`experiments/keylookups/limited-uplink.sh` runs a real cluster in a network namespace, and passes what the leader sends through an
HTB class with one FIFO queue. It has 500,000 users, 4,000 lookups/s in an open loop, 3,600 erasures/s for 12 s, and BBR.
The kernel has no `netem`, so there is no path delay. The machine's load average was 14 to 68.
**Neither change has run with 40 million users.**

At 22 MB/s, three interleaved runs each:

| | Before | Compressed receipts | **Compressed and paced** |
|---|---|---|---|
| Capacity as a share of the demand | 72% | 91% | 76% |
| Lookup p99 from 2 s into the wave, ms | 307; 243; 213 | 128; 131; 127 | 31; 35; 42 |
| Lookup p50 in that time, ms | 66; 63; 65 | 62; 61; 62 | 10; 10; 10 |
| Lookup p99 in the 4 s around the wave's start, ms | 122; 112; 124 | 103; 114; 128 | 99; 66; 66 |
| Uplink bytes per erasure | 8,444; 8,431; 8,465 | 6,687; 6,682; 6,681 | 8,056; 8,118; 7,832 |
| Use of the link | 100% | 100% | 92 to 94% |
| Erasures/s, calculated from those two rows | 2,600 | 3,290 | 2,560 |
| Receipt p99, s | 10.7; 11.0; 10.6 | 6.5; 7.1; 7.2 | 6.4; 5.5; 7.1 |

Single runs with enough capacity, compressed without and with pacing:

| Link | Lookup p99, ms | Receipt p99, s |
|---|---|---|
| 28 MB/s | 108 and 42 | 1.6 and 1.5 |
| 36 MB/s | 73 and 45 | 1.1 and 1.2 |

So saturation is not necessary: the epochs of 100 ms leave as one burst, and lookups wait behind it.

## Compressed receipts

The receipts of a reply repeat their checkpoint, signer chain and most proof hashes. S2, which Pebble already links, saves
1,760 bytes per receipt in replies of up to 256. It needs no second receipt format, and clients get the same bytes. A reply with a
single receipt gains little. The uncompressed call remains for gateways that are not yet upgraded.

## Pacing

The signal is the first reply to each renewal of the leader lease, every 50 ms while lookups arrive. A slow follower does not
affect it, and without lookups nothing is paced. Three consecutive round trips above twice the recent minimum plus 10 ms lower the
removal rate by 10%. It grows again by 20% per second, and fourfold per second after a second without delay. The minimum
covers about 5 s, so a path that becomes longer slows removals for at most that time, to no less than 1,000/s.

**The price is a fifth of the removal rate on a saturated link.** Epochs of 64 removals share fewer ancestors and repeat the root
shares, which costs 20% more bytes here. With at least 128 per epoch that was 7% and lookup p99 was 35 ms, but each epoch then
looked like congestion: the link was 75% used and receipt p99 was 9.3 s (one run). A link much slower than 20 MB/s should
likewise be underused with 64.

Without a link limit, at 105,000 writes/s and 6,667 erasures/s for 10 s, alternated three times:

| | Not paced | Paced |
|---|---|---|
| Epochs | 277; 279; 283 | 273; 279; 280 |
| Receipt p99, s | 1.0; 0.9; 1.0 | 1.9; 0.9; 1.0 |
| Write p99, ms | 34; 34; 101 | 10,027; 37; 70 |

The first paced run overloaded the machine, at a load average of 68. Its epoch count shows that the pacer did not shrink epochs even then.

## Not built

- **Accumulating a second of requests.** The guess that a backlog shares more ancestors was wrong. An epoch must remove the oldest
  requests, and sorts only those, so a backlog changes nothing. One epoch of 3,600 would save about 20% (calculated), but is a burst of
  8 MB for each follower. Splitting a backlog by subject range would change the rule that replicas apply.
- **Pacing bytes in the transport.** It would keep large epochs and so recover the 20%, but Raft heartbeats and snapshots need a way past it.

In three paced runs the slowest lookup took 220 to 245 ms. The cause was not found.
