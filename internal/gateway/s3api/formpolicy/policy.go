// Package formpolicy evaluates the policy document of a browser's POST upload.
package formpolicy

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/harbornote/shredstore/internal/api/sigv4"
)

// Policy says which forms a signature allows.
type Policy struct {
	ExpiresAt time.Time
	// MinBytes and MaxBytes bound the size of the file, inclusively.
	MinBytes, MaxBytes int64
	conditions         []condition
}

// condition restricts the field with a lower-case name.
type condition struct {
	name, value string
	isPrefix    bool
}

// escapeTranslator turns the two escapes that S3 adds to JSON into JSON.
var escapeTranslator = strings.NewReplacer(`\\`, `\\`, `\$`, `$`, `\v`, `\u000b`)

// Parse decodes the value of a form's policy field.
func Parse(encoded string) (*Policy, error) {
	text, err := base64.StdEncoding.DecodeString(encoded)
	if err != nil {
		return nil, errors.New("the policy is not base64")
	}
	var document struct {
		Expiration time.Time
		Conditions []any
	}
	decoder := json.NewDecoder(strings.NewReader(escapeTranslator.Replace(string(text))))
	decoder.DisallowUnknownFields()
	decoder.UseNumber()
	if err := decoder.Decode(&document); err != nil || document.Expiration.IsZero() {
		return nil, errors.New("the policy is not a JSON object with conditions and an ISO 8601 expiration")
	}
	policy := &Policy{ExpiresAt: document.Expiration, MaxBytes: math.MaxInt64}
	for index, element := range document.Conditions {
		if !policy.addCondition(element) {
			return nil, fmt.Errorf("condition %d is not {name: value}, [eq or starts-with, $name, value] or [content-length-range, min, max]", index+1)
		}
	}
	return policy, nil
}

func (p *Policy) addCondition(element any) (isValid bool) {
	if pairs, isObject := element.(map[string]any); isObject {
		for name, value := range pairs {
			if !p.addCondition([]any{"eq", "$" + name, value}) {
				return false
			}
		}
		return len(pairs) > 0
	}
	list, _ := element.([]any)
	var texts []string
	for _, value := range list {
		switch value.(type) {
		case string, json.Number:
			texts = append(texts, fmt.Sprint(value))
		}
	}
	if len(list) != 3 || len(texts) != 3 {
		return false
	}
	operator := strings.ToLower(texts[0])
	if operator == "content-length-range" {
		minBytes, minErr := strconv.ParseUint(texts[1], 10, 63)
		maxBytes, maxErr := strconv.ParseUint(texts[2], 10, 63)
		p.MinBytes, p.MaxBytes = max(p.MinBytes, int64(minBytes)), min(p.MaxBytes, int64(maxBytes))
		return minErr == nil && maxErr == nil
	}
	name, isField := strings.CutPrefix(strings.ToLower(texts[1]), "$")
	p.conditions = append(p.conditions, condition{name: name, value: texts[2], isPrefix: operator == "starts-with"})
	return isField && (operator == "eq" || operator == "starts-with")
}

// CheckFields requires that fields, whose names are in lower case and include
// "bucket", meet every condition, and that a condition names each of them.
func (p *Policy) CheckFields(fields []sigv4.Field) error {
	for _, required := range p.conditions {
		if value, _ := sigv4.FindField(fields, required.name); !required.isMetBy(value) {
			return fmt.Errorf("the field %q fails a condition of the policy", required.name)
		}
	}
	for _, field := range fields {
		isExempt := strings.HasPrefix(field.Name, "x-ignore-") || slices.Contains([]string{"awsaccesskeyid", "policy", "signature", "x-amz-signature"}, field.Name)
		if !isExempt && !slices.ContainsFunc(p.conditions, func(required condition) bool { return required.name == field.Name }) {
			return fmt.Errorf("the policy has no condition on the field %q", field.Name)
		}
	}
	return nil
}

func (c condition) isMetBy(value string) bool {
	if !c.isPrefix {
		return value == c.value
	}
	if c.name != "content-type" {
		return strings.HasPrefix(value, c.value)
	}
	// A browser takes the last type of a list such as "image/png, text/html".
	return !slices.ContainsFunc(strings.Split(value, ","), func(mediaType string) bool {
		return !strings.HasPrefix(strings.TrimSpace(mediaType), c.value)
	})
}
