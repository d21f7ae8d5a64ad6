# RESTORE-26: a write after a restore drops the returned versions of its object (open)

Found while fixing RESTORE-9. The merge treats all versions of an object as one unit, so a client's later write supersedes the returned ones, although a versioned bucket would have kept both.

Not attempted yet. Storage cannot turn a current version into a noncurrent one, because that needs the user's key. A case in test/knownissues shows it.
