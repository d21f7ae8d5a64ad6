# Faults at full size

**Questions that one machine cannot answer.** Both [runs of 0.6.0 with 600 storage nodes](time-at-full-size.md) had no faults and lasted 120 s.
The second refused 1.4% of the requests at the normal rate, and the admission fix that followed has run only on one machine.

1. Does the cluster carry 200,000 writes/s for ten minutes while it erases 2 million users, with the continuous backup on and without needless refusals?
2. The single tracker of peer health has never had 650 observers during a fault. How do a slow link, a zone's outage and its return feel now?
3. Does a record of the clients' requests keep every promise through those faults?

One machine cannot carry that rate, and with a few nodes a fault hits a third of the replicas of every partition instead of a few among many.
The questions need the true rate, the true number of users and the true number of node processes, but no machine for each blob node: six share one, so the cluster has 248 machines.
