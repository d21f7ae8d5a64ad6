# LOAD-4: one access key filled the admin queue

- **Found by** an independent tester of access control. After 8,192 requests with delayed bodies, or 8,192 abandoned long polls, sign-ups, erasures and the key's own revocation got 503.
- **Cause:** an admin request took its ticket before it read its body, the queue had no owners, and a closed connection did not end a long poll.
- **Fix:** the ticket follows the body, and is charged to the access key. A key's long polls have a share of their own, so they cannot block its erasures. The limit is now 16,384,
  so that one key still gets 8,192. The server's sampler calls a request's `Monitor`, with which a long poll answers as soon as its client has closed the connection.
- **Tests:** `TestPollsOfOneKeyCannotFillTheAdminQueue`, `TestLongPollEndsWhenItsClientCloses`.
- **Cost:** a client that half-closes its connection gets the current state at once, as after the end of `wait`. Each long poll costs four system calls a second.
