# K51: a stop approval ends before its node has stopped

**Found by** the project's own records.

**Symptom.** A storage node was approved, and still ran 70 s later. A second one was then approved, both stopped, and writes got 503.

**Cause.** An approval is a lease of 60 s, and a stopping node does not check it.

**Open.** No fix was attempted. The node could renew its approval when it begins to stop.

**Test.** `TestKnownIssueStopApprovalEndsBeforeTheStop` in test/simulation is expected to fail.
