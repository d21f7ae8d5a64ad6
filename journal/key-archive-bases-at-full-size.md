# Bases of the key archive at 40 million users

**Problem.** In a run on 248 machines with 3,600 erasures/s, eight bases in a row were begun and only the first, before the load, completed. The other seven left 15 GB in a repository of 24 GB.
For minutes no mirror was current. Then the repository was full, the archive had a gap, and receipts stopped.

## Causes

Segments took about 9 MB/s: the repository's disk wrote 48 to 52 MB/s, of which the base was 39. The buffers were sized for 556 erasures/s.

| Cause | Evidence | Change |
|---|---|---|
| Only mirrors deleted abandoned parts | Six elections and the full disk each left 1.0 to 4.1 GB | The next writer deletes them in the repository too |
| A base that only the size limits demanded restarted with each leader | Terms of 27 to 76 s, and a base needs over 107 s | It waits for half its duration after an election or a failure |
| The mirrors' buffer of 32 MiB lasted 4 s, and the repository's 14 s | One mirror was current at second 65 and had a gap at 81. The repository had its gap within 24 s of being full. | Both take 12 bytes a user, up to 512 MiB, and share their bytes: 50 s |
| A ping timeout of 300 ms discarded a mirror's base | That mirror's host lost 45% of its CPU to other guests, and its status alternated between the timeout and the base for six minutes | The writer repeats the call while the connection lasts, about 5 s. A mirror gets 4 parts at a time, not 12. |
| Opening a mirror deleted up to 1,019 parts first, and in an outage a mirror was replaced after 5 s without progress | Deletions ended with `context canceled`, and the set of mirrors changed twice within a minute | Deletion runs beside the segments. The timeout is the time of a base: 19 s at this size. |
| In an outage four bases took up to 200 MiB/s each, and each began with six workers | The leader used 4.4 of 8 cores without any load, 60% of it in scans | They share 200 MiB/s, and an export adds one worker for each finished range |
| Each attempt on a full repository began an export | An attempt every 6 s | A base waits for the writer's first stored segment |

`status` also counted a reopened mirror with a gap as current until its first segment, which it showed three times.

## Wrong guesses

- **A mirror's gap starts a base in the repository.** They are independent. The base of second 23 had no gap before it, so its cause can only be the size limit.
- **Bases ran at full speed under load.** Those in the repository ran at 35 to 56 MB/s. The profile is from the outage at the end.
- **The base raised the time to a receipt from 1.3 to 5 s.** The wave began 3 s before the base, so this run cannot separate them.

## Deleting safely

A deposed leader can write its manifest after its successor has listed the parts. If one then deleted the old base and the other the new one, none would remain. Mirrors already had that race.
Now a leader confirms its leadership after the manifest and before it relies on the base, and a successor after its listing and before the deletion. So the successor has seen the manifest, or the deposed leader keeps the old base.

The repository keeps its parts below cluster version 5, in earlier incarnations, in a copy or rollback, and if a manifest or the complete base is missing, since an operator may put a file back.
A third leader could still rely on such a late base while the second is paused between its confirmation and its first deletion. Its next listing then finds the missing part, and the old base is still there.

## Could a recovery have lost something?

By the code, nothing beyond the manual's limits; no recovery was run in that state. A creation is acknowledged only up to the sequence that the repository or two required mirrors have without a gap,
and a seal round waits for the repository for 12 hours. The receipt count stayed at 1,361,641 from second 496 to the end. Erasure requests took effect but got 503.
The gap was avoidable: the deletion keeps the repository from filling. The 503s for old users had another cause: after an overflow, a new leader withheld every key. The buffer now remembers the creations that it drops.

## Measurement

One key node with 2 million users and three empty mirrors ran in one process with 8 threads, on tmpfs. The repository was unmounted, so all three bases were urgent. One client looked up keys. Three alternating runs:

| | Before | After |
|---|---|---|
| Time until three mirrors are current, s | 6.8, 5.4, 4.8 | 8.9, 7.8, 7.8 |
| Mean cores, with the mirrors' | 2.6, 3.5, 4.0 | 2.1, 2.5, 2.4 |
| Lookup p99, ms | 33, 19, 10 | 14, 6, 7 |
| Slowest lookup, ms | 75, 71, 59 | 54, 17, 91 |

The other changes have deterministic tests, and none was measured at full size.

## Rejected without a trial

| Option | Reason |
|---|---|
| A mirror catches up from the repository's segments | It would have to authenticate, merge and sign thousands of small files, and is no help in an outage |
| One base at a time | A hung location would block the others |
| The next leader resumes a base, or a follower writes it | Leaders have different snapshots, and only the leader may delete files |
| Scans bypass the block cache | Pebble's iterators have no such option. Cache insertions were 15% of the profile, but keys and pages are served from other caches. |

## What remains

[Release 0.7.0](K54-work-that-grows-with-the-cluster.md) narrows the first two points.

- No large base completes while leaders change more often than every three minutes. The segments then grow, and with them the time of a recovery.
- A mirror that is silent for over 5 s during its base starts that again, and one that is 50 s behind needs a base.
- In an outage, three new mirrors take at least a minute at this size, in which sign-ups get 503.
- Each key node keeps up to 480 MB of commands instead of 32 MiB, which the garbage collector may double.
