# OBJECT-20: two runs copied two people into one user

- **Found by** an independent tester of clients and connectors. Two batches' maps assigned the same ID, and `--sync` replaced the first person's objects.
- **Cause:** the check for shared users covered one run, and the origin tag of another prefix was overwritten.
- **Fix:** a user with the tag of another prefix is reported and left alone.
- **Test:** `TestSecondPrefixIsNotCopiedToTheSameUser` in test/migration.
- **Cost:** merging two prefixes on purpose takes the removal of the tag.

A tester of the fix showed that two concurrent runs still merged two people. The gateway now compares and sets the tag in the commit that starts the migration.
