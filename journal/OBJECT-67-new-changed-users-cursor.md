# OBJECT-67: a new cursor of changed users got 409, or skipped users

- **Found by** an independent tester with a history checker: 12 of 600 new cursors got 409 while other workers started.
- **Cause:** if another reader raised the highest mark in both rounds of the start, the cursor got a third mark that no partition had. It was expired at first, and later stood for a mark from after the start.
- **Fix:** the cursor has the mark of the last round that ran.
- **Test:** `TestCursorThatStartsBesideAnotherReaderIsValidAndSkipsNoUser` in internal/gateway/changedusers, and the tester's script in both variants.
- **Cost:** none.
