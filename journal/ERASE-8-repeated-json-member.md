# ERASE-8: A repeated JSON member erased another user

Found by a tester who reproduced the known issues. A second `users`, or `USERS`, replaced the first. A second `not_before` turned a year's delay into none.

## Cause
encoding/json takes the last member, and ignores case.

## Fix
Package strictjson refuses names that are equal apart from case, at any depth. Admin bodies and session policies use it. A member of an admin body must be in lower case, except in the bucket defaults.

## Test
`TestAdminBodyWithTwoReadingsIsRefused`.

## Cost
`{"Users": ...}`, which no document showed, now gets 400.
