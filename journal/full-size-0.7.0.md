# The runs at full size for 0.7.0

[The plan](full-size-plan-0.7.0.md) has the questions, the machines and the faults. Every figure is from one run.

## First run: commit ca2231f3

**Every answer was right, but the run missed three of its four criteria.** Unlike the plan, it had no full backup, so the restore came from the continuous backup alone, which is on by default.

| Criterion | Result |
|---|---|
| No violation; complete read-back | **Met.** The checker found none in 56,569 writes and 446,225 reads. All 960,000 objects of the read-back were right. |
| Every erasure has its receipt; the key leader changes only for a fault | All 2,001,600 receipts verified, the last after 9 minutes. **Three handovers had no fault on the leader,** and two more happened in the preload. |
| Under 0.1% of the writes miss | **26% missed.** Nearly all were never sent, or timed out, because the generators ran out of CPU. 0.5% got 503. |
| Recovery point under 60 s; a lost partition is restored | **Up to 409 s,** and over 60 s before the first fault. Four lost partitions with 753,075 objects were restored in 143 s, and the checker's reads then passed again. |

| Seconds | Phase | Writes/s served | Write p50, ms | 503s, % | Receipt p50; p99, s |
|---|---|---|---|---|---|
| 20 to 131 | The wave; five generators fall behind | 178,600 | 129 | 0.3 | 9; 37 |
| 131 to 201 | Key leader killed | 185,500 | 1,114 | 0.2 | 8; 27 |
| 201 to 240 | A zone's storage and key nodes cut off | 184,200 | 295 | 2.9 | 3; 7 |
| 240 to 321 | They catch up; a slow link | 180,700 | 114 to 176 | 0.5 | 7 to 9; 13 |
| 321 to 427 | A kill, a power cut, a slow disk | 169,000 | 1,745 | 0.5 | 47; 505 |
| 427 to 518 | The archive is full; a zone is cut off | 145,300 | Over 10,000 | 0.3 | 363; 447 |
| 518 to 620 | Two machines destroyed | 77,900 | Over 10,000 | 0.0 | 308; 359 |

The latencies include the wait in the generator. Inside the gateways, a write took 58 ms on average before the first fault. The generator counts a request that it could not send as a failed write, whatever its kind.

### Causes

1. **The generators' machines were too small.** Of their two cores, the generator got 20%, the tunnel and the kernel 47%, and the host withheld 20%. The bare relay on the same machines had a median of 59 ms, against 25 in earlier runs.
   I had kept their size although each now talks to 48 gateways instead of six.
2. **[The checker's `safe-to-stop` calls](stop-checks-at-full-size.md)** made the gateways send half as many probes as the clients sent requests. That cost came with a fix of this release.
3. **[Waiting for receipts collapsed](receipt-backlog-at-full-size.md)** once they lagged, and the retries took the generators' remaining CPU.
4. **[The key leadership moved under load, and the new leader needed a whole base](key-leader-at-full-size.md)** after the archive's outage of 90 s. Receipts and the recovery point waited 4.5 minutes for it.
5. **[The continuous backup's checks took the repository's bandwidth](recovery-point-at-full-size.md).**
6. **[`partition recover` waited for the lost partitions](recovery-behind-lost-partitions.md).** I ended that by starting the restore beside it.

### Where the time went, before the first fault

| Phase | Limit, and how it is counted | Half; 90%; last | Computing; sending; withheld by the host | Why the last were last |
|---|---|---|---|---|
| Create 40 million users | 127 s: the key leader's CPU time over its 8 cores | 388; 391; 391 s | Not evaluated | No tail: all wait for the key leader |
| Write one note each | 55 s: 40 million key lookups | 124; 148; 159 s | Not evaluated | The same generators that later fell behind |
| A write | 59 ms typical, 347 ms for the slowest 1%: the bare relay | 129 ms; over 10 s | Generators 20; 47; 20%. Gateways 31; 38; 6%. Record nodes 29; 26; 6%, disk 19% busy. Key leader 47; 19% | Five generators had no CPU left |

The mean request spent 26.4 ms in `network`, 8.4 in `socket`, 6.8 in `raft`, 4.5 in `batch`, 2.8 in `reply`, and 1.8 each in `sync` and `key`. 16.5% of the requests looked up a key.

## Second run

**Questions.** Causes 2 to 5 grow with the number of gateways and nodes, and [a quarter of the size](faults-at-full-size.md#a-quarter-of-the-size-after-the-fixes) had shown none of them. So the size stays.

1. With their fixes, and generators of four cores, are the four criteria met?
2. How many writes does a healthy cluster refuse when its gateways are not flooded with probes?

To pay for the generators, eight blob nodes share a machine instead of six: 604 storage nodes, and 792 cores.
