# Rounds that follow the load and the destination

## Problem

At 50,000 requests/s on 16 cores, the default shape spent 68 µs of each request in storage nodes, against 25 at saturation. The difference is work for each
packet, sync and wake-up: the rule of [many-nodes.md](many-nodes.md) gave rounds of about 1 ms at that rate, reads and writes were answered in separate packets, and
each batch in a gateway had a goroutine, a context and two timers.

## Design

- A gateway sends all batches of a tick from one goroutine, and that goroutine writes each socket once, without blocking. The connection's reader finishes a batch.
  Only a batch that fails or meets a new term gets a goroutine and a context.
- `transport.FlushGroup` replaces the endpoint-wide hold and its timer. It serves the gateway's requests, Raft's messages and the replies.
- In long rounds, a storage node answers each gateway once, and announces its interval in a header field that 0.5.0 ignores. No format changed.
- A node chooses long rounds by trial, because no rate tells independent clients from clients that wait for each reply.

## Method

The app workload with 20,000 users and the half-scale wave, on 16 EPYC cores, in a network namespace of its own. Runs lasted 3 s after 2 s of warm-up, and so include one or two trials.
CPU time is from `schedstat`, and segments between nodes are from `ss`. **The clusters were on tmpfs**, because other work stalled the disk for seconds; only the last table was on the disk.
Nothing ran on 32 cores or on several machines.

## Results

Three alternating runs of c7fb58f9 and a0e200b8. Values are for one request.

| Gateways, storage nodes, requests/s | Build | Gateway, µs | Storage, µs | Segments | Write p50, ms | Write p99, ms |
|---|---|---|---|---|---|---|
| 2, 3, 50,000 | Before | 106, 108, 110 | 67, 69, 70 | 1.30, 1.46, 1.53 | 3.0–3.4 | 8–9 |
| | After | 94, 92, 92 | 39, 39, 35 | 0.34, 0.34, 0.20 | 9.7–10.0 | 16–17 |
| 8, 9, 30,000 | Before | 171, 164, 167 | 127, 120, 123 | 2.75, 2.84, 2.77 | 5.2–5.3 | 11–12 |
| | After | 151, 148, 150 | 85, 91, 84 | 1.48, 1.71, 1.49 | 10.6–13.2 | 20–21 |

One run of the last row that lasted 8 s after 8 s of warm-up had fewer trials, and 1.38 segments. So the packets of many nodes only just halve.

| Closed loop, 2,048 in flight | Thousands of requests/s |
|---|---|
| 2 gateways, 3 storage nodes | 109, 113, 112 |
| 4 and 6, before | 96, 102, 102 |
| 4 and 6, after | 96, 105, 107 |
| 4 and 6, after, with 3 cores for each gateway instead of 2 | 101, 110, 115 |

`dev` now rounds a gateway's share up. 4 and 6 on 16 cores stand for 8 and 9 on 32, and are 8% behind to 3% ahead of the default shape. **8 and 9 on 16 cores stay 22% behind**
(one run each, on the disk: 80,000 and 103,000). The profiles of those runs put 15 µs of the difference in gateways and 12 in storage: in part smaller packets, and in part listings, for which every gateway fills its own cache.
Other shares of the default shape, one run each: 4, 2 and 2 cores for each gateway, storage node and key node gave 114,000; the present 5, 2 and 4 gave 114,000; and 6, 3 and 4 gave 108,000.

A saturated cluster gains little, because it batches by itself. A single client's median write was 0.66 and 0.81 ms before, and 0.73 and 0.79 ms after.

## What each part gives

Single runs on the disk, with the length of rounds forced.

| Load | Variant | Requests/s | Gateway, µs | Storage, µs |
|---|---|---|---|---|
| Open loop | Before | 50,000 | 100 | 68 |
| | The new sender and flush groups, with short rounds | 50,000 | 93 | 66 |
| | The same with rounds of 4 ms and deferred replies | 50,000 | 88 | 36 |
| 256 in flight | Before | 62,000 | 82 | 51 |
| | Rounds of 4 ms and deferred replies | **26,000** | 97 | 55 |

