# RESTORE-91: a restore copied each renamed photo although its chunks had survived

**Found by** an independent tester of clients.

**Symptom.** With versioning, the restore of lost partitions took a blob disk from 81 to 161 MiB. With damaged blob files, current photos were unreadable although their chunks were intact.

**Cause.** A rename leaves two versions with one upload, and only one commit could adopt it.

**Fix.** From cluster version 6 a fill sends `CommandAdoptSharedUpload`, which opens an adopted upload again while its owner refers to it. No such upload can have been declared dead. Commits with one upload take turns, and the versions of one object share their adoption. The disk now stays at 81 MiB.

**Test.** `TestRestoreAdoptsTheChunksThatRenamedVersionsShare`.

**Cost.** The chunks are verified once for each object. Two objects that wait for each other's uploads copy them after 15 s.

**Limits.** A blob is still copied if a retained or staged record has adopted it first, in a restore of served users, and in the repair of lost chunks.
