# LOAD-17: pages of the change feed collapsed the storage nodes

- **Found by** an independent tester of the limits. 2,500 devices behind links of 1 Gbit/s took a storage node to 11.6 GiB, and the pages fell to 0 to 66 a second.
- **Causes:**
  - A page carries up to 2 MiB of values, and nothing bounded the replies that awaited the network. At 512 MiB the connection closed, and the gateway repeated all calls.
  - The node computed replies for callers that had left, and took a buffer before it waited for a slot.
  - The gateway did not count feed scans as pending requests, so their admission window never closed.
- **Fix:** a scan whose reply has 128 KiB or more reserves it between the index lookup and the reads, until it is written or its connection closes. The limits are 16 MiB for a peer and 512 MiB for the node. It waits up to 1 s without a slot, and is then refused; a listing's later page waits until its deadline. A call whose caller has left is dropped. The gateway counts feed scans, and returns what it has read if a later scan of a page is refused.
- **Wrong first version:** feeds shared the admission queue of listings, of which 65 of 78 then got `SlowDown`. They now have their own.
- **Test:** `TestLargeScanWaitsForTheQueuedRepliesAndASmallOneDoesNot` in internal/storage/partition, and the tester's script in both modes. On a busy machine it served 115 and 121 pages a second, some of them partial, against baselines of 104 and 87. A storage node had at most 590 MiB, and no upload, listing or small write was refused.
- **Cost:** a page may end early with `has_more` in an overload. A page still moves whole values, because the metadata and the body are one ciphertext.
