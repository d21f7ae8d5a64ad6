# Seal store layout

The file store and the TPM must obey the same rules, and the simulation must be able to tear their writes.
Three implementations of one store interface would repeat those rules, so there is one `Store` over a
`Device` of four 96-byte slots. Both private keys are 32-byte seeds, which keeps a slot within one NV write.

- **Identity in two slots.** Recovery changes the incarnation. With one slot, a torn write would lose the
  signing key.
- **A failed write may have succeeded.** The device could then hold a seal key that the member does not
  know about, and the member would cosign falsely. `Sign` first overwrites every such slot. A test tears
  each write at each byte.
- **Rewriting valid slots at start was rejected.** It would cover a key that is only in the page cache, but
  after a full outage every node would rewrite its only key at the same time. The file is synced instead.
- **No TPM counter index.** It would double the writes that it counts. Each record, empty ones included,
  carries the write count. The TPM device skips writes that change nothing, so a crash loop causes no wear.
- **No NV password.** Kept on a disk, it would tie the seal store's survival to that disk.

None of this was run on a physical TPM. Rate limiting is tested by injecting `TPM_RC_NV_RATE` in front of `swtpm`.
