# Zeroing plaintext in the gateway

## Problem

After a receipt, a gateway's pooled buffers and garbage still held the user's bodies and names. `TestGatewayKeepsNoPlaintext` writes objects that repeat a random marker and searches `/proc/PID/mem` for it.

## Options

| Option | Outcome |
|---|---|
| Run each request inside `secret.Do` | Rejected: each allocation then takes a global lock, which capped a 16-core benchmark at 300,000 operations/s ([key-wiping.md](key-wiping.md)). |
| `GODEBUG=clobberfree=1` | Rejected on paper: a debugging aid that overwrites every freed object, ciphertext included, and only after a collection. |
| Keep plaintext in buffers that have one owner, and zero them after the response | Chosen for requests. Strings alias the request's head, the decrypted record or a per-connection arena, which also removes allocations. |
| The same for the listing cache | Rejected: a page that is being rendered shares the cached names, so zeroing on eviction could send a wrong listing. |
| Allocate cached names inside `secret.Do`, 4 KiB at a time | Chosen for listings, and for the XML decoder. |

## Copies that the scan or the code reading found

- `append` leaves the old array behind. `SealRecord`, the XML writer and the canonical request of SigV4 now reserve their size first.
- `Reset` of MD5 and SHA-256 keeps the last partial block of the body.
- `[]byte(name)` in `DeriveObjectID` was expected to stay on the stack. It does only up to 32 bytes, so short test names hid the copy.
- In 3 of 6 runs, 16 to 80 bytes of a body were found next to AES-GCM's byte-swap mask or on a signal stack: vector registers that a preemption signal had saved. With `GODEBUG=asyncpreemptoff=1`, 25 of 25 runs were clean. Turning preemption off in production would let one long loop delay every collection, so the threat model states the limit.
- In 1 of 25 runs a cached name survived the first forced collection, so the test waits for later ones.
- Over HTTPS, requests stayed in receive buffers that `crypto/tls` had outgrown. It reads into the buffer in which it decrypts, so the connection below it sees that memory, and zeroes it when another is offered. Send buffers are never shown to it before encryption: in 3 of 20 runs an outgrown one held a response's headers. They come from a pool that the node's other TLS connections share, so allocating them inside `secret.Do` would not cover them. That limit remains.
- In 2 of 60 further runs, one 16-byte register was found spilled on a goroutine stack. The markers now have 26 bytes, so that the test finds buffers and not that stated limit.
