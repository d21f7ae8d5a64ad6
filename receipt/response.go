package receipt

import (
	"encoding/json"
	"fmt"
)

// ErrNoReceipt means that a saved response describes an erasure that is not complete. It also matches ErrMalformed.
var ErrNoReceipt = fmt.Errorf("%w: the response has no receipt", ErrMalformed)

// erasureResponse is the response of GET erasures/USER or, with Erasures, that of POST receipts.
type erasureResponse struct {
	User     string            `json:"user"`
	State    string            `json:"state"`
	Receipt  json.RawMessage   `json:"receipt"`
	Erasures []erasureResponse `json:"erasures"`
}

// ExtractFromResponse returns the receipt within a saved API response about one erasure. It returns any other
// document unchanged. It verifies nothing: only the result of a Verifier says whose data was erased.
func ExtractFromResponse(data []byte) ([]byte, error) {
	text, err := decodeJSONText(data)
	if err != nil {
		return nil, err
	}
	var response erasureResponse
	isResponse := json.Unmarshal(text, &response) == nil && (response.State != "" || response.Receipt != nil || response.Erasures != nil)
	if !isResponse {
		return data, nil
	}
	if response.Erasures != nil {
		if len(response.Erasures) != 1 {
			return nil, fmt.Errorf("%w: the response describes %d erasures, expected 1", ErrMalformed, len(response.Erasures))
		}
		response = response.Erasures[0]
	}
	if response.Receipt == nil {
		return nil, fmt.Errorf("%w; its state is %.32q", ErrNoReceipt, response.State)
	}
	if parsed, err := Parse(response.Receipt); err == nil && response.User != "" && response.User != parsed.User {
		return nil, fmt.Errorf("%w: the response names user %.64q, but its receipt user %.64q", ErrMalformed, response.User, parsed.User)
	}
	return response.Receipt, nil
}
