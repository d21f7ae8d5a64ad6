# OBJECT-101: `migrate` could not copy a multipart object whose name has a control character

- **Found by** an independent tester of clients. Each attempt failed with an XML syntax error, and left an open upload.
- **Cause:** the responses that create, complete and list uploads repeat the name, as in S3, and XML 1.0 cannot express that one.
- **Fix:** the command drops the repeated name before it parses the response to a POST, and lists uploads with `encoding-type=url`.
- **Test:** `TestMultipartObjectWithAControlCharacterIsCopied` in test/migration.
