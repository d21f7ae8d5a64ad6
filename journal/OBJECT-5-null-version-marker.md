# OBJECT-5: a version listing repeated a key after its null version

**Found by** an independent tester of S3 clients.

**Symptom.** A job that keeps two versions of each key while it pages deleted all versions of one key.

**Cause.** `NextVersionIdMarker` was `null`, which has no position. The next page looked the version up. If it was gone the key started over, and if it had been replaced the position was the new one.

**Fix.** The marker of a null version is its sort position, in the form of a version ID, which gateways of 0.4.0 accept too. A literal `null` whose version is gone gets 400 while the key has other versions, since either guess is wrong for some keys.

**Test.** `testListingContinuesAfterNullVersion` in test/gateway.

**Cost.** A client that builds the marker from the last entry, and deletes that entry, must use `NextVersionIdMarker`.
