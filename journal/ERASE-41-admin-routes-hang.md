# ERASE-41: two admin routes hung without a key majority

- **Found by:** a design review.
- **Symptom:** `POST backup-drills` and `POST damage-deletions` gave no answer in 60 s.
- **Cause:** each route chose its own timeout, and these two had none. A call to the key leader retries until its context ends.
- **Fix:** the route wrapper ends every request after 15 s without progress, plus the wait of a long poll. Scans report their progress.
- **Test:** `TestEveryAdminRouteAnswersWithoutAKeyMajority` sends every route of the table.
- **Cost:** none. A drill allows 10 minutes without a record, since it may first read many files of a slow repository; its calls to the key nodes have 15 s.
