# RESTORE-90: an upgraded cluster left the writes of returned replicas

**Found by** an independent tester of the operator's tools.

**Symptom.** Partitions had split under release 0.5.0, and a restore re-created fewer. After a later loss, `partition returned recover` left 14 and 16 of 20 writes as unordered.

**Cause.** The merge compared the unstamped prefixes of all parts of the coverage with each other. Parts of different ranges come from different logs.

**Fix.** It compares only prefixes with common addresses.

**Test.** `TestPrefixesOfDisjointRangesAreNotCompared`. The tester's script waited for cluster version 5, so a copy waits for 6.

**Cost.** None.
