# Wiping keys from memory

## Problem

After a receipt, no gateway or key node may hold the user's key, a retired root or a retired seal key.
Go copies keys freely: `aes.NewCipher` and `cipher.NewGCM` each put a key schedule on the heap,
`crypto/hmac` keeps the padded key, HPKE expands its seed, and the runtime moves stacks. The gateway sets
up at least one cipher per request, so the answer had to scale past 150,000 set-ups a second.

## Options

Derive a key, set up AES-GCM and seal 1 KiB. Three runs each, on a shared 32-core EPYC with a load average
near 19: `GOEXPERIMENT=runtimesecret go test ./internal/keymem -bench SealNote -cpu 1,16`.

| Option | 1 core, µs | 16 cores, operations/s | Copy is erased |
|---|---|---|---|
| Cipher state not wiped | 1.69 to 1.93 | 1,080,000 to 1,160,000 | When the memory is reused |
| Everything inside `secret.Do` | 2.10 to 2.13 | 300,000 to 307,000 | At the next collection |
| Set-up outside `secret.Do`, state zeroed | 1.93 to 2.04 | 1,000,000 to 1,160,000 | At once |

`secret.Do` is slower on 16 cores than on one, because each allocation inside it takes
`mheap_.speciallock`. Without allocations it only clears the stack and registers.

## Decision

Use each mechanism where it is cheap:

- HMAC, wrap and unwrap run inside `secret.Do` and do not allocate. That needed HMAC composed from
  `crypto/sha256` on the stack; a test compares it with `crypto/hmac`.
- Cipher set-up runs outside, and both key schedules are zeroed through `reflect`. A test fails if a Go
  release puts a pointer into either struct. The price: a signal during set-up can save round keys.
- HPKE and Shamir allocate too much to zero by hand, and are rare. They run inside `secret.Do`, and
  `Store.DestroyKey` collects before the member can cosign.
- Keys live in an `mmap` arena, 40 bytes each, behind 8-byte handles with a generation. A plain pointer
  would let a use after `Destroy` encrypt under zeros or under another user's key; a handle panics.
- `crypto/tls` decrypts into a buffer that callers cannot wipe, so keys and shares are wrapped inside RPCs.
  A wrapping key sent with the request would pass through the same buffers, and a long-lived one would
  open the leftovers. Hence X25519 sessions of 250 ms. They use CIRCL's X25519, which works in place in the arena and allocates nothing.
  `crypto/ecdh` copies the private key to the heap, which the first version zeroed through `reflect` on a private field.

`test/keywipe` scans `/proc/PID/mem` for each 16-byte half of the keys, their HMAC pads and the expanded
seal keys. It passed 60 erasures under load, half of them after an election.

## What failed

The first HMAC was assumed to stay on the stack and did not. When the compiler inlined `computeHMAC`, it
no longer inlined `sha256.New` in the copied closure, so the digest and padded key escaped inside
`secret.Do`. Sealing a note cost 14 allocations and 7.2 µs; `//go:noinline` alone made that 3 and 3.1 µs.
`TestHotOperationsDoNotAllocate` now guards it.

## Not tried

Caching a cipher per user would save the set-up, but objects have their own keys, and 760 bytes of heap
per cached user would be in core dumps.
