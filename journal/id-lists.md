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

## What the variants missed

The variants changed the form of complete files. Incomplete and joined files still erased unlisted users with exit status 0.

| Input | Wrong assumption | Rule now |
|---|---|---|
| A truncated last row, or a footer | A short row cannot shift column 1, so its width was not checked | Every row has the width of the first |
| A file cut off inside its last ID | A missing final line break is harmless | Refused if that ID is shorter than another. Refusing every such file would also refuse lists of UUIDs from exporters that write no final line break |
| A row count in the ID column | Footers contain words | A first or last ID that equals the row count is refused |
| Two exports with their columns swapped | A repeated header is identical | Any row that names the ID column elsewhere is refused |
| Two stray quotes | The CSV grammar has one reading | A cell of several lines is refused if it has enough separators to hide a row |

No rule on the file can detect the wrong file, so `erase` now asks the cluster first and refuses a list with an ID that was never a user. A wrong list in which every ID is a user still passes; only a minimum erasure delay undoes that.
