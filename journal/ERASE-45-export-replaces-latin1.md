# ERASE-45: `hold export` destroyed Latin-1 text in headers

- **Found by:** an independent tester of clients.
- **Symptom:** the metadata `Müller` in Latin-1 was exported with U+FFFD, and the command exited with 0.
- **Cause:** the route passed the header's bytes to encoding/json. Only the change feed took text that is not UTF-8 for Latin-1.
- **Fix:** admin responses and the feed share `wipe.AppendEscapedJSON`, which does so. That also covers the export of returned replicas.
- **Test:** `TestMarshalJSONKeepsLatin1Text`.
- **Cost:** none.
