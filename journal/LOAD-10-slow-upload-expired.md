# LOAD-10: an upload at a permitted rate was aborted as idle

- **Found by** an independent tester of blobs: 1 MiB at 1,080 bytes a second got 503 after its last byte.
- **Cause:** only a whole chunk renewed an upload. A chunk may take 17 minutes, and an upload expires after 15.
- **Fix:** the gateway runs `Upload.KeepAlive` while it reads the body. The client timeout still ends an upload that stops.
- **Test:** `TestKeepAliveRenewsAnUploadWithoutChunks`, in simulated time. The gateway's call of it has no test, because that would take 17 minutes.
- **Cost:** one more command a minute for each upload that lasts over a minute.
