# KEY-32: one failed write to a TPM emulator failed every later command

- **Found by** a reviewer who read the code, and reproduced with a socket that closes during a write.
- **Cause:** the library's transport keeps its connection after a failed write, and refuses to write again before a read. The seal store stayed unreadable until the node restarted.
- **Fix:** each command opens its own transport.
- **Test:** `TestEmulatorAnswersAfterAFailedSocketWrite`.
- **Cost:** one `stat` for each command. A physical TPM does not use this transport.
