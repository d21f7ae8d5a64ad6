# OBJECT-10: `migrate` exited with 0 after a 410 or a corrupt read

- **Found by** an independent tester of access and migration.
- **Cause:** any 410 counted as the erasure of the cluster's user, also one from the source. An object whose ETag is no MD5 was read once and committed unchecked.
- **Fix:** errors record which side sent them. An object without an MD5, which includes KMS objects, takes the existing path of two reads. So does a single part over 5 GiB, which one PUT cannot carry. A listing that repeats its continuation token now fails, and no longer loops.
- **Test:** `TestSourceThatAnswers410IsAProblem` and `TestCorruptReadWithoutMD5IsNotCommitted` in test/migration.
- **Cost:** KMS objects are read twice.
