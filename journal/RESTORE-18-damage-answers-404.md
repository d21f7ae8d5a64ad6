# RESTORE-18: what a damaged backup lacks answers 404 (open)

Found by independent testers of storage and of expiry. After a restore of lost partitions, a photo whose file was damaged gets 404, and a bucket whose settings were in a damaged block has versioning off.

The fill marks a user as restored although some of the user's records were skipped, and a partition has no record of a span that is unknown. `--range` from an earlier backup also skips an object that exists without its older versions.

Not attempted yet. Keeping those users awaited would make their intact objects unreadable for good if no earlier backup exists. A fix needs damaged spans in the partition's state, and a record whose blob is marked as lost.

Two cases in test/knownissues show it.
