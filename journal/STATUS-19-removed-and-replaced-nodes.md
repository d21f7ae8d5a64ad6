# STATUS-19 and K47: a removed storage node stayed ready, and `status` listed the wrong key nodes

**Found by** independent testers of the runbooks and of the feeds, and by the independent check of release 0.6.0 (K47).

**Symptoms.** A removed storage node answered `/readyz` with 200. After the documented replacement of a key node, `status` stayed degraded. Just after a recovery it could omit running key nodes.

**Causes.** The key nodes closed a removed node's connections without a word, which a storage node takes for an outage. `status` listed the key nodes that the controller had heard from, not the members.

**Fix.** A key node answers each request of a removed storage node with the reason, and runs no handler. The node then exits, as it does at its next start. `status` lists every member, and no stopped key node that was replaced.

**Tests.** `TestKeyNodeTellsARemovedStorageNodeWhyItIsRefused` and `TestStatusListsEveryKeyMemberAndNoReplacedNode`.

`TestEveryCertificateAgainstEveryMethod` now accepts that answer for a removed storage node, if a method without a handler gets it too.

**Cost.** None.

**The rest of K47.** A running gateway was missing from `status` until it had reached the rebuilt controller, so the verdict could be healthy beside a cut-off one. The controller now archives the gateways beside the storage nodes,
and lists those that have not registered as down (`TestStatusListsAnUnreachableGatewayAfterARecovery`). A lost gateway therefore needs `node remove` after a recovery, as at any other time. Each new gateway costs one more write of the controller's archived state.
