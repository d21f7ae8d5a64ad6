# ERASE-33: a large response was still sent after the receipt

- **Found by** an independent tester of connectors. All 3.6 MB of a batch's response arrived 30 s after the receipt.
- **Cause:** only a download kept the user's key open while it was sent. Any other body was written after its last check, at the client's pace.
- **Fix:** the handler sends every body above 65 KiB like a download. It opens the keys of the response's users again, checks them every 256 KiB, and zeroes the body before it releases them. For an admin route those are the users whose keys the request has used, so no route needs to declare them. If a key cannot be opened after a change, the answer is 503, because the change has taken effect.
- **Test:** `TestLargeResponseEndsAtTheReceipt` in test/gateway, for a batch and a held version. In the tester's script 403,968 bytes arrive, which were in the sockets.
- **Cost:** one more lookup in the key cache for a large response. The loss of the lease now cuts such a response, as it cuts a download.
