package node

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestReadinessNamesWhyANodeIsNotAdmitted(t *testing.T) {
	var state readiness
	state.admissionError.Store(new(errors.New("start the storage nodes")))
	response := httptest.NewRecorder()
	state.ServeHTTP(response, nil)
	if response.Code != http.StatusServiceUnavailable || !strings.Contains(response.Body.String(), "start the storage nodes") {
		t.Errorf("response = %d %q, expected 503 with the reason", response.Code, response.Body)
	}
}
