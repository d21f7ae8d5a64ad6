# The NV indexes of a TPM store

Up to 0.5.0 a store used `0x01353300`, and a comment called that the owner's range. It is not.

| Source | Says |
|---|---|
| tpm2-tools, issue 1891, citing table 2 of the TCG's Registry of Reserved TPM 2.0 Handles and Localities, version 1.1 | The owner has `0x01800000` to `0x01BFFFFF`. A maintainer adds that `0x01000000` is the manufacturer's, by a convention that TPMs do not enforce. |
| systemd, `tpm2-util.h` and pull request 33280, citing section 2.2 | It allocates only from `0x01800000` to `0x01BFFFFF` |
| Notes of the cr50 TPM firmware | The manufacturer has `0x01000000` to `0x013FFFFF`, and uses it |
| A Practical Guide to TPM 2.0 | The manufacturer has the offsets 0 to `0x3FFFFF` |
| One application's header | The owner has `0x01000000` to `0x013FFFFF` |

Only the title page of the registry itself was available. The one dissenting source is not a TPM implementation, and quotes no table.

New stores use `0x01B53300`. A TPM that has a store at the old indexes keeps it there: a move would write a second copy of the keys, and need
the owner hierarchy without a password. An index counts as a slot only with a slot's size and attributes, so another program's index is never overwritten.
Release 0.5.0 does not find a store at the new indexes.
