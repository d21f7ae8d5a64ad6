# The key leader and its archive at full size

**Found by** [the run](full-size-plan-0.7.0.md) of commit ca2231f3 on 653 nodes, with 40 million users and 3,600 erasures/s. The key leadership moved five times without a fault of the leader, and receipts waited for 4.5 minutes.
The fixes were checked in virtual time only.

## Handovers

| Cause | Evidence | Fix | Test |
|---|---|---|---|
| The leader's work made it slow. [The backoff](flapping-at-full-size.md) only spaces such moves, and needs one to start. | Four moves. One came in the second in which a backoff of 2 minutes ended. Key leaders used 3.5 to 5.2 of 8 cores, controller leaders 2 to 4, and others mostly about 1. | A key node that uses two cores keeps its groups. What overrides the backoff overrides that too. | `TestBusyLeaderHandsOverOnlyForAFault` |
| A caller's failed rounds from its own outage counted against the last node to which it reconnected. | One move, 7 s after a zone had returned | The caller has 20 s to reconnect, not 5. | `TestCallerThatWasCutOffComplainsOnlyAfterItsReconnectionTimeout` |

The first test also showed that the verdict of the callers hid a slow disk, which then overrode no backoff. It does now.
A starved leader uses little CPU time, so it still hands over. A longer backoff was rejected, since the first moves would remain. So was moving the controller off a busy key leader: the continuous backup fell behind after most changes of its leader.

**Cost.** A busy leader keeps its groups through a delay of under 250 ms, and through the theft of CPU time that leaves it two cores. A link that stays cut after a wider outage is reported 15 s later.

## The archive

| Cause | Evidence | Fix | Test |
|---|---|---|---|
| The buffer holds about 50 s of this wave, and the repository was full for 90 s. Only a base closed the gap. | The base took 165 s, while three mirrors had the segments. | The writer copies them from a mirror. | `TestNewLeaderCopiesMissingSegmentsFromAMirror`, `TestUnsignedSegmentsOfAMirrorAreNotCopied` |
| The writer obeyed a `Retry-After` of up to a minute. | The new leader's first segment neither failed nor succeeded for about 60 s, until 30 s after space was freed. The header is inferred: the responses were not recorded. | It waits at most 2 s. | `TestRetryAfterDelaysTheNextAttempt` |
| A base that was behind wrote 12 parts at a time, which left the segments a thirteenth of the bandwidth. | Receipts stood still for up to 20 s during bases. | The parts in flight fall as the backlog grows, to one at 16 MiB. | `TestSegmentsDoNotWaitBehindABase` |
| The lag was reset only when no backlog remained. | It grew to 49 s while about 7 s of erasures were pending. From 10 s on, the repository also counted as failing. | It is the age of the oldest unarchived write. | None of its own |

The leader signs what it copies. So it takes a mirror's file only if a current member has signed it, and if its commands lead from one checksum of the leader's history to another. Otherwise it tries the next mirror, and then writes a base.
[An earlier entry](key-archive-bases-at-full-size.md) rejected copies in the other direction, which help in no outage.

With 50 MB/s shared equally, 9 MB/s of commands and a base of 420 MB:

| | Before, one run | After, three runs |
|---|---|---|
| Longest lag, s | 8.4, at the end of the base | 1.0, 1.3, 1.0 |
| Base, s | 9.3 | 10.4 |

**Wrong guess.** The handover did not cause the gap: the new leader's buffer still reached the archive's end, and overflowed later.

## What remains

- Segments are written one at a time, since a crash would otherwise leave a gap. The 800 MB of an outage of 90 s take at least 20 s at 50 MB/s, and longer if one request gets less.
- A base that closes a gap is no faster. In the one dump of its goroutines, 9 of 12 slots were free and the export had a single worker: the records after the users are one range.
