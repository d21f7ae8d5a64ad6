# KEY-38: a wrong agreed time outlasts the correction of a clock

- **Found by** an independent tester of the fix of [KEY-37](KEY-37-wrong-clock-in-bare-majority.md), which caused it. Two of three key clocks were 3 days ahead, the third node stopped, and one of the two was corrected.
  The cluster time stayed ahead. Live objects got 404, and a PUT with `If-None-Match: *` replaced one.
- **Cause:** a bare majority whose clocks differ continues the last agreed time, which was the wrong one.
- **Fix:** [the cluster time is an interval](cluster-time-interval.md), and key nodes remember no earlier time.

The two running nodes see the same as in KEY-37: they agreed, and then one clock stepped back. There the agreed time was right, and here it was wrong. So no choice of a single time was safe while reads expired objects by the clock.

| Choice | Result |
|---|---|
| The lower clock | One wrong clock set the time back although most were always right. That revived expired objects, and expired restored ones early. |
| No cluster time | Gateways continue their last reading, which is the same wrong time. |
| The agreed time | It prolongs what a wrong majority had begun. |
