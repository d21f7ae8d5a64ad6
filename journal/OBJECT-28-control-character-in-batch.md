# OBJECT-28: one key with a control character failed a whole DeleteObjects

- **Found by** an independent tester. PutObject accepts a key with U+0001, and listings show it as `&#1;`, but a DeleteObjects that named it got 400 `MalformedXML`.
- **Cause:** XML 1.0 forbids such characters even as references, and `encoding/xml` has no option to accept them.
- **Fix:** DeleteObjects escapes them before the decoder and restores them in each key. Other documents still refuse them, since their values can end up in headers.
- **Test:** `TestDeleteObjectsAcceptsEveryKey`.
- **Cost:** up to two more copies of such a body. A client with a strict XML parser cannot read a reply that names such a key, and must set `Quiet`.
