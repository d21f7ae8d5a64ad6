# Rotation per erasure or in batches, and the fan-out

## Method

`experiments/rotation` runs one leader's whole epoch in a closed loop: five root shares, the rotation and its
check, a log write with fsync, the apply check and the commit to Pebble. It has no replication. A batch of 1
is rotation per erasure.

```sh
GOEXPERIMENT=runtimesecret GOMAXPROCS=8 GOGC=400 go -C experiments run ./rotation -dir DIR \
  -users 620000 -duration 1s -fanout-bits 4 -depth 5 -density-bits 6
```

Each run creates 620,000 users and packs them into part of the tree, so that leaves and lower nodes are as
full as with the stated population. The database fits in the cache and the upper levels are sparser, so a
real tree of 40 million is slower and logs somewhat more. Ranges are over three runs of one second a phase,
on a shared 32-core EPYC whose load average was between 11 and 76, and above 360 for three of the runs.
Trust the bytes more than the rates.

## Removals

| Population | Fan-out, depth | Batch | Removals/s | Log bytes each | CPU each, µs |
|---|---|---|---|---|---|
| 40 million | 4, 10 | 1 | 303 to 622 | 11,768 | 1,586 to 3,015 |
| 40 million | 4, 10 | 32 | 2,908 to 5,848 | 4,893 | 166 to 323 |
| 40 million | 4, 10 | 1,024 | 10,539 to 15,757 | 3,827 | 156 to 232 |
| 40 million | 8, 7 | 1 | 298 to 609 | 10,590 | 1,611 to 2,858 |
| 40 million | 8, 7 | 32 | 3,434 to 6,528 | 3,570 | 145 to 326 |
| 40 million | 8, 7 | 1,024 | 15,207 to 21,037 | 2,430 | 117 to 150 |
| 40 million | 16, 5 | 1 | 262 to 418 | 13,194 | 2,500 to 3,559 |
| 40 million | 16, 5 | 32 | 2,920 to 5,843 | 5,676 | 161 to 300 |
| 40 million | 16, 5 | 1,024 | 6,790 to 14,089 | 4,074 | 181 to 242 |
| 40 million | 32, 4 | 1 | 315 to 395 | 15,053 | 2,321 to 2,790 |
| 40 million | 32, 4 | 32 | 3,260 to 3,999 | 6,443 | 283 to 300 |
| 40 million | 32, 4 | 1,024 | 9,954 to 11,630 | 4,277 | 195 to 238 |
| 40 million | 16, 6 | 1 | 348 to 396 | 10,821 | 2,289 to 2,679 |
| 40 million | 16, 6 | 32 | 4,012 to 4,457 | 3,362 | 216 to 236 |
| 40 million | 16, 6 | 1,024 | 16,952 to 19,889 | 1,875 | 125 to 147 |
| 2.5 million | 8, 7 | 1 | 293 to 411 | 9,393 | 2,391 to 2,853 |
| 2.5 million | 8, 7 | 32 | 3,477 to 6,172 | 2,426 | 152 to 330 |
| 2.5 million | 8, 7 | 1,024 | 18,699 to 21,436 | 1,393 | 103 to 119 |
| 2.5 million | 16, 5 | 1 | 321 to 346 | 10,836 | 2,700 to 3,079 |
| 2.5 million | 16, 5 | 32 | 4,006 to 4,383 | 3,340 | 215 to 236 |
| 2.5 million | 16, 5 | 1,024 | 18,599 to 20,671 | 1,868 | 118 to 127 |

**The storm.** One epoch per erasure pays for five HPKE shares (6.2 KB), every level of the path and an fsync.
At the default shape it reached at most 418 a second even without replication, below the wave of 556, so the
backlog would grow without bound while the sequencer is too busy to create users. A wave of 6,667 a second
would need 88 MB/s of log on each key node and 17 to 24 cores. Batches of 1,024 need 27 MB/s and 1.2 to 1.6 cores.

The sequencer therefore collects removals for 100 ms, or until an epoch reaches its byte limit. A backlog
makes batches larger and each removal cheaper.

## Creations and lookups

| Population | Fan-out, depth | Creations/s | Lookups/s, first second | Lookups/s, next second |
|---|---|---|---|---|
| 40 million | 4, 10 | 161,387 to 208,320 | 517,069 to 818,595 | 762,326 to 1,076,481 |
| 40 million | 8, 7 | 160,451 to 218,134 | 457,798 to 860,569 | 578,944 to 1,106,321 |
| 40 million | 16, 5 | 156,901 to 196,898 | 485,728 to 766,874 | 690,297 to 1,028,832 |
| 40 million | 32, 4 | 181,999 to 188,593 | 543,736 to 682,042 | 807,129 to 908,802 |
| 40 million | 16, 6 | 112,259 to 128,284 | 296,228 to 313,106 | 534,453 to 679,910 |
| 2.5 million | 8, 7 | 96,416 to 99,073 | 445,121 to 533,466 | 692,984 to 745,638 |
| 2.5 million | 16, 5 | 115,671 to 123,317 | 561,768 to 611,663 | 696,181 to 808,461 |

## Decision

Fan-out 16, depth 5. [removal-cost.md](removal-cost.md) later reversed this.

The fan-out was expected to decide the cost of a removal. With batching it hardly does: fan-outs 4, 16 and 32
all have 2^20 leaves and are within 12% in bytes, because the 38 users of a leaf dominate. The number of leaves
decides. Fan-out 8 at depth 7 has twice as many and logs 40% less, but doubles the memory for node keys and
pages to about 260 MB from 122 MB, and creates users more slowly while the tree is sparse. Fan-out 16 at depth 6 would
need 2 GB. The standard wave costs under a fifth of a core at the default, so the smaller tree wins; beyond
about 80 million users, fan-out 8 at depth 7 is the better shape.
