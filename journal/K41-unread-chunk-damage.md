# K41: `damage list` misses damage that nothing has read

**Found by** reading the code.

**Symptom.** One bit of a photo flipped on all three replicas. `damage list` exited with 0, and the next GET got 503. After that GET it named the photo.

**Cause.** The command asks the blob nodes what they know, and reads no chunk. A scrub takes up to 14 days.

**Fix.** For the users whom the command names, the gateway first reads every chunk. The replicas record the damage that those reads meet, so the lookup reports it, and a restore repairs it.

**Limit.** Without user IDs, reading every chunk would be a scrub of the whole cluster, which takes days. The command then says that it has read none. A restore reads none either, so name the user to `damage list` first.

**Test.** `TestDamagedPhotoIsListedAndFailsNoBackup` lists the photo before any GET. Without the fix it got "0 damaged objects".

**Cost.** One read of each named user's data, four chunks at a time.
