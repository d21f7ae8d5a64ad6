package receipt_test

import (
	"testing"

	"github.com/harbornote/shredstore/internal/crypto/receiptlog/receipttest"
	"github.com/harbornote/shredstore/receipt"
)

func TestFingerprintCoversEveryField(t *testing.T) {
	names := map[string]string{}
	for name, modify := range map[string]func(*receipt.Trust){
		"unmodified":  func(*receipt.Trust) {},
		"cluster":     func(trust *receipt.Trust) { trust.Cluster[0]++ },
		"require_tpm": func(trust *receipt.Trust) { trust.RequireTPM = true },
		"name":        func(trust *receipt.Trust) { trust.Members[4].Name = "other" },
		"public_key":  func(trust *receipt.Trust) { trust.Members[4].PublicKey[0]++ },
		"seal_store":  func(trust *receipt.Trust) { trust.Members[4].SealStore = receipt.StoreTPM },
	} {
		trust := receipttest.NewIssuer(t, "cluster").Trust
		modify(trust)
		fingerprint := trust.ComputeFingerprint()
		if other, exists := names[fingerprint]; exists {
			t.Errorf("%s and %s have the same fingerprint %s", name, other, fingerprint)
		}
		names[fingerprint] = name
	}
}
