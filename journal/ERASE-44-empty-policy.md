# ERASE-44: an empty `Policy` granted every action of the role

- **Found by:** a design review, and shown by an independent tester of clients.
- **Symptom:** AssumeRole with `RoleArn` `BUCKET/*` and `Policy=` gave credentials that deleted a photo.
- **Cause:** an empty parameter counted as an absent one, as in [ERASE-36](ERASE-36-null-and-empty-members.md).
- **Fix:** it gets 400 `ValidationError`.
- **Test:** `TestAssumeRoleRefusesAPolicyWithoutAValue`.
- **Cost:** none.
