package keycache

// OpenCachedHandle is OpenHandle for a caller that is not authenticated. It reports
// false unless the key is cached, and has no effect on which keys stay cached.
func (c *Cache) OpenCachedHandle(userID string, handle *Handle) bool {
	user := c.hashUserID(userID)
	*handle = Handle{cache: c, shard: c.getShard(user)}
	handle.shard.mutex.Lock()
	defer handle.shard.mutex.Unlock()
	index, isCached := handle.shard.findLocked(user)
	if isCached {
		handle.shard.attachLocked(index, handle)
	}
	return isCached
}
