# A second look at the cost of a request

A request of the app workload takes 136 µs in a burst, and the target is 115. **The changes below save about 3% of a gateway's CPU, so the target is missed.**
[The first look](request-cost.md) had left no large item, and this one found none.

## Method

8 EPYC cores on tmpfs, shared with other jobs at load averages of 10 to 160. Two gateways of one cluster ran different builds, with `GOGC=400` and 150 notes for each user.
Equal builds differed by 2%, so a single change is judged by a benchmark's fastest run, or by the `perf` samples of its functions as a share of the older gateway's user time.

## Where the time goes

ca2231f3 with one gateway at 69,000 requests/s, without photos and with 100 erasures/s. One run, in µs for each request.

| Part | Gateway | Storage nodes | Generator |
|---|---|---|---|
| System calls | 15.6 | 8.3 | 12.7 |
| Hashes, checksums and ciphers, with their set-up | 5.8 | 2.8 | 2.3 |
| Listings, without sending | 5.2 | 1.2 | 0.8 |
| All | 45.6 | 25.8 | 22.3 |

The rows overlap a little. Key nodes took 9.6 µs. Apart from hashes, ciphers and copies, no function of the gateway takes 0.6 µs by itself.
With 114 partitions on 12 storage nodes, the gateway's profile was as flat.

**The bug fixes since 0.6.0** cost a gateway 1% in one run, which is within the noise. No function stood out.

**A short run includes the growth of the heap.** Moving it to huge pages took 1, 6 and 10 µs for each request in three runs, and page faults 0.2, 3 and 1.
Most of the 10 was the kernel zeroing new huge pages, probably ones that the host had yet to provide. This cost ends: at 7,000 requests/s a gateway had 106,000 page faults up to about its 25th second, and 12,000 in the next minute.

## What each change gains

| Change | Before | After |
|---|---|---|
| A note is sent from its decrypted record: share of `sendObject` | 2.0; 1.9; 2.1; 2.2% | 0.9; 1.1; 1.1; 1.1% |
| The heap profile samples every 4 MiB, in all roles: its share in a gateway | 0.7; 0.9; 0.8% | 0.2; 0.1; 0.2% |
| A request's state is prefetched during its read: share of parsing the head, the exchange's start and the prefetch | 3.6; 3.8% | 2.9; 2.9% |
| A page's entries are prefetched: `BenchmarkReadColdPage`, µs | 19.9; 19.2; 20.0 | 12.0; 11.9; 12.3 |
| `BenchmarkHasMarkup`, ns | 20; 25; 17 | 11; 7; 8 |
| `Decoder.Bytes` for mixed lengths, ns | 5.4; 5.4; 5.5 | 3.1; 3.1; 3.2 |

All but the second row together changed a gateway's CPU time by +0.4, −7.8, −3.5 and +0.6%, with the sides swapped after each run, and its allocated bytes by −8, −8, −9 and −5%.
The last three rows gain far less under load than in their benchmarks: together 0.2 to 1.1% of the user time.

## What gained nothing

| Attempt | Result |
|---|---|
| MD5 and SHA-256 of a body in alternating blocks, so that the CPU overlaps them | 2.9 against 3.4 µs in the first benchmark. Alternating in one process, the medians were 3.35 and 3.33. |
| Stored inner and outer states of the SigV4 key | 961 against 994, 750 against 770, and 806 against 1,017 ns. That is 30 ns in two of three runs, for a second HMAC implementation. |
| Prefetching the next 4 KiB of a batch on storage nodes | The checksum's samples fell from 84 to 52, but those of the whole apply only from 656 to 646. |

## What stands in the way

- **The kernel's TCP path** between client and gateway takes a quarter of the total.
- **Each record's cipher** takes 1.1 µs and 1.3 KB, a third of a gateway's allocations. Only a private AES-GCM could reuse that memory.
- **Replies to reads** are another quarter of the allocations. Records are decrypted in place in them, so with a pool one wrong release would show a user's note to another. That is not worth 0.3 µs.
- Bounded from the profile and not built, at 0.2 to 0.7 µs each: a table of its own for the key cache, counters for each loop, edge-triggered polling in the generator, and prefetching in the index's write buffer.
