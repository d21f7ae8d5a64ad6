# ERASE-14: a header, or an ID without its leading zeros, named another user

- **Found by** a review of the manual's caveats, and shown by an independent tester. A file with the header `owner`, and one with `481` for `000481`, erased the users `owner` and `481`.
- **Cause:** only a fixed list of words counted as headers, and the check against the cluster asked only whether each ID exists.
- **Fix:** a first line that is the only one without a digit is refused, and the list of header words is longer. The commands that erase, cancel, hold, release or overwrite look up the zero-padded forms of the 10,000 shortest numeric IDs, and refuse the file if one is an unlisted user. Requiring `--column` or a new flag for every file was rejected, because it breaks each script that passes a plain list. An unusual header above IDs that are words too, which is itself a user, has no sign by which to recognize it.
- **Second fix:** an independent tester of commands found that the header `konto` above a single ID passed for a user. The rule now also covers a file of two lines, and a header that is repeated. A file such as `halina`, `007` therefore needs `--literal`.
- **Test:** `TestAmbiguousInputIsRefusedWithItsLine` and `TestMistakenCommandsFailAndChangeNothing`.
- **Cost:** up to 19 more requests before a command with a numeric file acts.

## All IDs, and more headers

- The check for leading zeros now covers every numeric ID, with four requests at a time. For 100,000 IDs of nine digits, which are 1.1 million lookups, `erase --dry-run` took 7.4 s against 1.2 s with
  `--literal` (one run on a busy 32-core machine). Checking only the file's greatest width would be cheaper, but misses a wider user.
- A first line is also refused if it is a column name in another language, or lacks the form that five or more IDs below it share.
- **Wrong guess:** one number below a word is sign enough. That refused the list `halina1`, `007`.
- **No fix is possible** for a header that has the form of the IDs and is itself a user: the same bytes are a valid list.
