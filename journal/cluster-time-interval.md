# The cluster time is an interval

## Problem

With a bare majority of the key nodes and one wrong clock, the key service chose one time for every purpose: the last agreed one. After a restart of all key nodes there was none, and a slow clock backdated erasures
([KEY-37](KEY-37-wrong-clock-in-bare-majority.md)). After the correction of a wrong majority it was wrong, and objects expired early ([KEY-38](KEY-38-wrong-time-outlasts-correction.md)).

## Decision

Package `clustertime` gives both bounds, and each use takes the safe one. Expiry can use the lower bound, which may go back, because an expiry is now a committed deletion. Timestamps have no safe bound, so they get an estimate:
gateways send their clocks with their lease renewals, and the key leader takes their median, limited to the interval. A new leader that no other clock confirms refuses an erasure with 503 instead of misdating it.

Key nodes remember no earlier time. Product code: 431 lines added, 300 deleted. A plain GET or PUT reads one atomic pointer, as before.

| Option for the estimate | Outcome |
|---|---|
| The arrival time of each request at its gateway | It dates erasures, but not due schedules, events of the controller or backups, and one wrong gateway decides. Not built. |
| The last agreed time, for timestamps only | It keeps both bugs for timestamps, and the exchange of that time in reports. Not built. |
| The median of all gateways | Built first. With two gateways, a slow one always wins. Those that agree with a key node's clock now take precedence. |
| The lower bound, until a gateway has reported | Every election would step the estimate, and nodes would take their own clocks for wrong. There is no estimate meanwhile, and nodes continue theirs while it is between the bounds. |
| Members send their clocks with their shares | It would save a new leader's wait for reports. The agreement of its own clock with the gateways' does too, without a change to that message. |

Below cluster version 5 only the estimate is sent, because a gateway of 0.5.0 would serve an expired object again if the time went back.

## Evidence

The scripts of both known issues passed on real processes. `TestBareMajorityHasTheClusterTimeAfterARestart` and `TestClusterTimeFollowsTheCorrectionOfAMajority` simulate them.

The change shifted the timing of the key service's simulation, and the 15 seeds of `TestPromisesHoldWhileCreationsAndEpochsAreInFlight` then reached no rejected creation, against 2 before. It now adds seeds until each case is reached.

## Limits

A wrong key clock in a bare majority, together with wrong clocks on the gateways, still misdates a request. `MaxRequestMillis` keeps such a request from counting as overdue.
