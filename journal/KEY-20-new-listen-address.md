# KEY-20: an initial key node advertised its old address

- **Found by** an independent tester of the key service, who restarted a node with another `--listen` port.
- **Cause:** without `--advertise`, the address given to `init` always replaced the node's own.
- **Fix:** if the host given to `init` is the node's machine, the port comes from `--listen`. That host stays unless it resolves only to addresses on which the node does not listen.
- **Tests:** `TestInitialKeyNodeRejoinsOnAnotherPort` in test/keyservice, `TestInitialAddressFollowsListenAddress` in internal/node.
- **Cost:** an initial key node behind a proxy on its own machine needs `--advertise`.

**A regression of the first fix**, found by an independent tester of disks and upgrades. It also replaced an address that is on none of the node's interfaces, so a rolling upgrade made key nodes behind address translation unreachable. From its interfaces, a node cannot tell translation from a move to another machine. It now keeps such an address, as 0.4.0 did, so a node that has lost its initial IP address still needs `--advertise`. `TestInitialAddressFollowsListenAddress` has the cases.
