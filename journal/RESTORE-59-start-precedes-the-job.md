# RESTORE-59: a restore undid requests that followed its start by up to 30 s

**Problem.** A restore keeps every change after the start index of its partition. It read those indexes after the job was listed, with the general task dispatcher, and saved them once all had arrived.

- With a cut link between the controller and a partition's leader, the task arrived only after leadership had moved.
- One partition without a majority kept all indexes unsaved, so the next controller leader read later ones.
- Without a fault, the window was about 0.1 s ([RESTORE-46](RESTORE-46-start-after-assessment.md)).

**Decision.**

1. The controller reads the indexes before it logs the submission, for at most 3 s, and logs them with it. The job cannot be listed before its start.
2. All partitions are asked at once, and each node of a partition 200 ms after the previous one. A follower forwards the task to its leader.
3. The job commits each missing index as it arrives. Until it has all, its progress says `starting`. That flag is computed from the committed state, so it is the same after a failover.

[RESTORE-65](RESTORE-65-writes-before-a-late-start.md) later replaced rule 3 from cluster version 5 on, and adopted the second and fourth options below in part.

| Option | Why not |
|---|---|
| Only report the start (rule 3) | Operators and scripts take a listed job for a started one, and a cut link would still delay the start by 15 s or more. |
| Refuse the submission unless every partition answers | A restore of all users must run beside lost partitions, and the manual promises two minutes of tolerance. |
| Take a missing index from a follower or an old heartbeat | An index that is too early is wrong too: `--overwrite` would silently keep the overwrite that it was meant to undo. |
| Keep the submission's indexes behind another restore | That restore's imports would count as changes by clients. The queue drops the indexes then. |

**Other jobs and faults, from reading.**

- `returned recover` uses its start indexes only to count what an interrupted attempt has recovered. It undoes no change of the current incarnation, whenever that was made.
- `--lost-only` imports only into partitions that serve no user before that user is restored.
- The child of a split continues its parent's log. A recovered or re-created partition continues at least 2^32 entries later, so all its writes follow an earlier start index.

**Tests.** internal/backup/startindexes_test.go forces the failover, the cut link, the split and the second restore.

**Cost.** While a selected partition is down, the submission takes 3 s. One command field and one method need cluster version 5.
