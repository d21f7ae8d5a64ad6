# OBJECT-58: a default rule that is corrected at once can delete an object that is tagged meanwhile

Closed in 0.6.0 by [committed expiry](committed-expiry.md). What follows describes 0.5.0.

- **Found by** a developer of the second fix of [OBJECT-52](OBJECT-52-removed-default-applies-to-later-tag.md). The commit of a tag change was delayed for under a second, in which a
  default rule for the tag was set and corrected. The object was readable after the correction, and then got 404.
- **Cause:** the record is dated before the end of the wrong rule, so reads apply that rule. The leader checks only commits that are over 1 s old when they arrive.
- **Test:** the case in test/knownissues.
- **What a fix needs:** an order between each commit and each change of the defaults. A lower limit makes ordinary writes wait for the controller, because a gateway's time may be
  1 s off. Dating every commit at its proposal brings back expired objects, as the regression of OBJECT-52 did. Neither covers the time that replication takes.
