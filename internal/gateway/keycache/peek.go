package keycache

// OpenCachedSession is OpenSession for a caller that is not authenticated. It reports
// false unless the key is cached, and has no effect on which keys stay cached.
func (c *Cache) OpenCachedSession(userID string, session *Session) bool {
	user := c.hashUserID(userID)
	*session = Session{cache: c, shard: c.getShard(user)}
	session.shard.mutex.Lock()
	defer session.shard.mutex.Unlock()
	index, isCached := session.shard.findLocked(user)
	if isCached {
		session.shard.attachLocked(index, session)
	}
	return isCached
}
