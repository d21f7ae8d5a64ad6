# DISK-12: intact disks were unusable after a start on empty mounts

**Found by** an independent tester of record storage.

**Symptom.** After `key-service recover` and one start on empty mounts, the original stores were refused and later deleted. After a rolling restart on empty mounts, the original disks deleted their replicas.

**Cause.** A rebuilt controller accepted an unknown store only as the first of its node. A node deleted any unassigned replica of the current incarnation.

**Fix.** A rebuilt controller accepts a store that it has never seen. Every deletion of a replica needs a verdict (`assessCopies`): a majority of the voters of the same incarnation answers, with logs
that reach the copy's last entry. If the group is lost or was replaced, the replica becomes a returned one. Otherwise the node keeps it and asks again.

**Test.** `TestDisksResumeAfterEmptyMountsRegisteredWithARebuiltController`, `TestCopyIsRedundantOnlyIfARunningMajorityHasItsEntries`.

**Cost.** One round of calls before each deletion. The registration command has a new field, which needs cluster version 4.

**Limit.** After the rolling restart the original replicas cannot resume: their groups have replaced them, and may have acknowledged later writes on the other mounts. They are kept, and
`partition recover` names both ways on: the directories that were used last, or a restore and `partition returned recover`.
