# LOAD-3: temporary credentials drove a gateway past its memory limit

- **Found by** an independent tester of access control. 400 unread listings of 6 MB took 2.4 GiB with `GOMEMLIMIT=1GiB`. 16 DeleteObjects documents of empty elements took 2 GiB.
- **Cause:** a response body reserved no memory, and every reservation ended before the body was sent. A document reserved 4 times its size, but decoding it took up to 60 times.
- **Fix:** any response body above 65 KiB stays reserved until it is sent. Listings and DeleteObjects reserve it beforehand, and other GETs get 503 afterwards. The response
  of a write is counted but never refused. A document's elements and attributes are counted before it is decoded: each reserves 256 bytes, and over 131,072 get 400.
- **Tests:** `TestUnreadResponsesKeepTheirMemoryReserved`, `TestXMLNodesAreLimitedBeforeDecoding`.
- **Cost:** a listing page above 65 KiB, about 200 objects, now gets 503 while the memory for transfers is full, as a download of that size does.
