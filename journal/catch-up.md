# Catching up under load

A run with 600 storage nodes (36 with records), 40 million users and 200,000 writes/s showed that nodes hurt more when they returned than when they left.
[Run 3](large-run-with-volumes.md#run-3) measured the changes below at that scale. The causes come from that run's logs, profiles and resource samples; the gains come from models and package tests.

## Partitions after a zone returns

A zone was cut off for 30 s without a failed write. When its connections came back, a sampled returning node wrote 1.3 GB within about 6 s, and the
other record nodes sent up to 260,000 TCP segments a second instead of 110,000. In the same seconds the median write took up to 446 ms instead of 30 ms, and 20,000 got 503.

Each partition may have 4 MiB of appends in flight, and nothing limited their sum. Nine partitions put 36 MiB in front of everything else on a link, which takes 380 ms at 100 MB/s.
Leadership returned for each partition as soon as that one had caught up, so its acknowledgements then queued behind the logs of the others.
The retained log (a sixteenth of the free disk, about 1.5 GB) suggests appends rather than snapshots, but no metric of that moment was kept. Both are paced now.

| Option | Why or why not |
|---|---|
| A fixed rate | 128 MiB/s exceeds these links, and any lower constant can be below the rate at which the log grows. |
| Another connection | It removes the queue in front of one peer, but not that on the uplink. Appends would also be reordered at each switch. |
| One transfer at a time, then an equal pause, as for disks | An estimated 20 MB/s against a log that grows by 17 MB/s: it might never finish. |
| A rate that follows the time of commits, with a floor that follows the log's growth | Chosen. A commit needs the uplink, the workers and two disks, so one signal covers all of them. |

Only the last was built. A fluid model (`TestCatchUpRateFollowsSpareBandwidth`: 30 s of a 17 MB/s log, 40 MB/s of foreground traffic) gives:

| Uplink | Catch-up | Longest queue |
|---|---|---|
| 1,250 MB/s | 3.1 s | 0 |
| 100 MB/s | 15 s | 40 ms |
| 70 MB/s | 29 s | Grows: the floor exceeds the spare 30 MB/s, and only the limit on appends in flight bounds it |

The cost is a longer time with two current replicas, and slower moves on nodes whose commit times fluctuate. The first draft reacted to 2 ms of delay, which is less than
the disk scheduler lets a snapshot add to a sync. Reads give no signal, so a node that leads only reads is not paced.

## Key nodes after a restart

Reports to a live leader timed out for 24 s. The first guess was that they waited behind thousands of erasure calls. They did not: the leader wrote almost nothing to its disk
in that time, so nothing was committed. One of five nodes was down and two had restarted, 25 s apart. Each restarted node wrote almost no log until its memory stopped
growing, that is, until it had loaded the wrapped keys: 27 s on one machine, and about 48 s on one with CPU steal.

The loader held the database's write mutex for each of its 4,096 steps, 7 to 12 ms by division, and took it again at once. Each applied entry waited for at least one step, and
the Raft worker that applies also answers the leader. The loader now locks for one user at a time, and repeats the writes that hit its range during a step.
Smaller steps would have opened more iterators and still made every write wait for the disk.

| Loader | Writes a second while it runs | Mean time of a write | Time to load |
|---|---|---|---|
| Locks for a step | 124, 176, 119 | 5.2 to 7.8 ms | 1.5 to 2.3 s |
| Locks for a user | 1,878, 1,444, 1,660 | 0.03 to 0.19 ms | 1.3 to 2.0 s |

These are three starts each, not alternated, on a busy machine: 5 million users at the density of 40 million, and a writer that computes for 0.5 ms between writes.
The run's log grew by about 200 entries a second on average.

The erasure calls did cost 13 of the leader's 33 CPU seconds in one profile, because each epoch woke all of them. Now only the oldest request and the oldest for a single user
wait for epochs: 2 wake-ups instead of 1,000 in `TestEpochWakesOnlyTheNextRequests`.

`safe-to-stop` and `status` counted a restarted key node and its share from its first report, even while it restored a snapshot. They now wait until that node has caught up and loaded its keys.

## Confirmations by replicas in recovery

A replica in recovery may have lost a vote, so it must not confirm a leader. That now holds for the key and controller groups too, and for the key leader's lease, which has its own
query. A bare majority still resumes, since recovery needs only the leader's appends. The cost: in the run above, writes continued for those 24 s on a leader lease
that the restarted nodes renewed. They would now wait until one of those has replayed its log.

## Volumes during a zone outage

564 volumes became 2,320, and 2,664 after the zone returned. The zone's disks timed out over one second, and the planner runs every 50 ms. Each pass put the replacements on those
disks of the zone that still counted as live, since three zones beat two. The first disk to return then made all volumes in two zones look badly placed.

Disks that have been silent for half of the timeout now get no new volume, and the replacement waits until nodes have stopped returning. In `TestZoneOutageOpensOneGenerationOfVolumes`,
180 volumes became 609 before; now they stay within 309, of which 120 are the one generation that gives uploads three copies. Postponing every new volume
after a failure was rejected, because uploads would get two copies for longer after each single failure.

## A snapshot that commits wait for

`TestReplicaThatMissedASplitCompletesTheMajority` once exceeded the client's 10 s timeout on an overloaded machine. The refused snapshot offers in its log and the pacer were wrong guesses: the refusals
ended within a second, and the pacer exempts such a partition. The disk's scheduler did not. It runs one repair operation at a time beside foreground I/O, and all tests of a process share it. In one
instrumented run of the package at a load average above 300, a snapshot's read of under 1 ms waited 3.35 s in that queue. Blocking the queue gave the same log as the failure: four refusals, then a timeout
after 12 attempts. A 12 s stall of all syncs gives a similar log, so that cause is not excluded.

The sender now reads each page as foreground I/O while commits need a lagging voter. The recipient at first still queued each 512 KiB that it wrote as repair I/O ([K9](K9-urgent-snapshot-as-repair.md)).
