package gateway

import "testing"

func TestDefaultCachesFitInASmallMemory(t *testing.T) {
	config := Config{ChunkCacheBytes: 1}.withDefaultCacheSizes(2_000_000_000)
	if config.KeyCacheUsers != 1_000_000 || config.ListingCacheBytes != 250_000_000 || config.ChunkCacheBytes != 1 {
		t.Errorf("config = %+v, expected 250 MB for each cache without a given size", config)
	}
}
