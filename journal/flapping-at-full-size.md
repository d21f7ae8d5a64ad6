# Peer health flapped at full size

One run of commit 36198394 on 248 busy machines, with faults: 5 key nodes, 36 record nodes, 48 gateways and 200,000 writes/s. The fixes below were checked in simulations only.

## Key leadership

The key service changed its leader 26 times in 10 minutes. Two changes followed injected faults, and two a full key archive. The rest followed verdicts of slowness.
In nearly every case the evidence ended within 5 s after the leader had handed over (calculated from the end of the verdict and its hold time), so the cause was the work of leading.
Each new leader also started a base for the archive and its mirrors. That may have filled its uplink, since its machine was not short of CPU time, but it was not measured.

The [rule for inherited slowness](peer-health.md#saturation) should have stopped that. It had four gaps:

| Gap | In the run |
|---|---|
| The successor had to become slow within 15 s of its predecessor | 27 to 76 s passed between the first four verdicts |
| A leader that found all its peers delayed stepped down regardless | The likely reason why leaders left that had met the rule, as at second 548 |
| Only the node that had met the rule knew it | Any other leader started again |
| The complaint of one gateway overrode it | Seconds 619 and 621 |

| Option | Outcome |
|---|---|
| A minimum term after every handover | Rejected. The successor of a really faulty leader could not hand over. |
| A longer window for the old rule | Rejected. Two unrelated faults within it would keep a faulty leader for 10 minutes. |
| A count of handovers in the replicated state | Rejected. It needs a commit from a slow leader, and a new command for three kinds of group. |
| Always require complaints from several gateways | Rejected. A gateway that is really cut off from an idle leader would fail requests until its lease expires. |
| **A backoff that starts when a former leader recovers within 10 s** | Chosen; it replaces the old rule. Every voter sees the changes of leader and the reports, so all derive the same backoff. |

The backoff is 30 s, then 2, 8 and 10 minutes as further leaders recover. A slow disk overrides it, and so does a complaint, which about a key node must come from a quarter of the gateways or storage nodes.
A leader whose evidence ends during the backoff keeps the group.

| Whichever node leads | Moves before, one run | After, 30 seeds |
|---|---|---|
| Answers all nodes 200 ms late, for 20 s | 9 | 1 or 2 |
| Answers all nodes 80 ms late from 16 s after its election, for 60 s | 3; 5 in 90 s | 2 |
| Answers the gateways 80 ms late, for 60 s | 1 | **2** |

The last row is worse, because the first backoff is shorter than the old 10 minutes. The other cost: a leader that becomes really slow during a backoff keeps its group until that ends.

### One gateway that cannot reach the leader

The quarter was a regression for clusters with more than four gateways. During a backoff, a gateway that was cut off from the key leader stayed ready until its lease expired,
and answered 503 to all its uncached users: for 18 s with the default lease, and up to 10 minutes with a long one. The simulation had only three gateways.

| Option | Outcome |
|---|---|
| The gateway fails `/readyz` | Rejected. It must tell a cut link from an outage of the key service, during which it has to stay ready. An unready gateway does not complain, so the leader would stay even after the backoff. A storage node that is cut off has no such remedy. |
| Any complaints that together last 3 s are decisive | Rejected. Among hundreds of callers of a loaded leader, some may be complaining at any time. |
| **One caller's complaint is decisive after 3 s without interruption** | Chosen. One answered probe restarts the time, so a leader that is only slow keeps its group. Twelve callers that are cut off in turn, for 2.9 s each, do not override the backoff. |

In one run with real processes and six gateways, the leader handed over within 4 s of the cut, and 100 of the 10,081 reads of uncached users in its 100 s failed.
Whether a loaded leader at full size leaves one caller without any answer for that long was not measured.

## Gateways

Gateways failed `/readyz` 117 times in 620 s, 93 times for stalls alone. Up to 8 were unready without an injected fault. Many verdicts were right: outside the cuts, other guests took a median
of 30% of such a gateway's CPU time, against 8% for all gateways. But 64 verdicts hit one group of six gateways that shared their users. Two of those lost about 45% of their CPU time;
the other four received their users without the keys, and stalled too. The limit of half of all gateways never applied.

Stalls alone now remove at most a tenth of the gateways, or three. While no more than a tenth is absent, the hold time grows to 80 s instead of 20 s. Delays and lost connections keep the limit of half.

| Model of 48 gateways, 10 minutes | Removals before | After | Unready at once |
|---|---|---|---|
| Ten stall whenever they are ready | 304 | 44 | 4 instead of 10 |
| One does | 31 | 11 | 1 |

The limit counts the whole cluster, because gateways do not know which of them share a load balancer. It can therefore still remove four of a group of six.

## Partition leaders

Record nodes had 83 verdicts in 620 s, and usually 2 to 5 of 36 were slow. Outside the cuts, other guests took a median of 45% of the CPU time of a node with a new verdict, against 9% for all,
and 25% or more in 52 of 61 cases. Those verdicts were right, and a partition's handover is cheap, so they have no further limit. A node that repeatedly recovers does not postpone its own handovers.

## The refusals after the last cut

Neither leases, receipts nor admission sustained them. The archive's disk was full and no mirror had a base, so the buffer of unarchived commands overflowed. Each *new* leader then could not tell
which users were unarchived, and withheld every key ([KEY-34](KEY-34-write-before-archived-creation.md)). In the read-back such lookups failed within 30 ms, and admission refused the rest as in any outage.
The collapse began with the handover at second 483, and the read-back failed only on the 16 gateways whose key caches had been wiped. The buffer now retains the creations that it drops.
