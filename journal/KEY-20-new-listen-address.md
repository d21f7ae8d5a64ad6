# KEY-20: an initial key node advertised its old address

- **Found by** an independent tester of the key service, who restarted a node with another `--listen` port.
- **Cause:** without `--advertise`, the address given to `init` always replaced the node's own.
- **Fix:** the port always comes from `--listen`. The host given to `init` stays unless it resolves only to addresses on which the node does not listen.
- **Tests:** `TestInitialKeyNodeRejoinsOnAnotherPort` in test/keyservice, `TestInitialAddressFollowsListenAddress` in internal/node.
- **Cost:** an initial key node behind address translation needs `--advertise`, like every other node.
