# DISK-2: a retired store was never tried again, and a restore deleted it

**Found by** an independent tester of record storage.

**Symptom.** All nodes started once while one log file was missing. After the files returned, the partitions stayed unavailable. The advised restore deleted the three complete stores.

**Cause.** The agent opened only the newest store, and deleted the others once no partition listed a lost replica of the node. A restore clears that list.

**Fix.** Every deletion of a store needs a verdict of the controller (`assessStores`): fresh heartbeats show a majority of every partition, and none has missing replicas. That holds
for a store of unknown content. While a partition needs a retired store, the node opens it again after each start and each change of its files, and continues with it. After a restore it
saves the store's replicas as returned ones. A store that failed while it ran, or was exported, gets the file `disabled` and never runs again.

**Test.** `TestRetiredStoresResumeOnceTheirFilesAreComplete`, `TestUnreadableStoreOutlivesARestoreAndBlocksTheRemovalOfItsNode`, `TestRolledBackStoreIsNeverCurrentAgain`.

**Cost.** Opening a retired store restarts the node's replicas. After a restore, an unreadable store keeps its space until `partition returned discard --missing`. Two new calls to the controller.

**Attempts.** The first version disabled every store that was behind its watermark, so a partly copied log file still needed a restore. The controller can repeat that
comparison, so such a store now stays eligible. A list of replicas beside each store would allow a verdict for each partition, but can be damaged with the store.
