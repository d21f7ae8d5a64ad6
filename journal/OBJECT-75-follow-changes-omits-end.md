# OBJECT-75: `FollowChanges` hid the end of a pass

- **Found by:** an independent tester of the change feed.
- **Symptom:** if the last page of a pass was empty, the caller saw no page without `HasMore`, and so kept its deleted objects.
- **Cause:** `FollowChanges` dropped every empty page. Its requests also waited for a change while a pass was open.
- **Fix:** it passes the page that ends a pass, even if that is empty, and waits only between passes.
- **Test:** `TestFollowChangesPassesTheEndOfEachPass`.
- **Cost:** a caller may get one empty page after the start. That includes a start with a cursor, which may have been stored in the middle of a pass.
