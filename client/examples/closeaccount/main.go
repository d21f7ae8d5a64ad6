// Command closeaccount shows an account closure: it irreversibly erases a user,
// waits for the receipt, verifies it offline and prints it.
//
//	. DIR/env
//	go run ./client/examples/closeaccount halina > halina.json
package main

import (
	"context"
	"fmt"
	"log"
	"os"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/receipt"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: closeaccount USER_ID")
	}
	encodedReceipt, err := closeAccount(context.Background(), os.Args[1])
	if err == nil {
		_, err = fmt.Printf("%s\n", encodedReceipt)
	}
	if err != nil {
		log.Fatal(err)
	}
}

// closeAccount returns the user's verified receipt. It is idempotent, so a job
// queue can repeat it after any failure.
func closeAccount(ctx context.Context, userID string) ([]byte, error) {
	verifier, err := loadVerifier(os.Getenv("SHREDSTORE_TRUST"))
	if err != nil {
		return nil, fmt.Errorf("load SHREDSTORE_TRUST: %w", err)
	}
	config, err := client.LoadEnvironment()
	if err != nil {
		return nil, err
	}
	cluster, err := client.New(config)
	if err != nil {
		return nil, err
	}
	defer cluster.Close()

	if _, err := cluster.RequestErasures(ctx, userID); err != nil {
		return nil, fmt.Errorf("request erasure: %w", err)
	}
	// The request is durable: the erasure completes even if this process exits.
	encodedReceipt, err := cluster.WaitForReceipt(ctx, userID)
	if err != nil {
		return nil, fmt.Errorf("wait for receipt: %w", err)
	}
	result, err := verifier.VerifyJSON(encodedReceipt)
	if err != nil {
		return nil, fmt.Errorf("verify receipt: %w", err)
	}
	if result.User != userID {
		return nil, fmt.Errorf("receipt is for user %q, expected %q", result.User, userID)
	}
	if !result.Existed {
		return nil, fmt.Errorf("user %q never existed, so no data was erased", userID)
	}
	return encodedReceipt, nil
}

func loadVerifier(trustPath string) (*receipt.Verifier, error) {
	encodedTrust, err := os.ReadFile(trustPath)
	if err != nil {
		return nil, err
	}
	trust, err := receipt.ParseTrust(encodedTrust)
	if err != nil {
		return nil, err
	}
	return receipt.NewVerifier(trust), nil
}
