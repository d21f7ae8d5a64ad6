# STATUS-15: a late schedule explained a missing account

- **Cause:** only late accounts were measured. A missing one was explained by its current state, from one request and one hold in whole seconds.
- **Fix:** one function measures the time that no wait covers, for both. The export lists earlier waits, times are in milliseconds, and the ID file says which closures are dates.
- **Wrong guess:** a missing account can be measured up to the last checkpoint. That may precede the late request by months, so the measure ends at the latest time that the export states.
- A request that was cancelled before cluster version 5 has left no start time. Its account is unexplained if the cancellation came more than the deadline after the closure.
- **Cost:** 20 more bytes for a listed account's statement, and 4 for its date.
- **Test:** `TestExportedScheduleExplainsOnlyTheTimeThatItCovers`.

# STATUS-17: a receipt that went through a code page

The dash of a signature line is the only character outside ASCII, and is not signed.

| Option | Result |
|---|---|
| Gateways escape the dash | Built and removed. A receipt's bytes would differ between gateways during an upgrade, and an application that parses and saves it writes the dash again. |
| Accept anything in its place | Rejected: a receipt with a damaged byte would verify. |
| Accept what each single-byte code page makes of it | Chosen. A multi-byte code page, or two conversions, gets a message that names the cause. |

**Test:** `TestReceiptSavedThroughACodePageIsAccepted`.

**Size of STATUS-15:** 178 lines added and 51 deleted, without tests.

**Size of STATUS-17:** 60 lines added and 3 deleted, without tests.
