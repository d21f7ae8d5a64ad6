# KEY-29: a key node that lost its disk during a replacement never voted again

- **Found by** `TestMemberLosesADiskBeforeASuccessorHasCaughtUp`, once, at a load average of 260. Both new replicas stayed learners of the key group. No release had this bug.
- **Cause:** a key replica counted as ready only while it voted in the controller's group. That group had finished first and removed the outgoing node. The key group could then not remove the lost replica, since that needs a ready majority.
- **Fix:** a voter of the key group is ready whatever the controller's group does.
- **Test:** `TestKeyGroupCountsVotersThatTheControllerHasRemoved`.
- **Cost:** none.
