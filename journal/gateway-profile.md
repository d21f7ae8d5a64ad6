# Where a gateway's CPU and memory go

All figures are from a 32-core machine that other jobs were also loading, so the shares are more reliable than the rates.

## 1 KiB PutObject

| Part | Share of gateway CPU |
|---|---|
| System calls, mostly socket writes | 25 to 27% |
| Scheduler | 13% |
| SigV4 and payload hashes | 12% |
| Object ID, record key and encryption | 7 to 9% |
| Storage client | 5 to 7% |
| Key cache and lease checks | 3 to 6% |

Closed loop, 1,024 connections, 20,000 users, no wave, three alternating runs of 3 s, only the two gateways changed:

| Gateways | Writes/s | Gateway CPU per write |
|---|---|---|
| Runtime defaults | 88,000 to 110,000 | 93 to 95 µs |
| 128 MiB heap ballast | 104,000 to 114,000 | 88 to 91 µs |
| Ballast and `GOMAXPROCS=8` | 109,000 to 122,000 | 68 to 70 µs |

Both settings concern every role, so the gateway package applies neither.

Reading `CLOCK_BOOTTIME` is a system call, made twice per request. `RawSyscall` gained nothing over `unix.ClockGettime` (313 to 349 ns against 293 to 382 ns) and was dropped.

## Large objects

A 2 MiB read spends 29 to 32% of gateway CPU in AES-GCM, for TLS and the envelope together, and 25% in system calls. A write spends 26% in MD5.

Bodies were first read in 64 KiB segments, straight into their positions between the tags. The S3 layer overlaps MD5 with the network only for larger reads, so whole chunks are read now and each segment is moved once. This was not timed separately.

One 3 GiB upload at 217 MB/s peaked at 238 MiB above idle, although the gateway's own window is 8 MiB. The rest was not profiled; the copies queued for a lagging replica are the likely cause.

## Mixed traffic

A request of the app workload costs a gateway about 90 µs, against about 20 with one connection and warm caches. No function has over 3.3% of the profile.

| Part | Share |
|---|---|
| System calls, of which sending is two thirds | 24% |
| Keys and ciphers | 13% |
| Listings, which are 5% of the requests | 8% |
| Scheduler; allocation; authentication | 4% each |

Much of the rest is first accesses to a connection's stack and state, since each request resumes twice on another core. The guess was that overlapping those cache misses would
save a tenth. It was wrong. Each row compares the two gateways of one run at 125,000 requests/s, on an otherwise idle machine.

| Change | With, µs per request | Without | Kept |
|---|---|---|---|
| `PREFETCHW` of the stack, the session and the pooled request state after each wait | 88.2; 94.6 | 86.7; 93.8 | No |
| `MADV_COLLAPSE` on the heap after each collection | 94.7; 96.2; 89.4 | 98.5; 98.6; 92.0 | No: it saves 3%, and makes memory resident that the runtime counts as released |

Both are in `experiments/prefetch`, as a patch for 5966954. Shares of 8, 6 and 2 cores for gateways, storage nodes and key nodes, in place of 10, 4 and 8, gave 90 µs
against 95 and the same p99 in one run. They were not kept, because purges need the key leader's cores.

Reusing the entries of listing pages cut allocation from 6.2 to 5.1 KB per request, side by side on a busy machine, and left the CPU time unchanged (92.5 against 92.3 µs).
Of the remaining garbage, 45% is the two key schedules of each record's cipher, which the standard library cannot reuse, and 27% is replies from storage.
