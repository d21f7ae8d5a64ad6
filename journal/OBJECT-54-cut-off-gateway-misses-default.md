# OBJECT-54: a cut-off gateway served and revived an object that a new default rule had expired

Closed in 0.6.0 by [committed expiry](committed-expiry.md). What follows describes 0.5.0.

- **Found by** an independent tester of request histories. A gateway that was cut off from the key nodes answered 200 to a GET, and 204 to DeleteObjectTagging, for an object
  that got 404 from another. The object was then readable everywhere.
- **Cause:** a gateway confirmed its defaults only before it treated a time as passed. It treated an object as live by defaults as old as its lease.
- **Fix:** while a gateway's last poll is older than 1.5 s, it asks a storage node in the background, which asks the controller. Once that reports a newer generation, listings
  and requests that read a version with an expiry wait up to 3 s for the new rules, and then get 503. If no node reaches the controller, no request waits or fails.
- **Test:** `TestIsolatedGatewayRefusesVersionsThatNewDefaultsMayHaveExpired` in test/gateway, and the tester's script.
- **Cost:** those 503s, which include writes over such a version in a versioned bucket. A cut-off gateway makes up to four calls a second. The RPC needs cluster version 4.
- **Rejected:** a leader that refuses each commit of an outdated generation. It leaves the reads wrong, and refused commits enter the log with their values.
- **Still open:** the time until a gateway hears of the change, a tag change that it has planned by then, and a gateway whose storage nodes are cut off too. The case in
  test/knownissues shows the last.
- **What a fix needs:** a gateway cannot tell a missed change from an outage of the controller. Either each read confirms the defaults, and fails during such an outage, or new
  defaults begin only after every gateway has acknowledged them or lost its lease, which would prolong a wrong rule by up to 30 s.
