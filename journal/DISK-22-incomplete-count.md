# DISK-22: "possibly incomplete" never ended

**Found by** an independent tester of blob storage.

**Symptom.** After two disks were lost and every object was deleted, `status` still counted the volumes.

**Cause.** Only the return of an old disk ended the state.

**Fix.** An empty, possibly incomplete volume is retired like a lost one, once no partition refers to it. A disk that returns later brings it back.

**Test.** `TestPossiblyIncompleteVolumesEndWithTheirObjects`.

**Cost.** The controller reads the references while such a volume exists.

[K49](K49-healthy-with-key-majority-in-one-zone.md) ends the count of a volume whose objects are all complete.
