# K41: `damage list` misses damage that nothing has read

**Found by** reading the code.

**Symptom.** One bit of a photo flipped on all three replicas. `damage list` exited with 0, and the next GET got 503. After that GET it named the photo.

**Cause.** The command asks the blob nodes what they know, and reads no chunk. A scrub takes up to 14 days.

**Open.** No fix was attempted. The command could read the chunks of the named users.

**Test.** `damage-list-omits-unread-chunk` in test/knownissues is expected to fail.
