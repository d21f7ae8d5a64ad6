package console

import (
	"testing"
	"time"
)

func TestParseDuration(t *testing.T) {
	for text, expected := range map[string]time.Duration{
		"35d": 840 * time.Hour, "1d12h": 36 * time.Hour, "0.5d": 12 * time.Hour, "35m": 35 * time.Minute, "0": 0, "0d": 0, "-1s": -time.Second,
	} {
		if actual, err := parseDuration(text); err != nil || actual != expected {
			t.Errorf("parseDuration(%q) = %s, %v, expected %s", text, actual, err, expected)
		}
	}
	for _, text := range []string{"", "d", "35", "1d2", "1h2d", "1d1d", "-1d", "1d-1h", "35 d", "35days", "106752d", "106751d24h"} {
		if actual, err := parseDuration(text); err == nil {
			t.Errorf("parseDuration(%q) = %s, expected an error", text, actual)
		}
	}
}
