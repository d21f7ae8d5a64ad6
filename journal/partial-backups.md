# Lost, unavailable and absent data in backups

## Problem

Release 0.3.0 confused the three:

- A volume whose disks were all replaced read as unavailable. One such photo failed every backup after two minutes, and a restore skipped the object because its record existed.
- A manifest that one listing omitted counted as absent, so a prune deleted its files.
- The S3 library turns any 404 into `NoSuchKey`, so a proxy's error page counted as damage.

## Decisions

**Repair starts from the partition, not from the backup.** The leader walks its index without reading values, asks the volumes for the chunks, and opens the catalog only at the first
incomplete blob. It matches blobs by ID, which also finds a version that has become noncurrent or held since the backup. Comparing each object during the import would read all records, and
miss those. Repairing 10,609,210 bytes of photos read 10,667,448. The copy gets a new upload in an open volume, since a sealed or lost volume accepts no chunks.

Repair also replaces a blob that is only unavailable. That destroys nothing, and an operator need not first prove that three disks are dead.

**A partial backup carries over whole objects.** Carrying over single records is simpler, but a write moves a version between records, so the backup could hold it twice. The layer writer
therefore holds back an object's records until all its blobs are copied, up to 8 MiB of records. A larger object is marked as left out instead.

A range without a previous copy gets an empty index, so that every manifest covers all users. Restores refuse that entry, because empty would mean that its users had no objects.

Waiting two minutes for each partition would take far too long after one failure has taken many, so only the first gets two minutes. With 2 of 6 nodes stopped, 10 of 32 partitions were carried over.

**A prune has three sources besides the listing:** the controller's recent jobs, the IDs in the newest manifest, and the job ID in the name of each file that it would delete. None suffices alone. The
jobs are lost in a key service recovery, manifests of 0.3.0 name no predecessors, and a backup without changes has no files of its own.
