package userdata

import (
	"encoding/json"
	"testing"

	"github.com/harbornote/shredstore/internal/api/storageapi"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/sys/testutil"
)

func TestStoredConfigOmitsDerivedFields(t *testing.T) {
	config := BucketConfig{
		BucketConfig:           model.BucketConfig{Versioning: model.VersioningEnabled},
		PendingBucketDeletions: PendingBucketDeletions{LastClosure: 7},
		RuleChange:             RuleChange{IsApplyingRules: true},
		RuleHistory:            make(storageapi.RuleHistory, 1),
		CachedFlags:            CachedBucketFlags{ConfigRevision: 3},
	}
	const expected = `{"versioning":"Enabled","last_closure":7,"is_applying_rules":true}`
	if actual := string(testutil.RequireValue(json.Marshal(&config))); actual != expected {
		t.Errorf("JSON = %s, expected %s", actual, expected)
	}
}
