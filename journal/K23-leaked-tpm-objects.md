# K23: killed key nodes exhausted the objects of an emulated TPM

**Found by** a review of the code.

**Symptom.** A key node identifies an emulator by creating its endorsement key. A kill before it flushes that key leaves it loaded. Once the emulator is full, the node cannot identify it, and a repair needs an administrator. Character devices never get that command.

**Fix.** If the emulator has no room, the node flushes its transient objects and tries again.

**Test.** `TestKeysOfKilledProcessesDoNotExhaustTheEmulator` fills swtpm. **Cost.** None.
