package gateway

import (
	"encoding/json"
	"testing"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestReceiptsResponseMatchesEncodingJSON(t *testing.T) {
	statuses := []client.ErasureStatus{
		{User: "halina", State: client.ErasureComplete, Receipt: json.RawMessage(`{"version":1}`)},
		{User: "a.b_c-0", State: client.ErasurePending},
	}
	expected := string(testutil.RequireValue(json.Marshal(client.ReceiptsResponse{Erasures: statuses}))) + "\n"
	if actual := string(encodeReceiptsResponse(statuses)); actual != expected {
		t.Errorf("response = %s, expected %s", actual, expected)
	}
}
