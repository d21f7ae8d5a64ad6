# Evidence that people can read

A receipt was a JSON file that only a Linux binary could check, and `reconcile` measured the deadline from the start of
an erasure, so an account that waited a month before it looked punctual.

## The receipt page

- A page opened from a file cannot fetch a `.wasm` beside it, so the module is inside the HTML, as gzip and base64: 1.5 MB in all.
- A verifier in JavaScript would be smaller, but it would be a second implementation of the strict JSON rules and the signer chain.
  The browser test runs every test vector through the page.
- Wrong guess: accepting UTF-16 is enough for PowerShell. Windows PowerShell first decodes a program's output in the console's code
  page, which corrupts the dash that starts each signature line. `receipt get` now escapes it; the test applies code page 437.

## Closure dates and schedules

- `scheduled` and `held` are not statuses. They are unsigned, so an edit of the export could otherwise change a verdict.
- A date without a time counts from the end of its day. From its start, an account closed at 23:00 and erased two hours later
  would miss a 24-hour deadline. The earlier of closure and start is used, so that the end of the day hides no slow erasure.
- Inferring day-first from another row (13/01) was rejected: joined exports can mix both orders.
- Of 106 variants of two lists with dates (separators, encodings, date formats), 81 gave the same result and 25 were refused with the cause. None was misread.

## Cost for 2 million accounts

A synthetic log of 4 million entries, with closure times and 1 million schedules, on a 32-core machine with a load average of 50 to 100.

| Version | Seconds | Peak MiB |
|---|---|---|
| 0.2.0, without dates, schedules or HTML | 13.0 to 15.8 (6 runs) | 604 to 614 |
| First version with all three | 15.1 to 19.3 (4 runs) | 774 to 838 |
| The same with `GOGC=30` | 34.0 (1 run, beside a test suite) | 506 |
| A collector target of 30%, and a hash table in place of the sorted subjects | 14.3 to 15.2 (3 runs) | 505 to 510 |

The collector target accounts for all of the memory saved. The hash table removes a sort and 4 million binary searches,
but the machine was too busy to time that by itself.

## Speed and screenshots

The memory of `reconcile` grows with the list and not with the log. For 2 million accounts with closure times, half of them scheduled, `reconcile --html` took 14 to 15 s and 510 MiB, and wrote 280 KB (three runs on a shared 32-core machine under load).

`make receipt-page` builds `bin/verify.html`, which has 1.5 MB. With `SHREDSTORE_SCREENSHOTS=DIRECTORY`, `go test -count 1 ./web/verify` saves screenshots at phone and desktop sizes.
