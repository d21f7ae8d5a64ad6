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

## Second run: commit c40d355f

**Questions.** Causes 2 to 5 grow with the number of gateways and nodes, and [a quarter of the size](faults-at-full-size.md#a-quarter-of-the-size-after-the-fixes) had shown none of them. So the size stays.

1. With their fixes, and generators of four cores, are the four criteria met?
2. How many writes does a healthy cluster refuse when its gateways are not flooded with probes?

To pay for the generators, eight blob nodes share a machine instead of six: 604 storage nodes, and 792 cores.
The bandwidth of large objects did not yet [yield to the log](device-congestion.md), and a new leader [checked no earlier delta](new-leader-extends-damaged-chain.md).

**Every answer was right and nothing collapsed, but two criteria are still missed.** [The manual](../docs/scale.md) has the table of the phases.

| Criterion | First run | Second run |
|---|---|---|
| No violation; complete read-back | Met | **Met.** None in 74,438 writes and 550,216 reads; all 960,000 objects were right. |
| Every erasure has its receipt | The last after 554 s | **Met.** The last after 74 s. |
| The key leader changes only for a fault | Three other changes | **Met.** It was killed once and cut off once. After the kill, the leadership moved twice within a second. |
| Under 0.1% of the writes miss | 26% | **Missed: 0.72%.** Before the first fault, 0.06%. |
| Recovery point under 60 s | Up to 409 s | **Missed: 69 s** in one of 74 samples, and at most 59 s in the others. |
| A lost partition is restored | Met, out of the runbook's order | **Met.** One partition was recovered and eight restored, with 3,142,317 objects, in 212 s. The checker's reads then passed again. |

**The archive's outage was shorter than planned.** Its disks were filled for 90 s, but segments were written again after about 33 s, under a new key leader. That leader probably freed space by deleting an unfinished base.
So this run does not test the copying of segments from a mirror. The exemption from the misses covers only those 33 s.

### Causes of the misses

1. **A zone's gateways were cut off, and the others had no spare CPU: 740,000 of the 930,000 missed requests that count as writes.** The 48 gateways were 60% busy, most of that in the tunnel and the kernel, so 32 were saturated.
   The generators queued requests, 17% of the writes missed in the worst 10 s, and the backlog kept the gateways saturated for 50 s after the zone's return. Most refusals had waited in the `socket` stage.
   That is [K57](K57-K63-saturation.md) and too few gateways: by calculation the cluster needs 72 on such machines to survive the loss of a third.
2. **125,000 writes got 503 while a zone's storage nodes were cut off or caught up.** Their peak came with the zone's return. Which limit refused them was not traced.
3. **One generator fell behind for 20 s** (43,000), and a healthy cluster refused 17,000, of which 15,000 in ten seconds. The host withheld up to 60% of a record machine's CPU time, and the traced refusals were on such machines.
4. **The recovery point needed three rounds during that first outage.** The round in the outage ended after its 30 s without one range, whose task on a healthy node had been canceled. The next round took 25 s. The cancellation was not traced.

### Other finds

- **Erasure requests were slow without a fault.** From second 90 on, the key leader accepted 1,500 to 7,400 a second instead of 3,600, and beside 41,000 accepted calls, 3,900 admin calls got 503 after 4 s. The slowest 1% needed 56 s with their retries.
  Its machine was 75% busy and lost 15% to the host. The [pacing of removals](leader-uplink.md) is the suspect; no metric shows its rate. A quarter of the size had a receipt p99 of 2 s.
- **The preload's 330,000 new notes/s exceeded the repository's bandwidth.** The recovery point was then up to 153 s old, and current 80 s after the preload.
- **After the restore, the recovery point waited for new copies of the restored ranges.** It had not advanced 49 s later, when the run ended.
- **A restore fills a partition with 1,300 to 2,000 objects a second.** In the first run's one sample, each task waited for a single read of a segment.
- **11.6% of the requests looked up a key,** against a target of 2%. The generators avoid slow gateways, and the next gateway lacks the key.

### Where the time went, before the first fault

| Phase | Limit, and how it is counted | Half; 90%; last | Computing; sending; withheld by the host | Why the last were last |
|---|---|---|---|---|
| Create 40 million users | 127 s, as above | 339; 340; 340 s | Not evaluated | No tail: all wait for the key leader |
| Write one note each | 55 s, as above | 121; 123; 127 s | Not evaluated | No tail |
| A write, in seconds 20 to 130 | 21 ms typical, 176 ms for the slowest 1%: the bare relay | **32 ms; 477 ms (1.5 and 2.7 times the limit)** | Generators 10; 30; 11%. Gateways 26; 35; 6%. Record nodes 28; 25; 8%, disk 20% busy. Key leader 55; 20%. The rest waits for round trips. | Slower machines: two gateways had 36% of the traces above 200 ms, and two record nodes 29%. They lost 14 to 60% of their CPU time |
| Read back 960,000 objects | Not counted | 3.5 s for the last | | |

The mean request spent 12.9 ms in `network`, 9.2 in `raft`, 3.5 in `batch`, 2.5 in `socket`, 2.2 in `sync`, 1.2 in `reply` and 0.8 in `key`. A blob machine still sent 7,900 segments/s, half as many as before.

**What stands in the way.** The relay's own p99 is 3.5 times the target, so these machines cannot show 50 ms. For the misses, the gateways' cost for each request does: 120 µs in the process, and more than that in the network stack.
