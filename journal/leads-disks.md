# Leads about disks, `safe-to-stop` and `migrate`

| Lead | Outcome |
|---|---|
| A read error of over an hour drops intact data | Fixed: [DISK-24](DISK-24-long-read-outage.md) |
| A reload trusts the page cache after a failed sync | Fixed: [DISK-25](DISK-25-failed-sync-in-page-cache.md) |
| `safe-to-stop` during the four-voter step of a move | No fault, by reading: it needs a majority of the current voters and of the target. |
| `migrate` loops on a repeated token, fails above 5 GiB, or passes with a wrong prefix | Fixed earlier; see [OBJECT-10](OBJECT-10-unverified-migration.md) and the changelog. |
| No test shows that the sweep spares chunks after a key service recovery | Such a test passed with the partition's guard removed, so it was not kept. Why it passed is unknown. |
| `TestHungOrFailedDisk` failed once | A fault of the test. A write that moved to another volume left a copy in the first, which then counted as a fourth. The fixture now deletes such copies. |
| A node whose disk is too full to keep a diverged replica closes its whole store | True by reading; not run, and not fixed. Nothing is deleted. |
| One 429 ends the example app's `process_closures` before it stores receipts | Fixed: [ERASE-26](ERASE-26-example-quota.md) |
| `safe-to-stop` counts a volume replica with a damaged chunk as current | Fixed: [DISK-28](DISK-28-damaged-replica-is-current.md) |
| A drain counts down or full nodes among those that remain | Fixed: [DISK-29](DISK-29-drain-beside-dead-or-full-nodes.md) |
