# K48: gateways without keys stayed ready

**Found by** [the run with faults at full size](faults-at-full-size.md). 16 gateways had lost their leases, and so their keys. They got new leases from a key leader that withheld every key, served nobody, and passed `/readyz`.

**Cause.** Readiness needed only a lease and answers to probes.

**Fix.** A gateway without any key fails `/readyz` for 10 s once the lookups of 32 users in a row have failed. The gateways that took its users meanwhile have their keys. One successful lookup ends that.

**Rejected.** A share of failed lookups would also remove gateways with keys, which must serve their cached users through an outage of the key service.

**Test.** `TestOnlyAnEmptyCacheWhoseLookupsFailCannotServeUsers`. The collapse itself was not repeated.

**Cost.** Such a gateway returns every 10 s, and fails requests until the load balancer has removed it again. It may return 10 s later than the key service.
