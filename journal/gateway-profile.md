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
