# K9: a snapshot on which commits waited was written as repair I/O

**Found by** a failure of a test on an overloaded machine; see [catch-up](catch-up.md).

**Symptom.** A partition that could not commit without a lagging voter waited behind the other repairs of that voter's disk.

**Cause.** Only the sender knew that commits waited.

**Fix.** Each chunk has a flag, and the recipient writes as foreground I/O while it is set. A flag in the offer would miss a voter that fails during the transfer.

**Test.** `TestSnapshotThatCommitsWaitForPassesTheRecipientsRepairs` in internal/storage/partition.

**Cost.** The flag needs cluster version 6. An urgent snapshot competes with the client requests of the node's other partitions. A write that is already queued as a repair stays there.
