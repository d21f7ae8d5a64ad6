# The plan for the runs at full size for 0.7.0

[The last run](faults-at-full-size.md) collapsed, and its fixes have run at a quarter of the size at most.

**Questions that one machine cannot answer.**

1. With 600 storage nodes, 40 million users, 200,000 writes/s and 2 million erasures, does a record of the clients' requests keep every promise through the same faults?
2. Does the key leader stay put, does a base of the key archive complete, and are uncached keys served while the archive's disk is full?
3. Does a healthy cluster still refuse writes? Stalls of one node among many caused that, and one machine has too few nodes.
4. Do the checks that a restarted replica now makes cost time with 650 nodes and millions of erased users?
5. Does the recovery point stay under 60 s, and does a lost partition return from it? No restore has run on many machines since 0.4.0.

**It passes** if the checker finds no violation, the read-back is complete, every erasure has its receipt, and the key leader changes only for a fault. Under 0.1% of the writes may miss,
outside the first 2 s of each fault and the archive's outage. The recovery point must stay under 60 s, and the restore must succeed. `experiments/fullsize/evaluate.py` checks all of that.

| Role | Machines | Cores of each | Change from the last run |
|---|---|---|---|
| Key node | 5 | 8 | |
| Record node | 36 | 5 | |
| Blob nodes, six on a machine | 94 | 2 | |
| Gateway | 48 | 4 | Every generator uses all of them. Groups of six had overloaded some. |
| Generator | 48 | 2 | |
| Repository | 16 | 2 | |
| Key archive | 4 | 2 | About 80 GB, above the manual's 50. It had 24. |
| Checker; monitor | 1; 1 | 4; 2 | The checker's record has its own machine. |

That is 742 cores, for about 40 minutes: 6 to start, 8 to create and preload the users, 4 for the first backup, 13 for the load, and the rest for the restore.

| Second | Fault |
|---|---|
| 130 | The key leader is killed, and restarts after 20 s. |
| 200 | One zone's storage and key nodes are cut off for 30 s. |
| 295 | One record node's link is delayed by 100 ms for 25 s. |
| 320 | A record node is killed, a blob machine loses power, and a record disk is limited to 15 MiB/s, each for 60 s. |
| 425 | The key archive's disks are full for 90 s. |
| 440 | A whole zone is cut off for 30 s. |
| 560 | A record machine and a blob machine are destroyed. |
| After the read-back | The three record nodes of one partition lose their data, and are restored. |

## The rehearsal

`rehearse.sh` ran every step with 19 network namespaces and 200 requests/s, on 8 cores with a load average near 100. The checker and the generators found no wrong answer, and 12 lost partitions were restored.
Its misses say nothing about the full size: 7 of 2,094 writes, and one handover by a key leader whose syncs were slow. It found one wrong answer: just after a handover of the controller, `status` printed `Recovery point: none`.
