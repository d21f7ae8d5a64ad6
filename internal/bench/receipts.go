package bench

import (
	"encoding/json"
	"fmt"
	"os"

	"github.com/harbornote/shredstore/receipt"
)

// NewReceiptCheck returns a Config.VerifyReceipt for the trust file.
func NewReceiptCheck(trustPath string) (func(string, []byte) error, error) {
	encodedTrust, err := os.ReadFile(trustPath)
	if err != nil {
		return nil, err
	}
	trust, err := receipt.ParseTrust(encodedTrust)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", trustPath, err)
	}
	verifier := receipt.NewVerifier(trust)
	return func(userID string, encoded []byte) error {
		var decoded receipt.Receipt
		if err := json.Unmarshal(encoded, &decoded); err != nil {
			return err
		}
		result, err := verifier.Verify(&decoded)
		if err == nil && (result.User != userID || !result.Existed) {
			return fmt.Errorf("receipt has user %q and existed %t", result.User, result.Existed)
		}
		return err
	}, nil
}
