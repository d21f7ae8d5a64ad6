# STATUS-20: a saved response with a receipt was called invalid

- **Found by:** an independent tester of release 0.6.0.
- **Symptom:** `receipt verify` refused a saved response of `GET erasures/USER`, which the page accepts. The page refused it after seven Windows code pages, and called that of a scheduled erasure unreadable.
- **Cause:** only the page called `receipt.ExtractFromResponse`, and it had one text for all its errors. The API sent the dash of a signature line as UTF-8, which only `receipt get` escaped.
- **Fix:** the command extracts the receipt too, the API sends receipts in ASCII, and the page says that an erasure has no receipt yet.
- **Test:** `TestSavedResponseIsASCIIAndVerifies`, and the page's case `pending-response`.
- **Cost:** one copy of each receipt in the gateway, and one in the Go client.
- **Failed attempt:** escaping only in the gateway. The compatibility tests compare the bytes of a receipt across releases, as a caller may, so the Go client now undoes the escape.
- **Changed test:** the promise checker compared raw responses, and so failed P4 across an upgrade. In that test alone it now gives the dash one spelling, and still compares every other byte.
