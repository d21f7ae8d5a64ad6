# ERASE-29: releasing one case's hold ended another

- **Cause:** a record had one hold. A second `hold set` changed nothing and left no event, and `--reference` was only a note for the event log.
- **Fix:** a record has one hold for each reference hash, and the earlier field now means "at least one". Partitions still learn only that, so they did not change.
- **Tests:** internal/keyservice/state/holds_test.go, `TestEachReferenceHasItsOwnHold`, and the model's step "release another case".

## Which release ends which hold

| Option | Result |
|---|---|
| A reference that matches nothing ends the user's only hold, as in 0.5.0 | Rejected. The repeated release of case A, or a mistyped one, would end case B. |
| A hold of 0.5.0 takes the reference of its `hold_set` event | Rejected. A second case left no trace, so the release of the first would still end both. |
| Such a hold has no reference, and ends only by a release without one | Chosen. It costs an upgrade step. |

The order of requests follows the same split: the release of one reference conflicts only with holds of that reference, so two cases never refuse each other.

## Cancelling by reference

A key had one request for each user, so cancelling its wrong file also dropped its right request. It now has one for each reference. `--reference` already
meant the cancellation's own note, so the selector is `--request-reference`.

- **Wrong guess:** a repeated `erase` without its reference could be merged into the earlier request. A cancellation of that reference would then lose an acknowledged request.
  It is stored, and only its event is left out.
- A 17th reference of one key is stored without its reference. Refusing it would refuse an erasure.
- **Limit:** a reply lists up to 32 holds and 16 requests of each key for each user. At about 25 entries for every one of 10,000 users it would exceed the 32 MiB of an RPC (by calculation).

## Live versions in `hold export`

The export left out what S3 clients could read, unless the user was suspended. A second copy with an S3 client misses a version that is replaced between the two.

- A live record can change between two requests for its content, so its ID carries a fingerprint of the version. After a mismatch the export lists again and saves the copy that the hold has kept.
- A version that becomes noncurrent may move behind the cursor of the live pages. Its kept copy is therefore listed as live, where the earlier listing omits it.
- **Test:** `TestExportHasALiveVersionThatIsReplacedDuringItsDownload` overwrites the object between two parts of its download.

**Size of holds and requests by reference:** 645 lines added and 135 deleted, without tests.

**Size of the export:** 141 lines added and 44 deleted, without tests.
