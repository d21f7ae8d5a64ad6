# One definition of completeness, and rounds that repair themselves

**Problem.** Testers broke the one-minute recovery point in over ten ways (RESTORE-67 to 70, 72, 73, 78, 81, 86, 87, K33, K34), mostly while `status` was healthy. Eight fields said that a copy lacks something, and each reader looked at another subset. A chain that could not continue waited for a backup of the whole cluster.

**Decision.**

1. `layers.Entry.GetCompleteness` alone interprets those fields. It returns an ID before whose time the copy has every write, and counts the pending and the lost objects. The recovery point, the verdict, the alert's metric, the partial mark of a restore point and the wait for an undo point use it.
2. A record that a delta stores as lost is retried in every round. The writer finds such records by reading the incomplete users once, so that works for chains of 0.6.0 too.
3. A *rebase* is `layers.Write` for one range, named after a round. It starts a chain that is absent, closed, damaged, of another lineage, behind the tombstone horizon, or on a partial base.
4. Nothing that a node remembers counts as stored until a later request shows that the controller has kept it. The controller reads back each new bundle just before it writes a manifest.
5. A range whose task is still running is offered to another replica, which takes over if it leads. The first result wins.

| Option | Why not |
|---|---|
| A delta that hides the earlier layers of a range | It needs a new format and a lineage in each delta, and repeats what `layers.Write` does for damage and partial copies. |
| Start the first backup at once (K34) | It adds a job and a listed backup that programs do not expect, and does nothing for a broken chain. |
| A list of lost revisions in each delta | The layers already say that. |
| A file with a nonce that each round writes, to recognize the mount | An idle cluster would write every 15 s. The first and the last file of a task serve as well. |
| A fixed timeout for a delta task | The catch-up after an outage could never end. |
| Make a closed chain count as incomplete | After a key service recovery with lost storage, the next restore point would be marked as old as its backup, although it is intact. |

**Tests.** Each simulation scenario that leaves the continuous backup on, including the five with random faults, ends with `restoreRecoveryPoint`: once `status` claims every write, all storage disks are replaced, `latest` is restored, and the history is read back and checked again. The six scenarios of test/simulation/recoverypoint_test.go failed on the earlier code. `TestRestorePointHasEveryWriteThatItsCompletenessClaims` mixes outages, lost chunks, partial backups, purges, new lineages, splits and rollups.

**Measured.** `BenchmarkRecoveryPointWithADistantRepository` has a mock bucket at 200 ms, 420 backups, the names of 72 hours of restore points, 28 partitions on each of three nodes, and 200 s of one-second rounds. Each row is one run on an overloaded machine.

| Greatest age of the recovery point | Steady | Failover | Restart of all key and storage nodes | `restore latest` of all partitions took |
|---|---|---|---|---|
| A late delta waits for the next period | 20 s | 28 s | 61 s | 46 s |
| A round follows a late delta at once | 20 s | 28 s | 47 s | 48 s |

**Cost.** Rebases need cluster version 6. A rebase after a purge or a restore writes all records of its partition, and its users have no restore point meanwhile. A round reads one byte of its first file and each new bundle's description again.

**Left.** A node that cannot write the repository keeps its leaderships, so its partitions lag until an operator moves them.
