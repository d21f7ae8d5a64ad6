# ERASE-7: an empty `--file` cancelled every erasure of a key

- **Found by** an independent tester of the operator's tools, with `erasure cancel --file "" --access-key KEY`.
- **Cause:** commands took an empty value for an absent flag, and three of them had their own check for one flag.
- **Fix:** the guard that wraps every flag refuses an empty value, also for repeatable flags, and every command refuses an empty argument. The separate checks are gone. `--reference`, `--description` and `--preferred-zone` still take an empty value, as do the flags of `serve`, `dev` and `bench`, where a later flag overrides an earlier one.
- **Test:** `TestMistakenCommandsFailAndChangeNothing` in test/mounts.
- **Cost:** a script that passes an empty value, such as `events --after ""`, must omit the flag.
