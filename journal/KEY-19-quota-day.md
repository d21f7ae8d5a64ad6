# KEY-19: One wrong clock stopped a daily quota from resetting

Found by an independent tester of expiry and clocks. With one of three key nodes paused and the leader 20 days ahead, one request moved the quota's day. Requests got 429 on the following days.

## Cause
The leader kept its own time unless a majority contradicted it, which one other node cannot.

## Fix
While the majority disagrees, the leader continues the last agreed time on its monotonic clock. Without one it takes the earliest reported time.

## Test
`TestOneWrongClockInABareMajorityDatesNoRequest`.

## Cost
None.
