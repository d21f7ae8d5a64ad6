# ID lists

## Problem

A misread line of a purge file erases the wrong user for good, or silently spares the right one. Almost any lowercase word is a valid user ID, including `user_id`, `null` and `total`.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Separator | The most frequent character of the first line. A title or a name such as `Nowak, H` misleads it. | Parse the whole file with each separator that occurs, and require that all successful parses agree. A wrong one nearly always fails within the first rows. |
| Column | Guess it from the header. Exports often have both `id` and `user_id`. | Require `--column` whenever there are several. |
| First line `user_id` | Skip it, or erase it. Either is a guess. | Refuse, and name both flags that resolve it. `User ID` cannot be an ID, so it is skipped. |
| `Halina` | Convert to lowercase. That may be another user. | Refuse. |
| Large files | Send requests while reading. An error in the last line would come too late. | Validate everything first. |

## Measurements

`erase --dry-run` on 2 million lines took 3.8 s and 280 MB on a loaded machine.

Three samples were rewritten in 149 ways (encodings, separators, titles, quoting, number formats). 135 gave the expected IDs, 14 were refused with the cause, and none was misread. Two refusals were needless: `--column user_id` now matches `User Id`. A footer `Total` was refused only because of its capital letter, so `total` joined the values that need `--literal`.
