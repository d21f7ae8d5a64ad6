# STATUS-3: one stopped key node silenced the alert for a stolen erase key

- **Found by** an independent tester of the operator's tools, with a real Prometheus.
- **Cause:** the rule took the smallest increase among the key nodes, to ignore the reset that a starting node reported.
- **Fix:** the counter is replicated, so the rule compares its largest value now with that of an hour ago, and a node without a replica omits it. The usual rate is the median over the nodes. No other rule takes a minimum over nodes.
- **Test:** `TestEachAlertFiresOnItsFaultOnly` in test/alerts has a key node that is cut off. Its restarted node now returns with the same count as the others, as a replica does.
- **Cost:** operators must install the new rules file.
