# LOAD-11: A graceful shutdown failed receipt polls

Found by an independent tester of the operator's tools. A poll got 503 "key node leader is unavailable" in a healthy cluster.

## Cause
Every admin request was cancelled 3 s after the drain delay.

## Fix
Only the wait of a long poll ends then, and the poll answers with the current state. Other admin requests get the whole shutdown timeout.

## Test
`TestStoppingGatewayAnswersLongPolls`.

## Cost
An admin request can delay a shutdown for as long as an S3 request.
