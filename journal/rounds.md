# Rounds that follow the load and the destination

## Problem

At 50,000 requests/s on 16 cores, the default shape spent 68 µs of each request in storage nodes, against 25 at saturation. The difference is work for each
packet, sync and wake-up: the rule of [many-nodes.md](many-nodes.md) gave rounds of about 1 ms at that rate, reads and writes were answered in separate packets, and
each batch in a gateway had a goroutine, a context and two timers.

## Design

- A gateway sends all batches of a tick from one goroutine, and that goroutine writes each socket once, without blocking. The connection's reader finishes a batch.
  Only a batch that fails or meets a new term gets a goroutine and a context.
- `transport.FlushGroup` replaces the endpoint-wide hold and its timer. It serves the gateway's requests, Raft's messages and the replies.
- In long rounds, a storage node answers each gateway once, and announces its interval in a header field that 0.5.0 ignores. No format changed.
- A node chooses long rounds by trial, because no rate tells independent clients from clients that wait for each reply.
