# Outside witnesses

## Problem

litewitness refused our checkpoints, which had only the members' cosignatures. A witness's line also made a receipt invalid.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Who signs for the log | Each member with its seal store key. The witness would need new keys after every replacement. | One key derived from the subject key. It only admits a checkpoint to the witness. |
| Who submits | The key leader. It would need outbound connections, replicated configuration and care not to delay rounds. | A separate command, which the auditor can run too. |
| Witness lines in receipts | A receipt would change after it was issued, or wait for the witness. | The auditor checks the log against a witnessed checkpoint. |
| Unknown signatures | Ignore every line whose name and key ID do not both match. An altered signer name would then pass beside a larger majority. | A line with a member's name or key ID must verify. |

A recovery from the key archive does not fork the log: members cosign only once the archive holds an epoch that follows the checkpoint.
