package virtualtime

import (
	"bytes"
	"sync"
	"testing"
	"time"
)

func TestTimeAdvancesWhileAGoroutineWaitsForAMutex(t *testing.T) {
	Run(t, func(t *testing.T) {
		var mutex sync.Mutex
		mutex.Lock()
		startedAt := time.Now()
		time.AfterFunc(24*time.Hour, mutex.Unlock)
		mutex.Lock()
		if waited := time.Since(startedAt); waited != 24*time.Hour {
			t.Errorf("waited for %s, expected 24h", waited)
		}
	})
}

func TestFailureOfAChildWithBlockedGoroutinesIsReported(t *testing.T) {
	if IsChild() {
		RunBubble(t, func(t *testing.T) {
			go func() { select {} }()
			t.Fatal("planted failure")
		})
	} else if output, err := RunChild(t); err == nil || !bytes.Contains(output, []byte("planted failure")) {
		t.Errorf("error = %v with output %q, expected the planted failure", err, output)
	}
}
