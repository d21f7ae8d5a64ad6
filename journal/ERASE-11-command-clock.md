# ERASE-11: `erase --after` counted from the command's clock

Found by an independent tester of expiry and clocks. From a machine that was 12 minutes behind, `--after 10m` erased at once.

## Cause
The command sent only an absolute time, and a past time means now.

## Fix
`ErasuresRequest.Delay` travels in a header, and the key leader adds it to the time of the majority. The client still sends `not_before`, which nodes of 0.4.0 use.

## Test
`TestDelayCountsFromTheClusterTime`.

## Cost
A new optional header. The fix needs a new gateway and a new key leader.
