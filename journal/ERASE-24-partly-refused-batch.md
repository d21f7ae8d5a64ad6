# ERASE-24: A batch that got 429 had erased users

Found by an independent tester who checked request histories. A batch exceeded its key's quota while a sign-up created one of its IDs.

## Cause
`Apply` skipped a user who was created after the leader had built the command. The rest fitted the quota and was erased. The refusal of a second command, for the skipped user, became the answer.

## Fix
With `RequestTerms.IsAtomic`, such a user rejects the whole command, and the leader builds it again. A batch is then one command, so overload and a revoked key cannot divide it either.

## Test
`TestBatchThatRacesACreationErasesNobody`.

## Cost
A field of the command, from cluster version 4. A batch is proposed again each time that one of its IDs is created meanwhile.
