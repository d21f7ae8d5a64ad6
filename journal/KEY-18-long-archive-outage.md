# KEY-18: the archive does not open after a repository outage of 12 hours

[Mirrors on storage nodes](key-archive-mirrors.md) now keep an archive that opens. The argument below still applies if they fail too, for 20 hours.

- **Found by** an independent tester of the key service. An erasure waited 13 hours for the repository and got its receipt. All key data directories were then lost before the repository returned, and `recover` refused the archive.
- **Cause:** after 12 hours, members destroy their older seal keys without waiting for the archive.
- **Test:** `TestMirrorsOpenAfterReceiptsThatPassedOverTheRepository`.
- **What limits it:** the archive opens again once the leader has caught it up. During the first 12 hours, an operator can move it with `--key-archive` and `confirm-archive`.

## Why no fix keeps all promises

Three promises meet here:

1. After a receipt, no old copy and no later seal store together yield the user's key.
2. An erasure that has taken effect gets its receipt within 24 hours, also while the repository is unreachable.
3. The seal stores and the repository suffice to recover every other user.

Let the archive hold `n` users when the outage begins, and let any `k` of them be erased during it. The archive is the same for every choice, because nothing can write it. By 2 the receipts are issued. By 1 and 3 the stores then open, with that archive, exactly the other users. So their contents determine the choice, and must have at least log2 C(`n`, `k`) bits, whatever the key tree or cipher.

For 40 million users and 1,000 erasures that is 16,724 bits. Five TPM stores have 15,360 bits in all, signing keys and checksums included, and three of them must suffice. At 50,000 erasures a day, half an hour of outage exceeds that. With today's tree even one erasure does not fit: it needs the keys of up to 33 subtrees beside its path, and a store has two slots.

| Design | Gives up | Evidence |
|---|---|---|
| Wait for the archive without a limit | 2 | Tried: `GetReleasedSequence` in internal/keyservice/erasure/rounds.go never passed over the archive. The case then recovered the key service, but after 13 hours the erasure was still pending, and `TestOverdueErasureNeedsOnlyTheKeyMajority` failed for lack of a receipt. |
| Wait only for requests that got 503 because of the outage | 2 | P4 covers only acknowledged requests, so its wording would allow this. But every request of the outage gets 503, so none of those users' keys would be destroyed until it ends. The bug would stay for a request from just before it, or a scheduled one, which may still need its seal round. |
| Keep the older seal key, or an escrow of the root | 1 | With the unchanged archive it opens the erased user |
| Write the changes to a second location, such as the storage nodes | 3, if that is lost or unreachable too | It makes the loss rarer. `--key-archive` lets an operator do this. |
