# KEY-5: a node that missed a replacement never found the new key node

- **Found by** independent testers of the key service and of receipts. A gateway answered 503 for good, and three connected members of five elected nobody.
- **Cause:** after its start, a node learned addresses only from a leader, which was the unknown node or needed this node's vote.
- **Fix:** every node keeps asking for the key nodes' addresses. A key node asks all its peers and names its own address, which they accept only with a key node's certificate. A known address changes only if the node answers at the new one and not at the old one.
- **Test:** `TestNodesThatMissedReplacementFindTheNewMember` in test/keyservice.
- **Cost:** one small call every 5 s from each node, and from a key node to each peer.
