# KEY-44: recovery commands failed at random on a TPM's character device

**Found by** an independent tester of platforms, with Linux in QEMU.

**Symptom.** 58 of 180 runs of `key-service recover` and `access-key recover` failed with `EOF`. 0.5.0 had no failure.

**Cause.** Go makes the device non-blocking, so the driver only queues a command, and an early read returns no bytes. go-tpm polls first only for an `*os.File`, and 0.6.0 passed it a wrapper. `serve` escaped because its lock made the descriptor blocking. Every test used an emulator's socket.

**Fix.** `openTPMDevice` makes the descriptor blocking, for every caller, `audit` included.

**Test.** `TestStoreWorksOnTheKernelsDevice` boots Linux with a TPM chip, and failed at the 13th read-only open without the fix.

**Cost.** `make test` needs QEMU and Debian's kernel image.
