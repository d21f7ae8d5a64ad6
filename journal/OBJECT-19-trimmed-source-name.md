# OBJECT-19: `--map` trimmed a quoted source name

- **Found by** an independent tester of clients and connectors. A user whose name ended in a space was migrated empty, and `--check` passed.
- **Cause:** every name was trimmed.
- **Fix:** a quoted name is taken exactly. An unquoted one with surrounding spaces has two readings and is refused.
- **Test:** `TestQuotedSourceNameKeepsItsSpaces` in internal/migration.
- **Cost:** none.

A tester of the fix showed the reverse: a stray space in a quoted name migrated nothing. Such a name without objects is now reported.
