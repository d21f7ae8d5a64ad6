# DISK-21: a chunk without an intact copy gave 500

**Found by** an independent tester of blob storage.

**Symptom.** With all three chunks files truncated, GET answered 500 instead of the promised 503.

**Cause.** The gateway mapped only a missing chunk to 503.

**Fix.** It maps a damaged chunk in the same way.

**Test.** `TestReadOfAChunkThatIsDamagedEverywhereGets503`.

**Cost.** None.
