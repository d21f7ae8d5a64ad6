# K44: overwritten chunks were not deleted for 15 minutes after a storage node had failed

**Found by** the release check of 0.6.0.

**Symptom.** With the continuous backup on and a node down, the chunks of an overwritten photo were not deleted within 80 s.

**Cause.** By reading: each round pins the blobs of its partitions, and the pin of a leader that failed during one lasted for the upload timeout. The script passed in its one run before this fix, since the failure must fall within a round.

**Fix.** From cluster version 6 a pin expires after 30 s, and is renewed every 3 s. After a loss, nothing is still swept until `discard --missing`, because returning replicas may need those chunks.

**Test.** `TestOnlyThePinOfAStoppedHolderExpiresWithinAMinute`.

**Cost.** A backup task that is cut off from its partition for 30 s is repeated if it then misses a deleted chunk.
