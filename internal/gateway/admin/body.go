package admin

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/sys/strictjson"
)

const (
	// maxElementCount exceeds every valid list, and bounds the memory of decoding one.
	maxElementCount = 1 << 17
	// zeroTimePrefix begins what a Go or .NET program sends for a time that it has not set, in any zone.
	zeroTimePrefix = `"0001-01-01T00:00:00`
)

// admitRequest applies the rule to request in a cluster at version. It rewrites request.Body without a
// byte order mark, and without the null values that the rule allows.
func (r *routeRule) admitRequest(request *model.AdminRequest, version wire.ClusterVersion) error {
	request.Body = bytes.TrimPrefix(request.Body, []byte("\uFEFF"))
	if r.acceptsNullBody && string(bytes.TrimSpace(request.Body)) == "null" {
		request.Body = []byte("{}")
	}
	members, err := r.listMembers(request.Body)
	if err != nil {
		return model.NewInvalidJSONError(err)
	}
	if slices.ContainsFunc(members, strictjson.Value.IsNull) {
		members = slices.DeleteFunc(members, strictjson.Value.IsNull)
		request.Body = encodeMembers(members)
	}
	for _, member := range members {
		if required, isGated := r.minVersionByMember[strictjson.FoldName(member.Name)]; isGated && string(member.Encoded) != "false" {
			if err := r.requireVersion(version, required, "the member "+member.Name); err != nil {
				return err
			}
		}
	}
	return r.requireVersion(version, r.minVersion, "this request")
}

// requireVersion fails with a status that is not final, because a delayed attempt of the request may arrive after the upgrade.
func (r *routeRule) requireVersion(version, required wire.ClusterVersion, feature string) error {
	err := version.Require(required, feature)
	if err == nil {
		return nil
	}
	reason := strings.TrimSuffix(err.Error(), ": "+wire.ErrUnavailable.Error())
	if r.gatesAsUnimplemented {
		return model.ErrNotImplemented.WithMessage("%s", reason)
	}
	return model.NewError(http.StatusServiceUnavailable, adminapi.UpgradeIncompleteCode, reason)
}

// listMembers checks every value of body, and returns the members of the outermost object.
func (r *routeRule) listMembers(body []byte) (members []strictjson.Value, _ error) {
	if len(body) == 0 {
		return nil, nil // A route that needs a body refuses that when it decodes it.
	}
	err := strictjson.VisitValues(body, func(value strictjson.Value) error {
		if value.Depth == 1 {
			members = append(members, value)
		}
		return r.checkValue(value)
	})
	return members, err
}

func (r *routeRule) checkValue(value strictjson.Value) error {
	mayBeNull := value.Depth == 1 && slices.Contains(r.emptyLists, value.Name)
	mayBeEmpty := mayBeNull || value.Depth == 1 && slices.Contains(r.emptyMembers, value.Name)
	switch {
	case value.Depth == 0 && value.Encoded[0] != '{':
		return errors.New("the document is not an object")
	case value.Depth > 0 && value.Name == "":
		return errors.New("a value has no member name")
	case value.Depth > 0 && r.takesNoMembers:
		return fmt.Errorf("unknown field %.64q", value.Name)
	case value.Index >= maxElementCount:
		return fmt.Errorf("the list %.64q has more than %d elements", value.Name, maxElementCount)
	case value.IsNull() && !mayBeNull:
		return value.NewMissingError()
	case value.Depth == 0 || mayBeEmpty || r.hasAWSDocument:
		return nil
	case value.IsEmpty() || bytes.HasPrefix(value.Encoded, []byte(zeroTimePrefix)):
		return value.NewMissingError()
	}
	return nil
}

func encodeMembers(members []strictjson.Value) []byte {
	byName := map[string]json.RawMessage{}
	for _, member := range members {
		byName[member.Name] = member.Encoded
	}
	encoded, _ := json.Marshal(byName) // Each value is valid JSON.
	return encoded
}
