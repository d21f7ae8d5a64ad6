package s3api

import (
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/gateway/s3api/httpserver"
	"github.com/harbornote/shredstore/internal/gateway/s3api/incoming"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/s3xml"
	"github.com/harbornote/shredstore/internal/gateway/s3api/temporary"
	"github.com/harbornote/shredstore/internal/gateway/s3api/validation"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

const (
	assumeRoleOperationName = "AssumeRole"
	stsNamespace            = "https://sts.amazonaws.com/doc/2011-06-15/"

	minSessionSeconds, defaultSessionSeconds, maxSessionSeconds = 15 * 60, 60 * 60, 12 * 60 * 60
	maxSTSRequestBytes                                          = 16 << 10
	// maxSessionTokenBytes leaves a request room within the limit on its head. Any one prefix fits.
	maxSessionTokenBytes = 9 << 10
)

var (
	errInvalidAction   = model.NewError(http.StatusBadRequest, "InvalidAction", "The only supported STS action is AssumeRole.")
	errMalformedPolicy = model.NewError(http.StatusBadRequest, "MalformedPolicyDocument", "The policy is not supported.")
	errValidation      = model.NewError(http.StatusBadRequest, "ValidationError", "A parameter is invalid.")
)

// isSTSRequest relies on S3 having no POST operation on the root.
func (x *exchange) isSTSRequest() bool {
	return x.Path == "/" && !x.IsVirtualHosted && (x.HTTP.Method == http.MethodPost || x.HasParameter("Action"))
}

// checkOperationScope leaves copy sources and the entries of DeleteObjects to their operations.
func (x *exchange) checkOperationScope(selected *operation) error {
	if x.Session == nil {
		return nil
	}
	ref := x.GetObjectRef()
	if selected.action.IsListing() {
		ref.Key = x.GetParameter("prefix")
	}
	return x.CheckScope(selected.action, ref)
}

// serveAssumeRole lets the collector zero its copies of the prefixes and keys that the request names.
func (x *exchange) serveAssumeRole() (err error) {
	keymem.Protect(func() { err = x.issueSession() })
	return err
}

func (x *exchange) issueSession() error {
	if x.HTTP.ContentLength < 0 || x.HTTP.ContentLength > maxSTSRequestBytes {
		return errValidation.WithMessage("An STS request needs a Content-Length of at most %d.", maxSTSRequestBytes)
	}
	if err := x.authenticatePermanentKey(); err != nil {
		return err
	}
	if err := x.RequirePermission(canReadOrWrite); err != nil {
		return err
	}
	parameters, err := x.readSTSParameters()
	if err != nil {
		return err
	}
	scope, err := parseRequestedScope(parameters["RoleArn"], parameters["Policy"])
	if err != nil {
		return err
	}
	seconds := defaultSessionSeconds
	if text, found := parameters["DurationSeconds"]; found {
		if seconds, err = strconv.Atoi(text); err != nil || seconds < minSessionSeconds || seconds > maxSessionSeconds {
			return errValidation.WithMessage("DurationSeconds is %q, not %d to %d.", text, minSessionSeconds, maxSessionSeconds)
		}
	}
	session, token, err := temporary.NewSession(x.AccessKey.ID, scope, x.ReceivedAt.Add(time.Duration(seconds)*time.Second))
	if err != nil {
		return err
	} else if len(token) > maxSessionTokenBytes {
		return errMalformedPolicy.WithMessage("Policy: its prefixes make a session token of %d bytes, and the limit is %d.", len(token), maxSessionTokenBytes)
	}
	x.writeSession(&session, token, parameters["RoleSessionName"])
	return nil
}

func (x *exchange) readSTSParameters() (map[string]string, error) {
	body, err := x.readDocument()
	if err != nil {
		return nil, err
	}
	fields, err := incoming.ParseQuery(&x.HTTP.Arena, wipe.AliasString(body))
	if err != nil {
		return nil, err
	}
	fields = append(fields, x.Query...)
	if action, _ := sigv4.FindField(fields, "Action"); action != assumeRoleOperationName {
		return nil, errInvalidAction
	}
	parameters := map[string]string{}
	for _, field := range fields {
		switch _, isRepeated := parameters[field.Name]; field.Name {
		case "Action", "Version", "RoleArn", "RoleSessionName", "Policy", "DurationSeconds", "ExternalId", "SourceIdentity":
			parameters[field.Name] = field.Value
			if isRepeated {
				return nil, errValidation.WithMessage("The parameter %s is repeated.", field.Name)
			} else if field.Name == "Policy" && field.Value == "" { // The credentials would get the whole scope of RoleArn.
				return nil, errValidation.WithMessage("The parameter Policy is empty.")
			}
		default:
			// SDKs send an empty list as a name without a value.
			if field.Value != "" && !strings.HasPrefix(field.Name, "X-Amz-") {
				return nil, model.ErrNotImplemented.WithMessage("The parameter %.64q of AssumeRole is not supported.", field.Name)
			}
		}
	}
	return parameters, nil
}

// parseRequestedScope ignores a role that is not an S3 ARN, because the SDKs require
// one and there are no IAM roles.
func parseRequestedScope(role, policy string) (scope temporary.Scope, err error) {
	hasRoleScope := strings.HasPrefix(role, temporary.ResourcePrefix)
	if hasRoleScope {
		if scope, err = temporary.ParseRole(role); err != nil {
			return scope, errValidation.WithMessage("RoleArn: %v.", err)
		}
	} else if policy == "" {
		return scope, errValidation.WithMessage("The request names no bucket. Set RoleArn to %sBUCKET[/PREFIX], or pass a Policy.", temporary.ResourcePrefix)
	}
	if policy != "" {
		allowed, err := temporary.ParsePolicy(policy)
		if hasRoleScope && err == nil {
			var isOverlapping bool
			if allowed, isOverlapping = temporary.Intersect(scope, allowed); !isOverlapping {
				err = errors.New("the policy allows nothing within RoleArn")
			}
		}
		scope = allowed
		if err != nil {
			return scope, errMalformedPolicy.WithMessage("Policy: %v.", err)
		}
	}
	for _, grant := range scope.ListGrants() {
		if err := validation.CheckNames(scope.Bucket, grant.Prefix); err != nil {
			return scope, errValidation.WithMessage("%s", model.ClassifyError(err).Message)
		}
	}
	return scope, nil
}

func (x *exchange) writeSession(session *temporary.Claims, token, sessionName string) {
	document := s3xml.Start(x.response, "AssumeRoleResponse", stsNamespace)
	document.OpenElement("AssumeRoleResult")
	document.OpenElement("Credentials")
	document.AddText("AccessKeyId", session.AccessKeyID)
	document.AddText("SecretAccessKey", temporary.DeriveSecret(x.AccessKey.Secret, token))
	document.AddText("SessionToken", token)
	document.AddTime("Expiration", time.Unix(session.ExpiresAt, 0))
	document.CloseElement("Credentials")
	document.OpenElement("AssumedRoleUser")
	document.AddText("Arn", "arn:aws:sts::000000000000:assumed-role/"+session.Bucket+"/"+sessionName)
	document.AddText("AssumedRoleId", session.AccessKeyID+":"+sessionName)
	document.CloseElement("AssumedRoleUser")
	document.CloseElement("AssumeRoleResult")
	document.OpenElement("ResponseMetadata")
	document.AddText("RequestId", x.requestID)
	document.CloseElement("ResponseMetadata")
	document.Finish()
	x.response.AddHeader("Cache-Control", "no-store")
}

func writeSTSError(response *httpserver.Response, failure *model.Error, requestID string) {
	response.Status = failure.Status
	document := s3xml.Start(response, "ErrorResponse", stsNamespace)
	document.OpenElement("Error")
	document.AddText("Code", failure.Code)
	document.AddText("Message", failure.Message)
	document.CloseElement("Error")
	document.AddText("RequestId", requestID)
	document.Finish()
}
