# RESTORE-21: a restore of a 0.3.0 backup fills the blob disks (open)

Found by a review of the manual's caveats, and shown by an independent tester of storage. Such a backup has no chunk locations, so the restore copies every blob beside its surviving chunks, and retries for ever once the disks are full.

Not attempted yet. A case in test/knownissues shows it.
