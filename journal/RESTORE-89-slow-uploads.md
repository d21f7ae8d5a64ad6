# RESTORE-89: uploads to a slow repository were abandoned and repeated

**Found by** an independent tester of capacity.

**Symptom.** A burst of 200 MB to a server that read 3.2 MB/s had not been stored after 264 s.

**Cause.** A file fits in the socket buffers, so its upload looked stalled after 10 s. The kernel kept sending the abandoned one beside its repetition.

**Fix.** The stall timeout of an upload grows by the time that all slow uploads of the process need at 256 KiB/s, up to 5 minutes. A closed connection discards its unsent bytes. The same burst then took 91 s. A first version recomputed the allowance each second, and so abandoned the last uploads of a burst as the others ended.

**Test.** `TestUploadsThatShareASlowServerAreNotAbandoned`.

**Cost.** If the server hangs during many uploads, they fail up to 5 minutes later.
