package validation

import (
	"cmp"
	"encoding/xml"
	"slices"
	"time"

	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/s3xml"
)

const (
	maxLifecycleRuleCount = 100
	maxRuleIDBytes        = 255
	maxLifecycleDays      = 36500
)

// lifecycleRuleInput is a rule in the XML of S3, or in the JSON of the AWS CLI.
type lifecycleRuleInput struct {
	ID, Status string
	Prefix     *string
	Filter     struct {
		predicatesInput
		Tag     *tagInput
		And     *conjunctionInput
		Unknown []s3xml.Element `xml:",any" json:"-"`
	}
	Expiration struct {
		Days                      *int
		Date                      *time.Time
		ExpiredObjectDeleteMarker *bool
		Unknown                   []s3xml.Element `xml:",any" json:"-"`
	}
	NoncurrentVersionExpiration struct {
		NoncurrentDays *int
		Unknown        []s3xml.Element `xml:",any" json:"-"`
	}
	AbortIncompleteMultipartUpload struct{ DaysAfterInitiation *int }
	Unknown                        []s3xml.Element `xml:",any" json:"-"`
}

type predicatesInput struct {
	Prefix                                    *string
	ObjectSizeGreaterThan, ObjectSizeLessThan *int64
}

type conjunctionInput struct {
	predicatesInput
	Tags    []tagInput      `xml:"Tag"`
	Unknown []s3xml.Element `xml:",any" json:"-"`
}

// CountTrue returns how many of conditions are true.
func CountTrue(conditions ...bool) (count int) {
	for _, condition := range conditions {
		if condition {
			count++
		}
	}
	return count
}

// ParseLifecycle decodes and checks a LifecycleConfiguration document.
func ParseLifecycle(document []byte) ([]model.LifecycleRule, error) {
	var request struct {
		XMLName xml.Name             `xml:"LifecycleConfiguration"`
		Rules   []lifecycleRuleInput `xml:"Rule"`
		Unknown []s3xml.Element      `xml:",any"`
	}
	if err := s3xml.Decode(document, &request); err != nil {
		return nil, err
	}
	if err := cmp.Or(s3xml.RejectElements(request.Unknown), checkConjunctions(request.Rules)); err != nil {
		return nil, err
	}
	return convertLifecycle(request.Rules)
}

// checkConjunctions refuses an And without a predicate or with an empty list of tags, which would select more than its author meant.
func checkConjunctions(inputs []lifecycleRuleInput) error {
	for index := range inputs {
		all := inputs[index].Filter.And
		if all != nil && len(all.Tags)+len(all.Unknown) == 0 && (all.Tags != nil || all.predicatesInput == predicatesInput{}) {
			return model.ErrMalformedXML.WithMessage("Rule %d has an empty And or Tags. An empty Filter selects all objects.", index+1)
		}
	}
	return nil
}

func convertLifecycle(inputs []lifecycleRuleInput) (rules []model.LifecycleRule, _ error) {
	if count := len(inputs); count == 0 || count > maxLifecycleRuleCount {
		return nil, model.ErrMalformedXML.WithMessage("The configuration has %d rules, not 1 to %d.", count, maxLifecycleRuleCount)
	}
	for _, input := range inputs {
		rule := model.LifecycleRule{ID: input.ID, Enabled: input.Status == "Enabled"}
		if err := cmp.Or(input.convertFilter(&rule), input.convertActions(&rule)); err != nil {
			return nil, err
		}
		switch {
		case !rule.Enabled && input.Status != "Disabled":
			return nil, model.ErrMalformedXML.WithMessage("The status of rule %q is %q, not Enabled or Disabled.", rule.ID, input.Status)
		case len(rule.ID) > maxRuleIDBytes || len(rule.Prefix) > MaxKeyBytes:
			return nil, model.ErrInvalidArgument.WithMessage("A rule's ID exceeds %d bytes or its prefix exceeds %d.", maxRuleIDBytes, MaxKeyBytes)
		case rule.ID != "" && slices.ContainsFunc(rules, func(other model.LifecycleRule) bool { return other.ID == rule.ID }):
			return nil, model.ErrInvalidArgument.WithMessage("The rule ID %q is repeated.", rule.ID)
		}
		rules = append(rules, rule)
	}
	return rules, nil
}

