# Batched frames against gRPC

Each write crosses the network three times, so the cost of a message sets much of the cost of a write.
gRPC was the first choice. `experiments/grpcstreams` echoes 1 KiB from 256 callers over mutual TLS on
4 cores and checks each reply. gRPC got every advantage: no Protocol Buffers, 16 MiB windows, and no
call IDs on the stream. Three alternating runs on a busy machine; CPU covers both ends.

| Option | CPU per round trip | Allocations |
|---|---|---|
| Batched frames (`internal/transport`) | 16.7 to 17.7 µs | 2 |
| One gRPC stream | 25.6 to 31.4 µs | 17 |
| gRPC unary calls | 103 to 114 µs | 125 |

Frames won. The stream came closer than expected, but it would still need our own call IDs, deadlines
and error classes on top, which is most of what the frames' code does.

## Paused peers

TCP never notices a paused process, because its kernel keeps acknowledging. A timeout for each attempt
would have to suit both a 1 ms write and a 30 s long poll. Instead a connection with pending calls is
pinged after 100 ms of silence, and its calls fail 300 ms later. A fixed interval was rejected on
paper: 1,000 nodes in long polls would send the controller 10,000 pings a second. The interval doubles
while no new call starts.

## Node identity

A node ID is a hash of the node's name. IDs assigned by the controller were the first plan, but they
are lost with the controller's state, which the key archive does not hold. Certificates stay in
memory, so a wiped disk needs no operator and a copied one holds no private key. The cost is that a
node needs its token and a key majority at every start.
