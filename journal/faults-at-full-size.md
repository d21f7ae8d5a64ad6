# Faults at full size

**Questions that one machine cannot answer.** Both [runs of 0.6.0 with 600 storage nodes](time-at-full-size.md) had no faults and lasted 120 s.
The second refused 1.4% of the requests at the normal rate, and the admission fix that followed has run only on one machine.

1. Does the cluster carry 200,000 writes/s for ten minutes while it erases 2 million users, with the continuous backup on and without needless refusals?
2. The single tracker of peer health has never had 650 observers during a fault. How do a slow link, a zone's outage and its return feel now?
3. Does a record of the clients' requests keep every promise through those faults?

One machine cannot carry that rate, and with a few nodes a fault hits a third of the replicas of every partition instead of a few among many.
The questions need the true rate, the true number of users and the true number of node processes, but no machine for each blob node: six share one, so the cluster has 248 machines.

## The run: commit 36198394

**It missed every latency target, and a triple fault ended in a collapse.** No acknowledged write was found lost, but the two final checks did not complete.

The roles and cores were those of [the earlier runs](time-at-full-size.md), with 564 blob nodes on 94 machines and a repository on 16. Every user had one note beforehand, which warmed the key caches.
Six generators shared six gateways, two from each zone. Other guests took a median of 11 to 14% of a machine's CPU time, and 30 to 57% from a tenth of the machines.
Before the first fault, the bare relay had a median of 25 ms and a p99 of 229 ms. Every figure is from this one run. A miss counts as 10 s, so the write p99 was 10 s in all rows but the first (2.6 s).

| Seconds | Phase | Writes/s served | Write p50, ms | Missed | Receipt p50; p99, s |
|---|---|---|---|---|---|
| 0 to 20 | Before the wave | 202,700 | 47 | 0.6% | |
| 20 to 130 | Wave; a base of the key archive from second 23 | 187,000 | 46 | 4.3% | 3.9; 8.2 |
| 130 to 200 | Key leader killed, back after 20 s | 191,800 | 39 | 2.2% | 8.5; 28 |
| 200 to 240 | One zone's storage and key nodes cut off for 30 s | 177,200 | 79 | 12% | 3.2; 5.4 |
| 240 to 295 | It catches up | 180,800 | 53 | 9.2% | 7.0; 16 |
| 295 to 320 | One record link delayed by 100 ms | 184,900 | 55 | 2.5% | 9.7; 28 |
| 320 to 425 | A record node killed, a power cut on a blob machine, a disk at 15 MiB/s | 189,600 | 62 | 3.5% | 25; none for the last 26% |
| 425 to 480 | **The key archive's disk is full;** a whole zone is cut off for 30 s | 169,500 | 518 | 14% | None |
| 480 to 620 | The archive stays full; two machines destroyed | 99,400 | Over 10,000 | 57% | None |

- 103 million writes and 98 million reads succeeded, and each answer was checked. One was wrong: a photo upload got 400 `RequestTimeout`, as in the run before.
- 1,359,300 of 2,001,600 erasures got a receipt. All of those verified, and each such user was refused afterwards. The others waited for the key archive.
- **The read-back got 503 in 42 of 48 generators, and the independent checker's record was lost,** because I had put it on the key archive's disk. So question 3 has no answer at this size.
- The recovery point was 12 to 59 s old until second 320, and at times over a minute after that. It stopped with the key archive.

### Where the time went, before the first fault

| | Computing; sending; taken by other guests (medians) | The rest waits for |
|---|---|---|
| Gateway | 26%; 29%; 11% | Round trips |
| Record node | 30%; 22%; 13% | Round trips |
| Key leader | 47%; 18%; 10% | |

The typical write took 46 ms, 1.8 times the floor. The last ones were last for two reasons:

1. All timeouts came from seven generators. One lost 57% of its own CPU time. The other six shared six gateways, of which two lost 43 and 48%, so that the remaining four were overloaded.
   With 48 gateways behind one load balancer, that load would have spread further. The small groups were my choice, and I had not foreseen this.
2. 1.3% of the writes of all generators got 503 after 100 to 140 ms, mostly on the way to record nodes that stall although they are only 55% busy. Release 0.4.0 served such requests late.

### Causes of the collapse

1. **The key leadership changed 27 times, and only twice for a planned fault.** The leader does the work, so its peers find it slow, and then its successor: see [flapping](flapping-at-full-size.md).
2. **No base of the key archive completed after the first fault.** Each new leader began again, and the abandoned parts stayed: see [the bases](key-archive-bases-at-full-size.md).
   They took 11 of the 24 GB that I had given the archive. No mirror was current either, so sign-ups and receipts stopped, as designed.