The last row is why a threshold on the rate or on the pending requests was rejected: both loads have about the same rate and count. With trials, 256 in flight gave 64,000 requests/s against 65,000 before
in one run of 10 s on tmpfs. In two runs of 3 s on the disk, while trials were still frequent, they gave 54,000 and 49,000 against 61,000 and 60,000.

## Wrong guesses, and what was not built

- The first plan expected most from removing goroutines, timers and hand-offs. They were worth about 7 µs in gateways and 2 in storage. The number of rounds, packets and syncs was worth 35.
- Limiting a round to one worker was not built: at the target rate one partition's batch takes longer to apply than a thread takes to wake.
- Received frames are not pooled. Their entries stay referenced by Raft's log cache and by pending messages, and allocating them was 2.4% of a storage node's profile.
- Aligning the ticks of gateways and rounds by the clock would save about half an interval, but a late timer would then cost a whole one. It was not built.
- A trial cannot see a slowdown of under 8%, so a few waiting clients among many independent ones get long rounds.

## Reads in dense rounds

At 41,700 writes/s the median read rose from 5 ms in 0.5.0 to 10. With a round of 3.75 ms, it waited four times for half a round: at the gateway, for the leader's round, for the follower's round, which
carried the confirmation, and for the leader's next packet of replies. The last two waits save packets only where packets are small, and each gateway's packet there holds about 50 requests.

So from 16 requests in a packet, a read runs when it arrives, followers answer at once, and the leader sends the confirmed replies in a packet of their own. Sparser rounds, as on many machines, are unchanged.

No quiet machine was available. Instead, one cluster switched between two variants every 3 s for 60 s, on 16 cores of an overloaded Xeon and a loop device in memory. Each cell is the median, and then the minimum, of the seconds.

| Load | Variant | Median read, ms | Median write, ms | Storage; gateway, µs |
|---|---|---|---|---|
| 45,000 requests/s | Before | 14.1; 11.5 | 14.9; 12.3 | 44; 66 |
| | **Kept** | **9.7; 7.6** | 13.2; 10.9 | 46; 67 |
| The same, another run | Before | 13.5; 11.1 | 14.5; 12.1 | 46; 69 |
| | Reads still run with the round | 11.7; 9.1 | 14.7; 11.9 | 45; 69 |

The last variant gains half as much, probably because its reads end after the confirmation. Compared directly in two noisier runs, it took 2 and 5 µs less in storage nodes, and the median reads did not tell the two apart.
In two closed loops the kept variant had 3% less and 12% more throughput than before, which is noise. Two runs at 55,000 requests/s overloaded that machine with either variant.

Three alternating runs on 32 cores are no evidence, because their cores waited 308 to 1,178 s for the host in about 70 s. In those that held 41,700 writes/s, the median read was 20 ms before, and 10 and 12 ms after.

## Cost with many nodes

The app workload at half scale, on 16 EPYC cores and tmpfs, so without the cost of syncs. Each cell covers three runs of 3 s.

| Gateways, storage nodes | Requests/s | Storage CPU per request, µs | TCP segments between nodes per request | Median write, ms |
|---|---|---|---|---|
| 2, 3 | 50,000 | 35–39 | 0.2–0.3 | 10 |
| 2, 3, with 2,048 requests in flight | 109,000–113,000 | 23–25 | 0.13 | 17–18 |
| 4, 6, with 2,048 requests in flight | 101,000–115,000 | 25–29 | 0.2 | 17–19 |

This command measures a shape on a disk:

```sh
SHREDSTORE_DEV_FLAGS="--gateways 8 --storage-nodes 9 --partitions 9" \
  scripts/measure-request-cost.sh --workload app --users 100000 --duration 10s --rate 50000   # or --concurrency 2048
```
