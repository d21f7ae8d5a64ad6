# RESTORE-6: a cancelled `--overwrite` left a part of an object

**Found by** an independent tester of storage: 138 of 400 versions remained, all of which the cluster and the backup had.

**Cause.** An object with over 8 MiB of records took several commits, and the first deleted every version.

**Fix.** `export.Staging` stores the records among the retained ones, which S3 does not see. One commit deletes the old versions and moves the staged index entries to their keys.
That commit also takes the uploads, so an interruption deletes no adopted chunk. The leader keeps a staging only while its own import runs, so no timeout is needed, and any later leader deletes it.

**Test.** `TestInterruptedOverwriteOfLargeObjectChangesNothing`.

**Cost.** Two operations, from cluster version 4. Both copies of the object take space until it is published.

**Rejected.** Skipping identical records and deleting the others last passes the script, but leaves a mixture when the copies differ.