3. **Then a new leader withheld the key of every live user.** It must not serve a key that a recovery could lose ([KEY-34](KEY-34-write-before-archived-creation.md)), and learns those keys from a buffer of 128 MiB.
   The wave overflowed that buffer, and then every user counted as unarchived. The 16 gateways whose lease had expired in the cut had empty caches, so they served nobody, and stayed ready.

I first took cause 3 for a stuck admission queue, because the refusals took microseconds. The logs showed that lookups of erased users still got their 410, while only those of live users failed.

The buffer now remembers the users of the creations that an overflow drops, up to 262,144, so only those are withheld (`TestOverflowWithholdsOnlyUnarchivedUsers`).
All keys are still withheld if the repository and most mirrors are out and the new leader has restarted or received a snapshot since, or more users than that were created.
Storing the list in the replicated state would end that too, but needs a new command.

## A quarter of the size, after the fixes

**Questions.** The fixes of all three causes have run only in simulation, or on one machine, where the key leader has no uplink to fill and no peer that stalls on its own.

1. With 40 million keys and the full wave, does a base complete, and does the key leadership stay put?
2. Does the record of the clients' requests keep every promise through the same faults?

Both depend on the number of keys, the erasure rate and separate machines, not on the write rate. So the key service keeps its full size, and everything else gets a quarter: 68 machines.

### The run: commit 99a235f5

**Both answers are yes. The latency target is missed again.** There were 9 record machines, 144 blob nodes on 24 machines, and 12 gateways that all 12 generators shared. 10 of the 40 million users had a note and sent requests.
Other guests took a median of 13 to 15% of the CPU time, and up to 56%. Before the first fault, the bare relay had a median of 25 ms and a p99 of 225 ms. Every figure is from this one run.
[The manual](../docs/scale.md) has the table of its phases.

| | Before the fixes, at full size | After, at a quarter |
|---|---|---|
| Changes of the key leader | 27 | 2: one killed, one cut off |
| A base of the key archive after the first fault | None in 12 minutes | 5.7 GB in 140 s; no abandoned part remained |
| Mirrors | None current for minutes | All current in 72 of 78 samples |
| Receipt p50; p99 before the first fault, s | 3.9; 8.2 | 0.7; 2.0 |
| Receipts | 68% | All 2,001,600 |
| Missed writes | 19% | 0.5% |
| Recovery point | Over a minute, then stopped | 7 to 41 s |

The runs differ in more than the fixes: the key leader had a quarter of the gateways and lookups, and the archive's disk did not fill. So this run does not show that the full size holds, and it did not exercise the fix of cause 3.

The checker recorded 467,321 requests to three gateways, one in each zone, and found no violation. All 480,000 objects of the read-back were right. `inspect` was not run.

| Phase | Limit, and how it is counted | Half; 90%; last | Computing; sending; disk busy | Why the last were last |
|---|---|---|---|---|
| Create 30 million users | 95 s: three quarters of the first run's limit | 195; 198; 203 s | Not evaluated | No tail: all wait for the key leader |
| Write 10 million notes | Not counted | 97; 117; 125 s | Not evaluated | Not traced |
| A write, in seconds 20 to 143 | 25 ms typical, 233 ms for the slowest 1%: the bare relay | **45 ms, 1.8 times the limit.** The generators' p99: 251; 1,860 ms; over 1% missed | Gateways 25%; 27%. Record nodes 24%; 12%; 16%. Key leader 35%; 12%; 16%. The rest waits for round trips. | Ten generators had a p99 of 203 to 274 ms, which is 0.9 to 1.2 times the floor. The other two had medians of 0.2 and 3.6 s with the same gateways, so the delay was on their own side; one had all the timeouts |

The mean request spent 13.0 ms in `network`, 10.1 in `raft`, 3.8 in `batch`, 2.3 each in `socket` and `sync`, 1.5 in `reply` and 0.7 in `key`. 4.7% of the requests looked up a key, against a target of 2%;
requests that the bounded load diverts among 12 gateways probably cause most of that.

**What stands in the way.** The floor's p99 is 4.5 times the target, so these machines cannot show 50 ms. Receipts wait up to 36 s for the leases of gateways that are cut off, as designed.
A link that was delayed by 100 ms still cost 1.2% of the writes during 22 s. The full size was not repeated, because the pool's budget did not allow it.
