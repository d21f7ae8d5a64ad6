package admin

import (
	"encoding/json"
	"testing"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestReceiptsResponseMatchesEncodingJSON(t *testing.T) {
	statuses := []adminapi.ErasureStatus{
		{User: "halina", State: adminapi.ErasureComplete, Receipt: json.RawMessage(`{"version":1}`)},
		{User: "a.b_c-0", State: adminapi.ErasurePending},
	}
	expected := string(testutil.RequireValue(json.Marshal(adminapi.ReceiptsResponse{Erasures: statuses}))) + "\n"
	if actual := string(encodeReceiptsResponse(statuses)); actual != expected {
		t.Errorf("response = %s, expected %s", actual, expected)
	}
}
