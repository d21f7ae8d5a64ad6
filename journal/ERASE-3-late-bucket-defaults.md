# ERASE-3: An abandoned `bucket-defaults set` brought back a removed rule

Found by a reviewer who searched for other cases of ERASE-1. The first attempt lay at a paused gateway, and ran after a second command had removed the rule. Later writes expired.

## Cause
The gateway read the expected revision only when it ran, so the compare-and-swap always succeeded.

## Fix
That of [ERASE-1](ERASE-1-late-copies.md), in the controller. A swap that finds another revision stores no outcome, because the gateway repeats it. Splits and backup jobs keep their own guards.

## Test
`TestLateCopiesUndoNoLaterRequest` covers default rules, the backup retention and drains, across a restart.

## Cost
As for ERASE-1.
