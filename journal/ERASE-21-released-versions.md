# ERASE-21: A new hold kept the versions of a released one

Found by an independent tester of expiry and clocks. After `hold release` and an immediate `hold set`, the export had a version that was deleted during the first hold.

## Cause
Partitions freed retained records only in the background, and only while the user was not held.

## Fix
A release is confirmed only once the key leader has deleted the user's retained records, with the existing operation, which a partition ignores under a hold.
Comparing each record's revision with the hold's was rejected: restores and repairs change revisions, and a wrong comparison would delete held versions.

## Test
`TestNewHoldKeepsNothingOfAReleasedOne`.

## Cost
One scan for each released user, and one commit for each 256 versions. A release that needs over 5 s, or whose user a restore has not reached yet, can get 503 and continues in the background.
