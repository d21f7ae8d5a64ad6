# Slow clients

**Problem.** A gateway admitted 1,024 transfers, so 1,100 phones at 20 KB/s blocked every other photo. Three more limiters counted chunks, large documents and unverified
documents, and 200 unfinished `DeleteObjects` bodies took all 128 slots that erasure batches needed too.

| Option | Outcome |
|---|---|
| Raise the counts | Rejected on paper. Each transfer held at least a chunk, so 8,000 need over 8 GiB before a byte has moved, and the kernel's send buffers up to 4 MiB for each download. |
| Send a slow upload's segments to the volumes as they arrive | Not built. A chunk's size is part of the blob format, and smaller chunks multiply the syncs. |
| Reserve a whole chunk when an upload is admitted | Rejected on paper: a client that sends only headers would hold 1 MiB. |
| One budget of bytes with four priorities; buffers follow the client | Chosen. An upload can still be refused within its first chunk, but only after new transfers have been refused for an eighth of the budget. |

A download cannot judge its client by the first writes, because the sockets accept megabytes at once from any client. `TCP_NOTSENT_LOWAT` bounds that, and the window
ignores the first 768 KiB. While under an eighth of the budget is in use nothing is narrowed, so the usual download still fetches all its chunks in one round trip.

**Memory.** `BenchmarkSlowClients` finished all 4,000 uploads and 4,000 downloads with a peak of 5,972 MiB resident. Since then an upload collects segments of 64 KiB in
place of a buffer that grows by half, and a slow download's window narrows to one segment. The only later run had 2,000 of each, so **it does not show a saving**: all
finished, with a peak of 3,696 MiB. Another client's p99 was 5 ms for reading a note, 107 ms for writing one, and 34 and 252 ms for a photo. Both runs shared a busy machine.
