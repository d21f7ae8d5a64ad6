# Garbage collection under load

Other jobs shared the 32-core machine. All figures are single runs.

## Problem

`GOGC=400` had given 15 to 20% more writes, but it multiplies every heap, idle ones included. The first guess
was the collector's CPU time. It was wrong: that is 1 to 2% of a gateway. The cost is latency. At 96,000 writes/s a
storage node collected about three times a second, and stopping its threads took up to 14 ms, because some were
waiting for a core.

Removing the allocations is not possible. Of a gateway's 1.9 KB per write, 1.3 KB are the two key schedules that
`aes.NewCipher` and `cipher.NewGCM` allocate, and each record has its own key. Of a storage node's allocations, 69% are
received frames, which become Raft entries.

## A gateway's collection is a pause

`GODEBUG=gctrace=1` at 180,000 writes/s showed mark phases of 42 to 73 ms, during which the gateway allocated 1 or 2 MB in place
of 10. Assists were two thirds of the marking. A goroutine that allocates while the collector marks must scan at least
64 KiB, and a few thousand connections together owe the whole heap. So requests stop until marking ends, and each
second with a collection had a p99 near 55 ms against 30.

## Options

| Option | Result | Kept |
|---|---|---|
| A ballast or a fixed minimum heap | Rejected on paper: 1,000 idle nodes would each grow into it. | No |
| Headroom of 2 s of allocations, set after each collection | Storage nodes collect every 2 s, with 0.8 GB resident at 160,000 writes/s. An idle node keeps `GOGC=100` and has no timer. | Yes |
| The percentage recomputed only every 2 s | A bug. It had been computed for a 60 MB heap, the load's connections made that 280 MB, and the goal became 2.1 GB. A first access to memory cost 2 to 14 µs per 4 KiB on this virtual machine. | Fixed |
| 1 ms more for each goroutine, up to 10 s, 192 MiB per CPU and 2 GiB | A gateway at 85,000 writes/s collects every 6.5 s, not 2.2, with 1.3 GB resident, not 0.9. | Yes |
| `GODEBUG=gcshrinkstackoff=1` on one of two gateways | Its marking took 21 to 35 ms. The other's took 23 to 117 ms: an idle connection's stack shrinks to 8 KiB, and its next request doubles it again. | No: a program cannot set it for itself |
| 3 KiB of padding in each connection's first frame, so that a quarter of the stack stays in use | Marking takes 160 to 300 ms of CPU, against up to 990. | Yes |
| Huge pages for the heap (`MADV_COLLAPSE`), beside an unchanged node | Gateway 77.9 against 82.2 µs per write, and 59.4 against 62.6. Storage 1%. | No: it must find the heap in `/proc/self/maps`, and works against the scavenger |

With all kept changes, ten cores per gateway and a gradual warm-up, 170,000 writes/s for 40 s had a p99 of 36 ms,
and marking took 19 to 27 ms.

## A headroom of 8 GiB

At 125,000 requests/s of the app workload a gateway marked for 50 to 150 ms every 7 s. Commit 8ae9ef6 let a process with thousands of goroutines use a sixteenth of the
memory, so that it collected every 28 s. Each gateway then had over 8 GB resident. At 80,000 requests/s the write p99 was 21.5 ms with it and 17.5 without, in one run of
130 s each, so it was withdrawn. It was not compared at the higher rate, which the disk did not sustain.
