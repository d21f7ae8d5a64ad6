# Round trips between machines and sites

**Problem.** At 40 million users almost half of all writes first waited for the key leader. With three sites 20 ms apart, release 0.2.0
took 58 ms for a write, 67 for a read and 152 for a photo. The figures of 0.6.0 and their methods are [at the end](#measurements-of-060).
Other jobs kept the machine's load average between 20 and 375 throughout.

## Taking the key lookup off the path

| Option | Built | Requests that wait | Busiest gateway / mean |
|---|---|---|---|
| Round robin | Measured | 17.8, 18.0, 17.4% | 1.0 |
| A cache for all users on every gateway | Measured cold, with the existing flag | 17.3% | 1.0 |
| Hash of the bucket, load unbounded | Measured | 0.5% | 2.9 |
| Hash of the bucket, load bounded at 300% | **Chosen** | 2.8, 2.2, 3.2% | 1.7, 2.3, 1.9 |
| Hash of the bucket, load bounded at 150% | Measured | 6.8% | 1.4 |
| Lookups from key followers | Calculated only | As many as with round robin | |

- The large cache would have no misses once warm. At 40 million users it takes 10 GB on each gateway. With 12,500 requests/s from outside
  sessions on 16 gateways, it needs 14 hours to hold 63% of the users, and a restart or a lapsed lease empties it (calculated).
- Followers would make a lookup local to the site, but not rarer. Each would need a lease, revocations and wiping. A preferred zone gives the
  main site the same local lookup without a new holder of keys.
- The bound counts requests in flight. At this rate a gateway has about one, so a tight bound diverts requests by chance, and each diversion can cost a lookup.
- The routed runs start warm, since the preload also passes HAProxy, and 16 caches hold 160% of the users. Cold, the tenth of the requests from
  outside sessions would miss as well (calculated). Nothing was run at 40 million users.

Two mistakes in the first configuration showed only under the benchmark:

| Symptom | Cause | Fix |
|---|---|---|
| All 16 gateways were marked down during the preload; that run then had 7.6% misses | Without `timeout check`, a check's timeout is its interval, then 1 s | `timeout check 5s`, an interval of 2 s |
| "unexpected EOF" outside the measured phase, in three runs | Probably that `timeout http-request` also closes idle connections | `timeout http-keep-alive 2m`; no error in the five runs by bucket since |

## A preferred zone

The controller already chose a preferred leader for each partition, and storage nodes already moved leadership there. The planner now chooses
among the replicas in the zone, so storage nodes and gateways did not change. The key service had no such mechanism. The controller replica on the key
leader's node knows the policy and the zones, and starts an ordinary transfer.

By itself, before the next change, it took a write from 44 to 23 ms, a read at a low rate from 44 to 23, and a photo from 89 to 63.

## Overlapping read rounds

With a preferred zone, a read took 23 ms at 20 reads/s but 39 ms at 2,000. A leader had one ReadIndex round in flight, and a read that arrived
during it waited for its end and then for its own. Rounds now overlap.

| Preferred zone, 2,000 reads/s, alternated | Median, ms |
|---|---|
| One round in flight | 36.8, 35.4, 36.2 |
| Overlapping | 23.0, 23.0, 23.2 |
| Earlier, at load averages of 74 to 375: one round | 40.9, 61.4, 103.2 |
| The same, overlapping | 28.2, 40.8, 27.9 |

A limit on the count alone was rejected on paper: on one machine it would multiply the heartbeats by that limit. Rounds therefore start at least
4 ms apart while one is unconfirmed, which adds at most 250 a second to a group. The clock only delays a round. A planted bug that confirms all
rounds with the first answer fails 83 of the simulation's 200 seeds. The cost to the peak throughput of one machine was not measured.

## Left as it is

| Wait | Why it stays |
|---|---|
| Without a preferred zone, a photo takes 4.5 round trips: two to open the upload, beside its chunks, and two to commit | Only a commit that may overtake the opening would save two. A late opening must then never revive a committed upload, whose expiry would delete live chunks. With a preferred zone it takes 2.8 to 3.2. |
| A gateway has four write batches in flight for each partition, so at 2,000 writes/s some wait for a free one | More would shrink the batches on one machine. On the overloaded machine this median reached 213 ms, and one quieter run had 70; the cause was not isolated. |
| Without a preferred zone, a read from a remote leader takes 2.2 round trips | A [relayed confirmation](waits-between-machines.md#reads-across-sites) later made it one. |

The first figures above are higher than those of 0.2.0 in the docs, because they come from another setup. The proxy has no congestion window, so it favours photos.

## Measurements of 0.6.0

The run with slow blob disks is of an earlier release.

| Step | Between | Crosses sites |
|---|---|---|
| Key lookup, unless the key is cached | Gateway and key leader | Unless the key leader is in the gateway's zone |
| Chunks of a large object, up to 8 MiB at once | Gateway and a volume's replicas | Always |
| Commit or read | Gateway and partition leader | Unless that leader is in the gateway's zone |
| Replication | Partition leader and one follower | Always |
| The confirmation of a read | Partition leader and one follower | Always, but a `GET` to a leader in another site [overlaps it](../docs/design/replication.md) with its own trip |

### Many gateways

`experiments/delayline/measure.sh BINARY 17400 --users 40000 --erasure-rate 100` runs the app workload on 24 gateways and 3 storage nodes of one machine, with 6 ms between all nodes.
Each link then carries as many requests as at [full size](../docs/scale.md), about 240 a second. Two round trips take 12 ms. The ranges cover three runs of 8 s.

| Measure | Result |
|---|---|
| Median write; median read | 19.2 to 20.0 ms; 18.6 to 19.5 ms |
| TCP segments to, from and between storage nodes, for each request | 1.5 with data, and 0.4 without |
| Requests that wait for a key, with warm caches | 1.5 to 1.8% |

The segments **miss** their target. A gateway has one request for a storage node every 4 ms, so only a longer wait could merge more of them. Fewer and larger gateways merge more at the same wait.

### Key lookups

With routing by bucket, the gateways' caches add up: 48 hold 40 million users in a fifth of their default capacity. Three kinds of requests still wait for a key:

- **A user's first on a gateway.** After all gateways have restarted, that is nearly every request outside a session, a tenth of the app workload. With 40 million users at 417,000 requests/s,
  this share falls below 2% after about 26 minutes (calculated).
- **Those that the load balancer diverts** from a gateway with 1.5 times the mean requests in flight. With few requests in flight, that happens by chance. At 2,000 requests/s on 16 gateways that each cache a tenth of the users,
  11% wait (one run of `go test ./test/sites -run none -bench KeyLookups -benchtime 1x`). `hash-balance-factor 300` gives about 3% there, but moves less load off a slow gateway. Round robin gives 18%.
- **An erased user's,** once in 10 s.

### Three sites

`go test ./test/sites -run none -bench ThreeZones -benchtime 1x` puts 20 ms between three zones of one machine, through a proxy. The client and the gateway are in one zone, and keys are cached.
Figures are medians in milliseconds, from three runs without a preferred zone and one with it. Other jobs overloaded the machine in the run with the highest figures, and in the one with a preferred zone.

| Request | No preferred zone | Target | The client's zone preferred | Target |
|---|---|---|---|---|
| Write of 1 KiB, 20/s | **45, 46, 51** | 44 | 28 | 30 |
| Write of 1 KiB, 2,000/s | **44, 45, 69** | 44 | 30 | 30 |
| Read of 1 KiB, 20/s | 24, 24, 25 | 30 | 25 | 30 |
| Read of 1 KiB, 2,000/s | 23, 23, **32** | 30 | 27 | 30 |
| Upload of 2 MiB, 8/s | **95, 98, 139** | 70 | **77** | 70 |

Bold figures miss their target. A write to a leader in another site needs two round trips, and an upload needs two such writes: its opening and its commit.

### Slow blob disks

[Virtual machines](../docs/scale.md) with one core each ran the app workload at 2,600 writes/s for 22 s, with the records on three `--records-only` nodes. With the three blob disks limited to 900 operations per second,
or about 10 ms for a sync, notes had a write p99 of 62 ms and photo uploads a median of 95 ms. Without the limit the figures were 99 and 76 ms. So slow blob disks did not delay notes, but
record nodes of one core miss the target of 50 ms either way.
