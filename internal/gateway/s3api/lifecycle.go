package s3api

import (
	"net/http"
	"time"

	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

func (x *exchange) putBucketLifecycle() error {
	document, err := x.readXMLDocument()
	if err != nil {
		return err
	}
	rules, err := parseLifecycle(document)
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
	if err := x.updateBucketConfig("lifecycle", status, func(config *model.BucketConfig) { config.Lifecycle = rules }); err != nil {
		return err
	}
	return x.applyLifecycle()
}

// applyLifecycle runs as a transfer for a large bucket, since it may take seconds. Without
// the memory for that it keeps its ticket, because the change is stored and can no longer be refused.
func (x *exchange) applyLifecycle() error {
	const scanMemoryBytes = 8 << 20
	return x.backend.ApplyLifecycle(x.ctx, x.bucket, func() bool { return x.reserveMemory(scanMemoryBytes) == nil && x.beginTransfer() == nil })
}

func (x *exchange) getBucketLifecycle() error {
	config, err := x.backend.GetBucketConfig(x.ctx, x.bucket)
	if err != nil {
		return err
	}
	if len(config.Lifecycle) == 0 {
		return model.ErrNoSuchLifecycle
	}
	document := x.startXML("LifecycleConfiguration")
	for index := range config.Lifecycle {
		document.addLifecycleRule(&config.Lifecycle[index])
	}
	document.finish()
	return nil
}

func (w *xmlWriter) addLifecycleRule(rule *model.LifecycleRule) {
	status := "Disabled"
	if rule.Enabled {
		status = "Enabled"
	}
	w.openElement("Rule")
	w.addOptionalText("ID", rule.ID)
	w.addLifecycleFilter(rule)
	w.addText("Status", status)
	w.addLifecycleAction("Expiration", "Days", rule.ExpirationDays)
	if !rule.ExpirationDate.IsZero() {
		w.openElement("Expiration")
		w.addTime("Date", rule.ExpirationDate)
		w.closeElement("Expiration")
	}
	if rule.ExpiresDeleteMarkers != nil {
		w.openElement("Expiration")
		w.addBoolean("ExpiredObjectDeleteMarker", *rule.ExpiresDeleteMarkers)
		w.closeElement("Expiration")
	}
	w.addLifecycleAction("NoncurrentVersionExpiration", "NoncurrentDays", rule.NoncurrentDays)
	w.addLifecycleAction("AbortIncompleteMultipartUpload", "DaysAfterInitiation", rule.AbortUploadDays)
	w.closeElement("Rule")
}

func (w *xmlWriter) addLifecycleFilter(rule *model.LifecycleRule) {
	if rule.HasLegacyPrefix {
		w.addText("Prefix", rule.Prefix)
		return
	}
	predicateCount := len(rule.Tags) + countTrue(rule.Prefix != "", rule.SizeGreaterThan != nil, rule.SizeLessThan != nil)
	if w.openElement("Filter"); predicateCount > 1 {
		w.openElement("And")
	}
	if rule.Prefix != "" || predicateCount == 0 {
		w.addText("Prefix", rule.Prefix)
	}
	w.addTags(rule.Tags)
	if rule.SizeGreaterThan != nil {
		w.addInteger("ObjectSizeGreaterThan", *rule.SizeGreaterThan)
	}
	if rule.SizeLessThan != nil {
		w.addInteger("ObjectSizeLessThan", *rule.SizeLessThan)
	}
	if predicateCount > 1 {
		w.closeElement("And")
	}
	w.closeElement("Filter")
}

func (w *xmlWriter) addLifecycleAction(action, daysName string, days int) {
	if days > 0 {
		w.openElement(action)
		w.addInteger(daysName, int64(days))
		w.closeElement(action)
	}
}

func (x *exchange) addExpirationHeader(expiration model.Expiration) {
	if !expiration.Date.IsZero() {
		ruleID := x.escapePath(expiration.RuleID)
		x.response.AddHeader("x-amz-expiration", x.request.Arena.Concatenate(`expiry-date="`, x.formatHTTPTime(expiration.Date), `", rule-id="`, ruleID, `"`))
	}
}

func (x *exchange) addAbortHeader(expiresAt time.Time) {
	if !expiresAt.IsZero() {
		x.response.AddHeader("x-amz-abort-date", x.formatHTTPTime(expiresAt))
	}
}
