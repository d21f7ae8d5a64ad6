# The cost of a gateway's layers

## Problem

The app workload needs about 100 µs of CPU per request in all. A gateway spent 42 µs below `Handler.ServeRequest`, and a minimal prototype
about 10. A gateway's garbage collection marked for 50 to 100 ms.

## Method

The machine is a shared 32-core Xeon, on which a load that misses the caches takes 135 to 245 ns. Its speed drifts by a fifth within a minute, so
alternating runs could not resolve a gain of 5%. The figures come from **one cluster whose two gateways run different builds**, under the same
load at the same moment, on 16 cores. Shares are from `perf`, in µs per request, averaged over all requests.
Both builds had a goroutine for each connection.

| Run | Old gateway | New gateway |
|---|---|---|
| 7 s at 60,000 requests/s, with `perf`: CPU; below `ServeRequest` | 94.6; 42.5 | 90.6; 38.3 |
| 33 s at 65,000 requests/s with 100,000 users: CPU | 85.5 | 76.7 |
| The same: marking of each of the last five collections, ms | 102, 81, 49, 76, 71 | 39, 51, 41, 46, 34 |
| The same: stack per goroutine, KiB | 26 | 16 |
| 23 s of the same load, with the two builds exchanged: CPU | 98.1 | 89.8 |
| The same: marking of each of the last four collections under load, ms | 100, 87, 95, 60 | 80, 46, 49, 64 |

Each is a single run, and the last two missed the limit of 50 ms. Of what a collection still marks, 35 MB are stacks. The layers are still more than three times as expensive as the prototype's. Their profile is flat: apart from hashes, ciphers,
copies and clock readings, no function takes more than 0.4 µs.

## What gained

| Change | Its own gain |
|---|---|
| **No request needs more than 16 KiB of stack.** `secret.Do` zeroes the whole unused stack after each HMAC, twice per request. One listing doubled a connection's stack to 32 KiB, and each of its later requests then cleared 20 KiB of cold memory twice. | `memclr` from 2.6 to 1.2 µs |
| Functions fill in the caller's `Record`. It has about 600 bytes, and each result by value made three copies, so the frames of a GET added up to over 14 KiB. | A GET from 10.2 to 8.6 µs, including its part of the row above |
| SigV4 parses its timestamp without a layout, and sorts headers only if there are more than 24. | From 5.6 to 4.7 µs |
| A listing is encoded straight from the index, without two arrays of entries, and with constant markup. | From 7.5 to 6.2 µs |
| An idle listing index of up to 256 entries is packed into its arena, and the cache links its slots by number. That leaves one object to mark in place of seven. | A collection with 32,768 cached users from 61 to 2.9 ms of CPU (`BenchmarkCollectFullCache`) |
| The interval between collections follows their CPU time, not the number of goroutines, which says nothing once connections have none. | None here: both builds reached the bound on the headroom |

## Other interfaces

`BenchmarkOperationCost`, one run on busy cores, with 32 clients of the Go SDK. CPU of gateways + storage nodes, in µs:

| Operation | 1 KiB | 48 KiB | 100 KiB | 2 MiB |
|---|---|---|---|---|
| PUT | 115 + 165 | 390 + 650 | 1,020 + 1,350 | 14,600 + 9,200 |
| PUT with `If-Match` | 153 + 230 | 540 + 880 | 990 + 1,320 | 14,200 + 9,200 |
| Versioned PUT | 178 + 323 | 665 + 1,260 | 930 + 1,480 | 13,800 + 9,500 |
| Copy | 172 + 227 | 480 + 715 | 1,050 + 1,480 | 12,500 + 9,300 |
| Multipart upload of one part (three requests) | 930 + 1,705 | 1,305 + 2,000 | 1,650 + 2,390 | 14,300 + 10,600 |
| GET | 93 + 80 | 195 + 275 | 330 + 380 | 3,700 + 3,900 |
| Presigned GET | 97 + 62 | 205 + 170 | 290 + 310 | 3,900 + 3,000 |

A versioned PUT of an inline object costs nearly twice a plain one, because it [writes its predecessor again](object-records.md). Storage could move that record, as a
restore does. That changes the log's commands, and was not built.

The load generator hid three other costs, because it signs each body's hash with one key. `BenchmarkSmallRequest`, with the median of five alternating runs on busy cores:

| Request | Allocations before; after | µs before; after, with both sockets |
|---|---|---|
| GET with 20,000 temporary credentials in turn | 68 (5.6 KB); 20 (0.9 KB) | 36; 28 |
| PUT with a checksum trailer, as the AWS SDKs send it over HTTPS | 17 (5.3 KB); 10 (0.5 KB) | 36; 26 |
| Presigned GET | 11; 5 | Within the noise |

So many sessions miss the cache of signing keys. Each miss built five `crypto/hmac` states and a `sync.Pool`; an HMAC on the stack needs neither.
A cache of parsed tokens was rejected, because it would keep users' prefixes in memory after their erasure.

## What gained nothing, and wrong guesses

- **Huge pages.** In a microbenchmark they made a first access 4.5 times cheaper, and a load within 512 MiB 135 instead of 245 ns. With `MADV_HUGEPAGE` on the first 2 GiB of
  every node's heap, gateways took 111.5 instead of 114.3 µs and storage nodes 93.2 instead of 87.5, in one pair of runs.
- **No allocation at all** is out of reach with the standard library. Each record has its own key, and `aes.NewCipher` and `cipher.NewGCM` allocate 1.3 KB for it.
  The other allocations of a note are together about 200 bytes.
- The first guess was per-user state and shared counters. The key cache took 1.4 µs, and metrics and traces 1.1.
- The HMACs could run on a small, hot stack of their own. That would save about 1 µs, but a pool of such coroutines cannot be shared between the bubbles of `testing/synctest`.
