# Receipt format and export

## Who may attest a checkpoint

A healthy outgoing member may approve its own replacement but no erasure: the incoming member holds its
share, so the outgoing member's destroyed keys remove none. Both statements are cosignatures of the same
checkpoint.

| Option | Result |
|---|---|
| A chain link is a membership entry with an inclusion proof | Rejected on paper. A holder omits the link and presents the outgoing member and two others as a majority of the old set. A checkpoint that covers a superseded entry would also approve it. |
| A second signature type for approvals | Not a C2SP cosignature, so standard tools cannot check it. |
| **The checkpoint names the newest member set in an extension line** | The outgoing member is outside the named set, and links need no proof. |

The vectors `outgoing-member-attests*` cover the verifier, and `BUG_OUTGOING_ATTESTS_ERASURE` in the Spin
model shows the recovery that the rule prevents.

## Strict parsing

`encoding/json` matches names without case and keeps the last of two members, so
`{"user":"ewa","User":"halina"}` would verify for halina and read as ewa in `jq`. `note.Open` skips unknown
signers. The parser therefore re-encodes what it decoded and compares. A test flips every bit of a receipt.
Parsing and verifying takes 106 µs with the checkpoint's signatures cached (one run, short proof).

The cosignature library's signer reads the clock and wants the private key as a string, which cannot be
wiped. The message is formatted here instead, and a test opens the result with that library.

## Export

| Option | Size for 2 million | Verification |
|---|---|---|
| Self-contained receipts | About 4.6 GB (calculated) | Over 210 s of CPU (calculated from 106 µs) |
| **User and salt, plus the whole log** | 408 MB | 17.3, 17.6 and 17.7 s with `GOMAXPROCS=2` |

The auditor needs the whole log anyway, to check it against an earlier checkpoint, and then inclusion proofs
add nothing. `--full` still writes the first form.

Peak memory was 534 to 571 MiB, all of it proportional to the list. Log indexes in the export would avoid
the table of subjects, but the ID list is validated whole and dominates either way.

## Log storage

`tlog` stores about two hashes per entry, which is three database writes. One record holds the entry and
the subtree hashes that end at it, and leaf hashes are recomputed. Appends read nothing.