func (r *lifecycleRuleInput) convertFilter(rule *model.LifecycleRule) error {
	filter := &r.Filter
	all := cmp.Or(filter.And, &conjunctionInput{predicatesInput: filter.predicatesInput})
	if filter.Tag != nil {
		all.Tags = []tagInput{*filter.Tag}
	}
	if err := s3xml.RejectElements(r.Unknown, filter.Unknown, all.Unknown); err != nil {
		return err
	}
	legacyPrefix := *cmp.Or(r.Prefix, new(""))
	filterCount := CountTrue(*cmp.Or(filter.Prefix, new("")) != "", filter.Tag != nil, filter.And != nil, filter.ObjectSizeGreaterThan != nil, filter.ObjectSizeLessThan != nil)
	rule.HasLegacyPrefix = r.Prefix != nil && filterCount == 0
	if filterCount+CountTrue(legacyPrefix != "") > 1 {
		return model.ErrMalformedXML.WithMessage("Rule %q has several predicates, which belong in Filter.And.", r.ID)
	}
	rule.Prefix, rule.SizeGreaterThan, rule.SizeLessThan = cmp.Or(*cmp.Or(all.Prefix, new("")), legacyPrefix), all.ObjectSizeGreaterThan, all.ObjectSizeLessThan
	lower, upper := *cmp.Or(rule.SizeGreaterThan, new(int64(0))), rule.SizeLessThan
	if lower < 0 || upper != nil && *upper <= lower {
		return model.ErrInvalidArgument.WithMessage("Rule %q has a negative size, or an ObjectSizeLessThan that does not exceed its ObjectSizeGreaterThan.", r.ID)
	}
	var err error
	rule.Tags, err = convertTags(all.Tags, MaxObjectTagCount)
	return err
}

func (r *lifecycleRuleInput) convertActions(rule *model.LifecycleRule) error {
	current, noncurrentDays, abortDays := &r.Expiration, r.NoncurrentVersionExpiration.NoncurrentDays, r.AbortIncompleteMultipartUpload.DaysAfterInitiation
	if err := s3xml.RejectElements(current.Unknown, r.NoncurrentVersionExpiration.Unknown); err != nil {
		return err
	}
	for _, days := range []*int{current.Days, noncurrentDays, abortDays} {
		if days != nil && (*days < 1 || *days > maxLifecycleDays) {
			return model.ErrInvalidArgument.WithMessage("Rule %q has %d days, not 1 to %d.", r.ID, *days, maxLifecycleDays)
		}
	}
	rule.ExpirationDays, rule.ExpirationDate = *cmp.Or(current.Days, new(0)), cmp.Or(current.Date, new(time.Time)).UTC()
	rule.NoncurrentDays, rule.AbortUploadDays = *cmp.Or(noncurrentDays, new(0)), *cmp.Or(abortDays, new(0))
	hasPeriod := current.Days != nil || current.Date != nil
	// Some tools send an explicit false beside Days.
	if marker := current.ExpiredObjectDeleteMarker; marker != nil && (*marker || !hasPeriod) {
		rule.ExpiresDeleteMarkers = marker
	}
	switch expirationCount := CountTrue(current.Days != nil, current.Date != nil, rule.ExpiresDeleteMarkers != nil); {
	case expirationCount > 1:
		return model.ErrMalformedXML.WithMessage("The Expiration of rule %q has more than one of Days, Date and ExpiredObjectDeleteMarker.", r.ID)
	case current.Date != nil && (rule.ExpirationDate.Unix() <= 0 || !rule.ExpirationDate.Truncate(24*time.Hour).Equal(rule.ExpirationDate)):
		return model.ErrInvalidArgument.WithMessage("The Date of rule %q is not a midnight UTC after 1970-01-01.", r.ID)
	case rule.FiltersContent() && (abortDays != nil || rule.ExpiresDeleteMarkers != nil):
		return model.ErrInvalidRequest.WithMessage("Rule %q filters by tag or size, which uploads and delete markers do not have.", r.ID)
	case expirationCount == 0 && noncurrentDays == nil && abortDays == nil:
		return model.ErrInvalidRequest.WithMessage("Rule %q has no action.", r.ID)
	}
	return nil
}
