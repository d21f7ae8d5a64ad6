# RESTORE-24: `partition recover` is slow for many partitions (open)

Found by an independent tester of storage: 64 nearly empty partitions took over 90 s. Each group of four waits for seconds between adding a learner and its snapshot, for a reason that has not been traced.

Not attempted yet. A case in test/knownissues shows it.
