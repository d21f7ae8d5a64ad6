# OBJECT-86: a version marker revealed whether a key outside the scope exists

- **Found by** an independent tester of clients. With `version-id-marker=null`, credentials for one prefix got 400 for a `key-marker` that exists elsewhere, and 200 otherwise.
- **Cause:** the listing read the marker's key to find the order of its null version, and only the prefix is checked against the scope.
- **Fix:** a marker outside the prefix is not read, because the page has no version of its key.
- **Test:** `TestVersionMarkerOutsideThePrefixIsNotRead` in test/simulation, and the tester's script.
- **Cost:** none.
