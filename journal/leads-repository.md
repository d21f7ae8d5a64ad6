# Leads of an independent tester of the repository

| Lead | Result |
|---|---|
| A DeleteBucket that got 503 gets 404 when repeated | Reproduced and fixed: [KEY-33](KEY-33-repeated-delete-bucket.md). |
| A user can be written to before the creation is archived | Reproduced at the key service: [KEY-34](KEY-34-write-before-archived-creation.md) has the fix and its limits. |
| The recovery row "The repository" fails for a directory set with `policy` | Reproduced: `backup create` says that the marker is missing. `confirm-archive` takes its locations from the join token, which names only those of `init`. Repeating `policy --backup-repository` accepts the empty directory. That loss now has its own row, which `TestEachRowOfTheRecoveryTable` runs. |
| A restore under a new hold brings back released versions | Reproduced, and left as it is. After a hold, an overwrite, a backup, a release and a new hold, `hold export` saved no version, and after a restore one. A restore is meant to bring back what was deleted since the backup, including retained records. S3 clients do not see those, and the next release deletes them. Skipping them would withhold versions from a legal hold. |
| `key-service recover` forgets the list of damaged backup files | Reproduced and fixed: [RESTORE-36](RESTORE-36-forgotten-damage.md). |
