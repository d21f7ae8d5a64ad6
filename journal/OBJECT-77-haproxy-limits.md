# OBJECT-77: the shipped HAProxy had tighter limits than a gateway

**Found by** an independent tester of connectors.

**Symptom.** An object with 93 metadata entries got 502, and a download at 2 KiB/s was cut after 6 minutes.

**Cause.** HAProxy's defaults allow 101 headers and a buffer of 16 KiB. The kernel wakes it only once a third of a 4 MiB send buffer has drained, which takes longer than `timeout client`.

**Fix.** 4,096 headers, a buffer of 32 KiB and `timeout client 30m`. The file also sets `X-Forwarded-Proto`. A smaller send buffer was rejected, because it slows distant clients.

**Test.** `TestHAProxyServesAnObjectWithManyHeaders`. The slow download takes over 6 minutes, so only the tester's script shows it; that passes now.

**Cost.** Twice the buffer memory for each active request. A client that stops reading, or never ends its handshake, keeps its connection for 30 minutes instead of 6.
