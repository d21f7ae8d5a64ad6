# OBJECT-73: the quota refused writes that fit

- **Found by** an independent tester of the features of 0.6.0, in three forms.
- **Causes and fixes:**
  - The check before an upload took the upper bound of a form's file for its size. It takes the lower bound.
  - It read the usage and the replaced record at different instants, and refused 20 of 112 racing overwrites. It now refuses only if a scan shows no change of the key since before both reads. Comparing two readings would miss a put and a deletion between them.
  - A partition counts a due version until its expiry is committed. If rules apply, a refused write expires the due versions and uploads once, and tries again. A usage request expires due uploads too.
- **A fault of the first fix,** found by an independent tester of it: each refusal listed all objects. With 100,000 beyond the listing cache, 126 of 128 writes timed out. Refusals now share one pass, and the next waits 19 times its duration (`TestRefusedWritesSharePacedExpiryPasses`). [OBJECT-103](OBJECT-103-quota-refusal-in-expiry-pause.md) covers what becomes due in that pause.
- **Test:** `TestQuotaRefusesNoWriteThatFits` in test/simulation. Only the tester's script covers the forms.
- **Cost:** a refusal of a user with rules walks the cached listings, and commits twice. An early refusal takes two more scans.
