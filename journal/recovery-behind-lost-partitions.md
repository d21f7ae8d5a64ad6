# `partition recover` waits forever beside partitions without a replica

**Found by** [the run at full size](full-size-0.7.0.md). Three record nodes restarted with empty disks. Four partitions had lost all replicas, and seven others all but one.
`partition recover` started the seven, which then stayed unavailable with one replica each for two minutes. They continued when a restore replaced the other four.

**Cause.** A node receives four replicas at a time. The planner counted the empty replicas of the lost partitions as incoming, because it took their nodes, which were up, for a majority.
They could never finish, so they kept all slots of the nodes that the recovered partitions needed. The runbook's order, first recover and then restore, therefore never ended.

**Fix.** Only a group with a majority of its *voters* up occupies slots.

**Test.** `TestLostPartitionsDoNotDelayARecovery` fails without the fix.
