package s3api

import (
	"cmp"
	"encoding/xml"
	"net/http"
	"slices"
)

const (
	maxLifecycleRuleCount = 100
	maxRuleIDBytes        = 255
	maxLifecycleDays      = 36500
)

// lifecycleRuleXML is a rule as a client sends it.
type lifecycleRuleXML struct {
	ID, Status, Prefix string
	Filter             struct {
		Prefix  string
		Unknown []xmlElement `xml:",any"`
	}
	Expiration struct {
		Days    *int         `xml:"NoncurrentDays"`
		Unknown []xmlElement `xml:",any"`
	} `xml:"NoncurrentVersionExpiration"`
	Abort struct {
		Days *int `xml:"DaysAfterInitiation"`
	} `xml:"AbortIncompleteMultipartUpload"`
	Unknown []xmlElement `xml:",any"`
}

func (r *lifecycleRuleXML) convertRule() (LifecycleRule, error) {
	rule := LifecycleRule{
		ID:              r.ID,
		Enabled:         r.Status == "Enabled",
		Prefix:          cmp.Or(r.Filter.Prefix, r.Prefix),
		NoncurrentDays:  *cmp.Or(r.Expiration.Days, new(0)),
		AbortUploadDays: *cmp.Or(r.Abort.Days, new(0)),
	}
	if err := rejectElements(r.Unknown, r.Filter.Unknown, r.Expiration.Unknown); err != nil {
		return rule, err
	}
	for _, days := range []*int{r.Expiration.Days, r.Abort.Days} {
		if days != nil && (*days < 1 || *days > maxLifecycleDays) {
			return rule, ErrInvalidArgument.WithMessage("Rule %q has %d days, not 1 to %d.", r.ID, *days, maxLifecycleDays)
		}
	}
	switch {
	case !rule.Enabled && r.Status != "Disabled":
		return rule, errMalformedXML.WithMessage("The status of rule %q is %q, not Enabled or Disabled.", r.ID, r.Status)
	case r.Prefix != "" && r.Filter.Prefix != "":
		return rule, errMalformedXML.WithMessage("Rule %q has both a Prefix and a Filter.", r.ID)
	case len(rule.ID) > maxRuleIDBytes || len(rule.Prefix) > maxKeyBytes:
		return rule, ErrInvalidArgument.WithMessage("A rule's ID exceeds %d bytes or its prefix exceeds %d.", maxRuleIDBytes, maxKeyBytes)
	case rule.NoncurrentDays == 0 && rule.AbortUploadDays == 0:
		return rule, ErrInvalidRequest.WithMessage("Rule %q has no action.", r.ID)
	}
	return rule, nil
}

func (x *exchange) putBucketLifecycle() error {
	var request struct {
		XMLName xml.Name           `xml:"LifecycleConfiguration"`
		Rules   []lifecycleRuleXML `xml:"Rule"`
	}
	if err := x.readXML(&request); err != nil {
		return err
	}
	if count := len(request.Rules); count == 0 || count > maxLifecycleRuleCount {
		return errMalformedXML.WithMessage("The configuration has %d rules, not 1 to %d.", count, maxLifecycleRuleCount)
	}
	var rules []LifecycleRule
	for _, sent := range request.Rules {
		rule, err := sent.convertRule()
		if err != nil {
			return err
		}
		if rule.ID != "" && slices.ContainsFunc(rules, func(other LifecycleRule) bool { return other.ID == rule.ID }) {
			return ErrInvalidArgument.WithMessage("The rule ID %q is repeated.", rule.ID)
		}
		rules = append(rules, rule)
	}
	return x.updateBucketConfig(http.StatusOK, func(config *BucketConfig) { config.Lifecycle = rules })
}

func (x *exchange) getBucketLifecycle() error {
	config, err := x.backend.GetBucketConfig(x.ctx, x.bucket)
	if err != nil {
		return err
	}
	if len(config.Lifecycle) == 0 {
		return errNoSuchLifecycle
	}
	document := x.startXML("LifecycleConfiguration")
	for _, rule := range config.Lifecycle {
		status := "Disabled"
		if rule.Enabled {
			status = "Enabled"
		}
		document.openElement("Rule")
		document.addOptionalText("ID", rule.ID)
		document.openElement("Filter")
		document.addText("Prefix", rule.Prefix)
		document.closeElement("Filter")
		document.addText("Status", status)
		document.addLifecycleAction("NoncurrentVersionExpiration", "NoncurrentDays", rule.NoncurrentDays)
		document.addLifecycleAction("AbortIncompleteMultipartUpload", "DaysAfterInitiation", rule.AbortUploadDays)
		document.closeElement("Rule")
	}
	document.finish()
	return nil
}

func (w *xmlWriter) addLifecycleAction(action, daysName string, days int) {
	if days > 0 {
		w.openElement(action)
		w.addInteger(daysName, int64(days))
		w.closeElement(action)
	}
}

func (x *exchange) deleteBucketLifecycle() error {
	return x.updateBucketConfig(http.StatusNoContent, func(config *BucketConfig) { config.Lifecycle = nil })
}
