# RESTORE-35: `restore --range` brings back a deleted version

**Found by** an independent tester of backups. The second of three backups is damaged, and the third has the deletion of a version. After a restore of lost partitions
from the third, `--range` from the first makes that version readable again.

**Cause.** Within a [lost span](RESTORE-18-damage-answers-404.md), a restore adds each older version that an object lacks. A fill stores no deletions, so a deleted version looks like a lost one.

**Open.** The fill would have to store the deletions of the intact layers, and later backups would have to carry them with the spans. Even that would miss a deletion
in the damaged file, or before a full backup. Adding no versions would lose those that only the earlier backup has.

**Test.** The case `range-restore-revives-deleted-version.sh`, which is expected to fail.
