# KEY-38: a wrong agreed time outlasts the correction of a clock (open)

- **Found by** an independent tester of the fix of [KEY-37](KEY-37-wrong-clock-in-bare-majority.md), which caused it. Two of three key clocks were 3 days ahead, the third node stopped, and one of the two was corrected.
  The cluster time stayed ahead. Live objects got 404, and a PUT with `If-None-Match: *` replaced one.
- **Cause:** a bare majority whose clocks differ continues the last agreed time, which was the wrong one.
- **Test:** its case in test/knownissues.

## Why it stays
The two running nodes see the same as in KEY-37: they agreed, and then one clock stepped back. There the agreed time was right, and here it was wrong.

| Choice | Result |
|---|---|
| The lower clock, as before | One wrong clock sets the time back although most were always right. That revived expired objects, and expired restored ones early. |
| No cluster time | Gateways continue their last reading, which is the same wrong time. |
| The agreed time (kept) | It only prolongs what a wrong majority had begun, for which the manual promises nothing. |

Remembering the time from before the majority's step would tell the two apart, unless the clocks were wrong from the start. That was not built.
