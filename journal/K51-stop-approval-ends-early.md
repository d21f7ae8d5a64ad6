# K51: a stop approval ended before its node had stopped

**Found by** the project's own records.

**Symptom.** A storage node was approved, and still ran 70 s later. A second one was then approved, both stopped, and writes got 503.
`POST nodes/remove` with `force` also removed a running node without the confirmation that the command asks for.

**Cause.** An approval was a lease of 60 s, although nothing makes an operator stop the node within that time.

**Fix.**

- The leader renews the lease until the node reports another process, or is removed.
- From cluster version 6, the forced removal of a storage node that has replicas and answers a connection needs `"running": true`. The command sends that after its question or with `--yes`.

**Rejected.** A check by the stopping node. It could only delay SIGTERM until its supervisor kills it, and would not see a reboot or SIGKILL.

**Tests.** `TestStopApprovalSurvivesAFailoverAndLastsUntilTheRestart` and `TestForcedRemovalOfARunningNodeNeedsAConfirmation` in test/simulation.

**Cost.** An unused approval blocks conflicting ones until its node restarts. The refusal names that node, and `--check-only` ignores approvals.
A client of an earlier release must stop a storage node before it forces its removal.
