# OBJECT-50: `hold export` omitted a version that expired during its listing

- **Found by** an independent tester of clients, who stalled the export of a suspended user over midnight. It exited with 0.
- **Cause:** the listing has the kept versions first and then the live ones. An expiry moved the version from the second range to the first between two pages.
- **Fix:** the command lists the kept versions again afterwards.
- **Test:** `TestHoldExportListsAVersionThatExpiresBetweenTwoPages` in internal/cli, and the tester's script.
- **Cost:** a second listing of the kept versions. A caller of the HTTP API must make that pass itself.
