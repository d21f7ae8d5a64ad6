# LOAD-16: an overloaded gateway answered 400 RequestTimeout to a healthy client

- **Found by** two runs at full size, in each of which one photo upload got it. Neither recorded which of the causes applied, or whether the starved generator had really paused for 20 s.
- **Causes:**
  1. From 90% of the connection limit, the gateway ends a request whose client is 1 s behind. That is its own shortage, but the answer was the client's error.
  2. A blocked read or write counted as the client's lag, even if the kernel had the bytes or the room, and only the event loop had not run. An idle connection with an unread request was closed likewise.
  3. A read that the handler interrupted had the same error as a timeout. The key handle's error replaced it, so no client is known to have seen this one.
- **Not causes:** waits for admission, memory and storage. No read is blocked during them, so they count toward the stall timeout, which gives 503.
- **Fix:** each sample asks the kernel whether the socket is ready. Only a lag above the full client timeout gives 400; any other interruption gives 503 `SlowDown`, also inside a form's headers.
- **Tests:** `TestUnreadInputDoesNotCountAgainstTheClient` and `TestWritableSocketDoesNotCountAgainstTheClient` in internal/gateway/s3api/httpserver; `TestRequestsEndedAtTheConnectionLimitGet503` and `TestInterruptedUploadGets503` in internal/gateway/s3api.
- **Cost:** one `poll` call four times a second for each blocked transfer.
