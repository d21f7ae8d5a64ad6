# KEY-50: a returning repository stopped a key service that was recovered from the mirrors

**Found by** an independent tester of copies and rollbacks.

**Symptom.** The repository was two commands ahead of the mirrors, neither about a user, and the key service stopped until a second recovery.

**Cause.** Any command beyond the recovery's origin was a conflict in the repository, while the mirrors' commands were examined.

**Fix.** Both use `checkOrigin`. In the repository, its own `RecordArchive` is harmless too, and a file without a member's signature is not.

**Test.** `TestRepositoryThatIsHarmlesslyAheadOfARecoveryIsNoConflict`.

**Cost.** The leader reads those segments whenever it opens the repository, until that has a new base.
