# OBJECT-28: one key with a control character failed a whole DeleteObjects

- **Found by** an independent tester. PutObject accepts a key with U+0001, and listings show it as `&#1;`, but a DeleteObjects that named it got 400 `MalformedXML`.
- **Cause:** XML 1.0 forbids such characters even as references, and `encoding/xml` has no option to accept them.
- **Fix:** DeleteObjects escapes them before the decoder and restores them in each key. Other documents still refuse them, since their values can end up in headers.
- **Test:** `TestDeleteObjectsAcceptsEveryKey`.
- **Cost:** up to two more copies of such a body.

## The reply made boto3 repeat the request

- **Found by** an independent tester of that fix. boto3 could not parse the 200 that named such a key, sent the batch five times, and reported 500. Two keys got 10 delete markers.
- **Fix:** the reply has no `Deleted` entry for such a key. An `Error` entry has an empty `Key`, and quotes the key in its `Message`. A replacement character would name another key.
- **Test:** `TestDeleteObjectsReplyIsValidXML`.
