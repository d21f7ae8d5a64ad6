# Rejoining after an old, empty or corrupt disk

**Problem.** A replica that forgot its log must never vote under its old ID, and repair must work with exactly three nodes.

- **Generations per partition, not per node.** A per-node generation repeats an ID when a partition leaves a node and later returns. A replica's
  generation is instead the version of the assignment that introduced it. A leader that sees a member newer than its assignment also knows that its
  map is stale.
- **Retired stores keep their witness.** If only the latest store counted, one boot of a whole fleet on unmounted disks would make every real disk
  stale for good. `TestStartOnWrongMountsLosesNothing` covers it.
- **Raft rebuilds the controller's state.** Choosing a membership from the nodes' reports needs a rule for conflicting reports, which is a consensus
  algorithm. Instead every replica found is run, and the elected leader's confirmed membership is adopted.
- **A lost partition stays unavailable.** Re-creating it automatically would turn lost data into 404 answers. Only `backup restore --all` does so.
- **Keeping the old store to the end needs twice the space.** A disk that was more than half full never finished its rejoin. Under disk pressure
  the old store now goes as soon as every group has added the learner, which proves a majority without it. A completely full disk could not even
  open its store to delete replicas that had long been rebuilt. A reserve file was rejected, because running replicas would use it up again; the
  node instead asks the controller whether anything still needs it. `test/faults/capacity_test.go` covers both.

## Time to rebuild one of three nodes

Single runs, 16 partitions, on the development machine at a load average of 140 to 170.

| Data | Time |
|---|---|
| 1,000 notes, 1 MiB | 7.5 s |
| 500,000 notes, 561 MiB | 7.0 s |
| 750 photos, 1.5 GiB | 14.4 s |

The small case was expected to take about a second. In a repeat with 100 notes, 10 partitions were done after 2 s and the other 6 after 4.6 s. The likely
cause, not confirmed: the wiped node led those, and because it was back before its idle followers noticed, they waited out the 3 s leader probe.
