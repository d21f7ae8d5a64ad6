# KEY-49: nodes did not start while the repository's file system failed

**Found by** an independent tester of platforms.

**Symptom.** After EIO in the repository, a key node with a file seal store exited at its start. Under the documented systemd override, no key or storage node started.

**Cause.** The check that the seal directory is outside the repository failed if it could not resolve the repository's path. systemd resolves each `ReadWritePaths` entry too.

**Fix.** A path that fails, or does not resolve within 2 s, is compared as written. The shipped units may write below `/mnt/repositories`, so no unit names the repository itself.

**Test.** `TestUnresolvableRepositoryDoesNotKeepASealStoreClosed`. The tester's script for systemd has the old override as its default, and ran with an empty one.

**Cost.** Operators must replace an existing override.
