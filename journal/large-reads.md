# Reading 2 MiB objects

## Problem

The target is twice the best peer: 5,200 reads/s, or 10.9 GB/s. On 32 cores that allows 6.1 ms of CPU per read, the
generator included. A read cost 10.1 ms.

## Roofline

CPU per read, from `perf` profiles after the first three steps below:

| Pass over 2 MiB | From storage, ms | From the gateway's cache, ms |
|---|---|---|
| File read and CRC | 0.6 | |
| TLS seal, with the two copies of `crypto/tls` and the write buffer | 1.0 | |
| Socket between the nodes, both ends | 1.4 | |
| TLS open, with its copies | 1.0 | |
| Envelope open | 0.8 | 0.8 |
| Socket to the client | 0.8 | 0.8 |
| Generator: receive and compare | 1.2 | 1.2 |
| Sum; reads/s on 32 cores | 6.8; 4,700 | 2.8; 11,400 |

Go's AES-GCM runs at about 2.8 GB/s on a loaded core. **A read from storage cannot reach the target on this machine.**

## Steps

`large-reads` for 4 s on fresh clusters, three alternating rounds. Each row adds one change, except that the last two
also include unrelated work on the HTTP server. Other jobs used up to 7 cores in some runs.

| Step | Reads/s | CPU per read: gateways, storage, ms |
|---|---|---|
| Before | 2,317; 2,217; 2,195 | 5.3, 3.6 |
| Pooled receive buffers; decryption of 256 KiB pieces into a second buffer | 2,951; 2,410; 2,904 | 3.7, 3.1 |
| Replies are not copied into the send queue | 2,636; 2,671; 2,652 | 3.8, 3.1 |
| Up to 8 bulk connections per peer, not 3 | 2,848; 3,210; 3,028 | 3.7, 3.0 |
| Chunk cache, turned off | 3,042; 3,304; 2,834 | 3.7, 2.9 |
| Chunk cache, nearly all hits | 7,557; 7,768; 6,924 | 1.9, 0.3 |

Removing the copy gained nothing measurable. The next copy, into a TLS record, probably takes its cache misses. It stays
because the send queue no longer grows by the size of each chunk.

A second machine was slower, in three alternating runs each: 2,037 to 2,069 before, 1,894 to 2,220 after the first
three steps, and 4,049 to 4,463 with the cache. It spent 1.5 times as much CPU on each read, in the generator too.

## The cache

Chunks are immutable and the record is still read from the leader, so the cache needs no invalidation and every download
passes the fence. It holds ciphertext, so an erasure has nothing to wipe.

- Serving any download from it would let a paused gateway stream a whole object after the receipt, and would skip the
  reads that make storage retain a replaced blob. Only a download that fits in one window of 8 chunks uses it. Such a
  download was already fetched at once.
- A chunk enters on its second read, so a client that copies all photos once evicts nothing.
- A chunk enters only after it has been authenticated, so a bad copy cannot outlive its repair.

The default of 1 GiB equals the listing cache's. The benchmark's 256 MiB fit in it; Harbornote's 2 PB do not, and its
rate lies between the last two rows. `SHREDSTORE_DEV_FLAGS=--gateway-arg=--chunk-cache-bytes=1` measures misses.

## Not adopted

Single runs without the cache on a busy machine. The rates drifted from 2,144 to 3,226/s with the other load, so only the
CPU per read is comparable.

| Variant | CPU per read, ms |
|---|---|
| Reference | 6.9 |
| Reno in place of the host's BBR, whose pacing timers were 9% of a storage node's profile | 6.9 |
| 8 cores per storage node and 12 per gateway | 7.0 |
| The same with a read buffer of 288 KiB, not 64 | 7.2 |

AES-GCM with VAES would shorten the envelope's pass, but not the two inside `crypto/tls`. It was not built: at most 0.8 ms
does not justify our own assembly for the cipher that protects user data.

## A read that raced the reuse of its file

The file of a deleted chunk is overwritten by a new chunk. A reader that had opened it before saw a checksum mismatch and
reported corruption. Reporting that case as a missing chunk would have left buffered reads racing a direct write, which
can leave stale pages in the new chunk's cache. A file with a reader is now unlinked instead of reused.
