# OBJECT-15: `user usage` and `erase --suspend` did not leave a dead gateway

Found by an independent tester of access control. `user usage` waited at a paused gateway for over 60 s. `erase --suspend` failed although the healthy gateway answered SlowDown.

## Cause
A long request had only its own timeout of 10 minutes. The loop for SlowDown looked only at the last error of a round.

## Fix
During a long request the client probes `/healthz`, and fails over if that gets no answer within the attempt timeout. SlowDown from any gateway extends the one retry loop, which also keeps the idempotency key.

## Test
client/failover_test.go.

## Cost
One health check every 5 s during a long request.
