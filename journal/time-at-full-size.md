# Where the time goes at full size

**Questions that one machine cannot answer.** The [last large run](large-run-with-volumes.md) had a write p99 of 2.1 times the network's floor, and had no stage timings.

1. With 600 storage machines, 40 million users and 200,000 writes/s, in which stages does the time beyond the floor go?
2. Are the slowest requests slow because of a few machines, because of more work, or because they wait for others?
3. What breaks first at two and three times that rate?

On one machine all hops share 32 cores and one disk, and that disk sets the tail. A smaller cluster has larger batches on each link and a less busy key leader, so it does not answer 1 or 2.
