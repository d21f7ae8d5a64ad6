# OBJECT-83: an extra CRLF turned idle time into a 400

- **Found by** an independent tester of connectors. After a PUT with a trailing CRLF and 25 idle seconds, a valid GET read an unsolicited 400.
- **Cause:** the server took the CRLF for the start of a request, whose client was then too slow.
- **Fix:** it discards one CRLF, and stays idle if nothing follows.
- **Test:** `TestExtraLineEndLeavesTheConnectionIdle` in internal/gateway/s3api, and the tester's script.
- **Cost:** none.
