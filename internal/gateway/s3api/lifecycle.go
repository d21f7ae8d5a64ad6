package s3api

import (
	"net/http"
	"time"

	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/s3xml"
	"github.com/harbornote/shredstore/internal/gateway/s3api/validation"
)

func (x *exchange) putBucketLifecycle() error {
	document, err := x.readXMLDocument()
	if err != nil {
		return err
	}
	rules, err := validation.ParseLifecycle(document)
	if err != nil {
		return err
	}
	return x.replaceLifecycle(http.StatusOK, rules)
}

func (x *exchange) deleteBucketLifecycle() error {
	return x.replaceLifecycle(http.StatusNoContent, nil)
}

// replaceLifecycle applies the rules even if they are unchanged, because the request
// may be the retry of one that stopped after storing them.
func (x *exchange) replaceLifecycle(status int, rules []model.LifecycleRule) error {
	if err := x.updateBucketConfig(model.LifecycleSetting, status, func(config *model.BucketConfig) { config.Lifecycle = rules }); err != nil {
		return err
	}
	return x.applyLifecycle()
}

// applyLifecycle runs as a transfer for a large bucket, since it may take seconds. Without
// the memory for that it keeps its permit, because the change is stored and can no longer be refused.
func (x *exchange) applyLifecycle() error {
	const scanMemoryBytes = 8 << 20
	return x.backend.ApplyLifecycle(x.Context, x.Bucket, func() bool { return x.reserveMemory(scanMemoryBytes) == nil && x.beginTransfer() == nil })
}

func (x *exchange) getBucketLifecycle() error {
	config, err := x.backend.GetBucketConfig(x.Context, x.Bucket)
	if err != nil {
		return err
	}
	if len(config.Lifecycle) == 0 {
		return model.ErrNoSuchLifecycle
	}
	document := x.startXML("LifecycleConfiguration")
	for index := range config.Lifecycle {
		addLifecycleRule(document, &config.Lifecycle[index])
	}
	document.Finish()
	return nil
}

func addLifecycleRule(w *s3xml.Writer, rule *model.LifecycleRule) {
	status := "Disabled"
	if rule.Enabled {
		status = "Enabled"
	}
	w.OpenElement("Rule")
	w.AddOptionalText("ID", rule.ID)
	addLifecycleFilter(w, rule)
	w.AddText("Status", status)
	addLifecycleAction(w, "Expiration", "Days", rule.ExpirationDays)
	if !rule.ExpirationDate.IsZero() {
		w.OpenElement("Expiration")
		w.AddTime("Date", rule.ExpirationDate)
		w.CloseElement("Expiration")
	}
	if rule.ExpiresDeleteMarkers != nil {
		w.OpenElement("Expiration")
		w.AddBoolean("ExpiredObjectDeleteMarker", *rule.ExpiresDeleteMarkers)
		w.CloseElement("Expiration")
	}
	addLifecycleAction(w, "NoncurrentVersionExpiration", "NoncurrentDays", rule.NoncurrentDays)
	addLifecycleAction(w, "AbortIncompleteMultipartUpload", "DaysAfterInitiation", rule.AbortUploadDays)
	w.CloseElement("Rule")
}

func addLifecycleFilter(w *s3xml.Writer, rule *model.LifecycleRule) {
	if rule.HasLegacyPrefix {
		w.AddText("Prefix", rule.Prefix)
		return
	}
	predicateCount := len(rule.Tags) + validation.CountTrue(rule.Prefix != "", rule.SizeGreaterThan != nil, rule.SizeLessThan != nil)
	w.OpenElement("Filter")
	if predicateCount > 1 {
		w.OpenElement("And")
	}
	if rule.Prefix != "" || predicateCount == 0 {
		w.AddText("Prefix", rule.Prefix)
	}
	addTags(w, rule.Tags)
	if rule.SizeGreaterThan != nil {
		w.AddInteger("ObjectSizeGreaterThan", *rule.SizeGreaterThan)
	}
	if rule.SizeLessThan != nil {
		w.AddInteger("ObjectSizeLessThan", *rule.SizeLessThan)
	}
	if predicateCount > 1 {
		w.CloseElement("And")
	}
	w.CloseElement("Filter")
}

func addLifecycleAction(w *s3xml.Writer, action, daysName string, days int) {
	if days > 0 {
		w.OpenElement(action)
		w.AddInteger(daysName, int64(days))
		w.CloseElement(action)
	}
}

func (x *exchange) addExpirationHeader(expiration model.Expiration) {
	if !expiration.Date.IsZero() {
		ruleID := x.escapePath(expiration.RuleID)
		x.response.AddHeader("x-amz-expiration", x.HTTP.Arena.Concatenate(`expiry-date="`, x.formatHTTPTime(expiration.Date), `", rule-id="`, ruleID, `"`))
	}
}

func (x *exchange) addAbortHeader(expiresAt time.Time) {
	if !expiresAt.IsZero() {
		x.response.AddHeader("x-amz-abort-date", x.formatHTTPTime(expiresAt))
	}
}
