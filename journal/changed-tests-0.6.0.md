# A second reading of the tests that 0.6.0 changed

**Problem.** A fault test may only be replaced by one as strict, and someone other than its author must check that.

**Method.** A reader who wrote none of it read the differences from 0.5.0 of every test under `test/` that existed then, and those of all tests in the last 38 commits.
Tests in `internal/` that changed earlier in the release were not read. Nothing was run for this audit.

**Result.** No seed was replaced, no skip was added, and no test had become weaker without a change of the product that explains it. These needed a closer look:

| Change | Verdict |
|---|---|
| Rolling upgrades start from 0.5.0 only. The restore at cluster version 2, two enrollment methods and three mutation checks are gone. | Their code went with the [minimum cluster version](minimum-cluster-version.md). New tests expect the refusals, and a restart of all nodes. |
| 24 scripts of known issues are deleted | Each has a journal entry for its fix. |
| An isolated gateway's refusals, and the limit on changes of the defaults | [Committed expiry](committed-expiry.md) removed both. The successors expect the right answer where the old tests expected an error. |
| `safe-to-stop --check-only`, `hold export --kept-only` | They select the behavior of 0.5.0. The new defaults have their own tests. |
| Three restores over displaced stores pass `--discard-minority` | Without it they are [now refused](restore-caveats.md), which a new test expects. |
| Chunks are freed only after `discard --missing` | A missing replica [may have renamed](batches.md) the object. |
| Two recoveries from an old archive delete the mirrors first | The mirrors would otherwise supply what the test removes. |
| A late replica's `recover` succeeds with no object, instead of failing | The contents are checked as before, and a new test keeps the failure. |
| The full-disk test fills the disks again | It [keeps the fault](test-scheduling.md) from ending early. |
| The routing test sets HAProxy's bound to 300% | That was the shipped value. A new test covers 150%. |
| The model accepts either exit code of a backup that omits no more objects than the one before | 0.5.0 always exited with 0. The first omission must now fail. |
| Signature version 2 stores no unsigned header | [Intended](sigv2-unsigned-fields.md). |
| The export test stops the third replica before its last write | A lagging replica exports older versions too, so the exact comparison needs two current ones. The assertions are unchanged. |
| The benchmark of gray faults waits 8 s instead of 5 s before each fault | It no longer measures a fault just after a saturation, when detection is [slower](peer-health.md#saturation). |
| `TestStartOfAnOverloadKeepsTheThroughput`, new in this release, expects 80% for 5 s instead of 85% and then 88% | The higher figures needed refusals delayed by 4 s, which gained nothing on real processes and was reverted. |
| Tests wait for idle logs before they take data directories away, and one recovery passes `--storage-lost` | They make the state that the test assumes certain. The assertions are unchanged. |

## The last changes of tests

Another reader checked the remaining commits, up to 1c2d92c7. None is less strict or hides a loss.

| Change | Verdict |
|---|---|
| The export test stops the third replica before its last write | With one partition, that write makes both returning replicas current. Every assertion is unchanged. |
| `unmountDataDirectories` waits for idle logs | It only removes an accidental lag. Tests that return an older replica on purpose still do. |
| `TestRecoveredPartitionServesOnlyOnceTheKeyArchiveHasIt` passes `--storage-lost` | No mirror is running, and the later comparison is skipped, so the repository alone must supply the incarnation. |
| `TestEachRunbookRecoversItsLoss` reads runbooks instead of a table | The 17 losses and their commands were extracted from both pages, and are identical. A missing or additional title fails. |
| The simulation shares `CheckRedundancy` with the harness | The conditions moved unchanged. |
| Everything else | New tests, comments, and the path of one page. |

That reader also read the gap of a partial restore point, the lasting complaint and the first second of saturation, and found no loss or wrong answer.
The gap can only grow, and it counts a lagging partition even if the restore selects none of its users. Peer health affects only timing.

The same reader then changed three tests and the start of MinIO, [for failures in CI](intermittent-test-failures.md#failures-in-the-last-runs-of-ci). Those changes have had no second reader.

## The race detector

- A process is repeated once, and only if the detector's own assertion ended it before any reported race or failed test. A second crash fails.
  A test that has logged an error but has not ended yet would be repeated too; the first output is logged.
- Tests in virtual time use one thread under the detector. It still checks the order of all accesses, but sees fewer interleavings. Their runs without it use several threads.
- Three packages of the standard library's public-key arithmetic are uninstrumented. A race with a key's use inside them would go unseen. All of the project's code is instrumented.

## The product's last changes

The same reader checked these for losses and wrong answers, by reading only, and found none:

| Change | Why it is safe |
|---|---|
| The archive's buffer remembers dropped creations | A command leaves the buffer only if it is archived or its users are remembered. Beyond that list's limit, and after a restart, every key is withheld as before. |
| A segment's tail check overlaps its read-back | Both still follow the write, and precede the acknowledgment. A mirror checks the tail before and after it. |
| Reads of dense rounds are answered earlier | Only the time of sending changed. A reply still follows the confirmation of the leader. |
| Restored rules have a grace period | It only postpones an expiry, and is written only at cluster version 5. |
| Abandoned bases are deleted | The old base is deleted only by a leader that was confirmed after its manifest, which every later leader therefore lists. |
| Handovers back off | They affect no election's safety. During a backoff, a key leader stays although under a quarter of the gateways cannot reach it. |

The reading did find a [wrong approval of `safe-to-stop`](RESTORE-38-dead-node-unknown-after-key-recovery.md).

## The last five changes

A further reader found 390e97b0, f4e5e089, f0b425b9 and fff9b134 as strict as before. **55fa9b66 is weaker:** its upgrade now follows the documented `safe-to-stop`, so no test restarts all key nodes at once during
an outage of the repository, which blocks sign-ups. That behavior is unchanged, and is listed in the known issues.
