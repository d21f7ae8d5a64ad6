# When the key archive may be relied on

## Problem

A member destroys its older seal key once the leader says that the archive has the next epoch. In 0.2.0 the leader said
so after a successful write. Three faults made that wrong, each reproduced on real processes:

- With the repository unmounted, the write went to the local disk under the mount point.
- With an old copy mounted for 2 s, the leader wrote a new base there. In both cases the keys that opened the real archive
  were destroyed, and `status` said recoverable.
- With every data directory rolled back, the leader noticed that the archive was ahead, but kept serving. After its own
  history passed the archive's end and it restarted, it could no longer compare the two, and its next base deleted the only
  copy of a user's key.

## Options

| Option | Result |
|---|---|
| A marker file in the directory | Stops the empty mount point. Checking it by path leaves a window before the write, so each call uses one directory handle for both. It does not see a rollback. |
| List the archive before each release | A listing has up to 50,000 names, and a release is on the path of every receipt. |
| Read each file back, then check that the previous one exists | Two more requests per segment. Chosen. The listing runs at most 1% of the time, and contents are scrubbed slowly. |
| On a rollback, stop until an administrator confirms | A repository that was really restored from a snapshot stays unrecoverable meanwhile. |
| On a rollback, write a new base and go on | That is the fault. |
| Write a new base, mark that repository, and destroy no key | Both repositories open, and the real one resumes by itself. Chosen. The mark is a file, so later leaders see it. |

A new leader needs to know how far the archive once reached. The state records that every 2 s. It also keeps the checksum
of each command from that point on, which is what lets a restarted leader compare histories. A ring of checksums was
considered and dropped, because a long outage of the repository would overrun it.

## Wrong guesses

- "Rolled back" was first defined as ending before the expected sequence. The process test failed: the leader writes one
  segment to the old copy before it notices, and that segment made the copy look current. The test is now whether any
  file holds the expected command.
- Base parts first counted as evidence of a gap. A base in progress is ahead of the segments for up to half a second, so a
  drill beside a healthy cluster could fail.

## Signatures

A recovery runs on one host, with one seal store and no root, so a MAC under a secret of the tree could be checked only
after the cluster had started, and never in a drill. Files are therefore signed with the leader's signing key. The
signer chain is itself in the archive, so each seal store pins a hash of the member set, in spare bytes of its identity.
The pin also stops an attacker from passing off a forged archive as an unsigned one of 0.2.0.

After a replacement the leader writes a new base and the pins advance, so a retired key cannot sign. The first version
forbade a replaced leader to sign at once. An existing test then hung: a replaced member leads for as long as its
successor is stuck. The pins now advance only when no replaced member votes.

## What remains

A copy that lacks nothing cannot be told from the original. If it is mounted during an erasure, the original does not open
until the leader has seen it again and brought it up to date.

## Throughput

With 40 million users, creations at 180,000/s overflowed the leader's buffer, and the base that closed the gap left the archive over six minutes behind. Each file was written and
read back before the next began, which reached 19 MB/s on MinIO.

Up to 12 base parts are now in flight, since only the manifest completes a base. Segments are still written in order, because a crash could otherwise leave a gap, at which
a recovery stops; only their read-back overlaps the next write. With simulated transfers of 1 s, four base parts take 2 s instead of 8, and four segments 5 s instead of 8.
Neither was timed against a real repository.

During that gap `status` said recoverable while `recover --check` failed: it tested only that some sequence was archived. The writer now records a gap before it stores
the segment after it, and finds an existing one when it opens.

A faster writer only moves the limit, so batches of creations now wait while over 32 MiB are not stored. The size of the buffer was rejected as the measure: it falls only
after four segments, and not at all during a gap. Epochs, erasures and single creations do not wait. A repository that stores no 8 MiB segment in 10 s counts as hung, so that
a batch proceeds within its 15 s timeout. The run with 40 million users was not repeated.
