# K4: a node exits if a write of Pebble's manifest fails

**Found by** the fault tests.

**Symptom.** A key node whose disk is full at that write exits, and needs its supervisor.

**Cause.** Pebble calls `Fatalf`, which must not return, while it holds its locks.

**Open.** No fix was attempted. The key database could reserve space, as [storage nodes do](DISK-14-exit-on-nearly-full-disk.md).

**Test.** `TestKnownIssueFullDiskAtAWriteOfTheManifestEndsTheProcess` in internal/keyservice/database is expected to fail.
