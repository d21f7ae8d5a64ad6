package cli

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/harbornote/shredstore/client"
)

func TestPurgeAboveTheDailyQuotaAdvancesEachDay(t *testing.T) {
	const userCount, dailyQuota = 130, 50
	var mutex sync.Mutex
	isErased, maxErasedCount := map[string]bool{}, 0
	startStubGateway(t)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		var request client.ErasuresRequest
		var response client.ErasuresResponse
		_ = json.NewDecoder(r.Body).Decode(&request) // The command reports a response without its users.
		erasedCount := len(isErased)
		for _, userID := range request.Users {
			response.Erasures = append(response.Erasures, client.Erasure{User: userID, State: client.ErasurePending})
			if !isErased[userID] {
				erasedCount++
			}
		}
		if erasedCount > maxErasedCount {
			http.Error(w, `{"code": "QuotaExceeded"}`, http.StatusTooManyRequests)
			return
		}
		for _, userID := range request.Users {
			isErased[userID] = true
		}
		_ = json.NewEncoder(w).Encode(response)
	}))
	defer server.Close()
	t.Setenv("SHREDSTORE_ENDPOINTS", server.URL)
	var list strings.Builder
	for index := range userCount {
		fmt.Fprintf(&list, "user-%d\n", index)
	}
	for _, expected := range []struct {
		status int
		output string
	}{{1, "stopped after 50 of 130"}, {1, "stopped after 100 of 130"}, {0, "130 erasures"}} {
		mutex.Lock()
		maxErasedCount += dailyQuota
		mutex.Unlock()
		assertCommandResult(t, "erase --file - --yes --include-unknown", list.String(), expected.status, expected.output)
	}
}
