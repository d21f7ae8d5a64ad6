package s3api

import (
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api/httpserver"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/temporary"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

const (
	assumeRoleOperationName = "AssumeRole"
	stsNamespace            = "https://sts.amazonaws.com/doc/2011-06-15/"
	sessionTokenHeader      = "x-amz-security-token"

	minSessionSeconds, defaultSessionSeconds, maxSessionSeconds = 15 * 60, 60 * 60, 12 * 60 * 60
	maxSTSRequestBytes                                          = 16 << 10
)

var (
	errExpiredToken    = model.NewError(http.StatusBadRequest, "ExpiredToken", "The session token has expired.")
	errInvalidAction   = model.NewError(http.StatusBadRequest, "InvalidAction", "The only supported STS action is AssumeRole.")
	errInvalidToken    = model.NewError(http.StatusBadRequest, "InvalidToken", "The session token is malformed or belongs to another access key.")
	errMalformedPolicy = model.NewError(http.StatusBadRequest, "MalformedPolicyDocument", "The policy is not supported.")
	errOutsideScope    = model.ErrAccessDenied.WithMessage("The request is outside the scope of the temporary credentials.")
	errValidation      = model.NewError(http.StatusBadRequest, "ValidationError", "A parameter is invalid.")
)

// isSTSRequest relies on S3 having no POST operation on the root.
func (x *exchange) isSTSRequest() bool {
	return x.path == "/" && !x.isVirtualHosted && (x.request.Method == http.MethodPost || x.hasParameter("Action"))
}

// findSessionKey returns the credential that token describes, and sets x.session.
// Neither is authentic until the request's signature has been verified.
func (x *exchange) findSessionKey(id, token string) (*wire.AccessKey, error) {
	session, err := temporary.ParseToken(token)
	if err != nil || session.AccessKeyID != id {
		return nil, errInvalidToken
	}
	if x.getGrantTime().Unix() > session.ExpiresAt {
		return nil, errExpiredToken
	}
	parent, err := x.findAccessKey(session.ParentKeyID, "")
	if err != nil {
		return nil, err
	}
	x.session = session
	return &wire.AccessKey{ID: session.AccessKeyID, Secret: temporary.DeriveSecret(parent.Secret, token), Permissions: parent.Permissions & canReadOrWrite}, nil
}

// checkScope refuses temporary credentials that do not allow action on ref. The key
// of a listing's ref is its prefix.
func (x *exchange) checkScope(action temporary.Action, ref model.ObjectRef) error {
	if x.session != nil && !x.session.Allows(action, ref.Bucket, ref.Key, ref.VersionID != "") {
		return errOutsideScope
	}
	return nil
}

// checkNewTags refuses temporary credentials that may not set the tags of a new object.
func (x *exchange) checkNewTags(tags []model.Field) error {
	if len(tags) > 0 && x.checkScope(temporary.PutObjectTagging, model.ObjectRef{Bucket: x.bucket, Key: x.key}) != nil {
		return model.ErrAccessDenied.WithMessage("An object with tags needs s3:PutObjectTagging, which the temporary credentials lack.")
	}
	return nil
}

// checkOperationScope leaves copy sources and the entries of DeleteObjects to their operations.
func (x *exchange) checkOperationScope(selected *operation) error {
	if x.session == nil {
		return nil
	}
	ref := x.getObjectRef()
	if selected.action.IsListing() {
		ref.Key = x.getParameter("prefix")
	}
	return x.checkScope(selected.action, ref)
}

func (x *exchange) serveAssumeRole() error {
	if x.request.ContentLength < 0 || x.request.ContentLength > maxSTSRequestBytes {
		return errValidation.WithMessage("An STS request needs a Content-Length of at most %d.", maxSTSRequestBytes)
	}
	if err := x.authenticatePermanentKey(); err != nil {
		return err
	}
	if err := x.requirePermission(canReadOrWrite); err != nil {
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
	session, token, err := temporary.NewSession(x.accessKey.ID, scope, x.receivedAt.Add(time.Duration(seconds)*time.Second))
	if err == nil {
		x.writeSession(&session, token, parameters["RoleSessionName"])
	}
	return err
}

func (x *exchange) readSTSParameters() (map[string]string, error) {
	body, err := x.readDocument()
	if err != nil {
		return nil, err
	}
	fields, err := parseQuery(&x.request.Arena, wipe.AliasString(body))
	if err != nil {
		return nil, err
	}
	fields = append(fields, x.query...)
	if action, _ := sigv4.FindField(fields, "Action"); action != assumeRoleOperationName {
		return nil, errInvalidAction
	}
	parameters := map[string]string{}
	for _, field := range fields {
		switch _, isRepeated := parameters[field.Name]; field.Name {
		case "Action", "Version", "RoleArn", "RoleSessionName", "Policy", "DurationSeconds", "ExternalId", "SourceIdentity":
			if parameters[field.Name] = field.Value; isRepeated {
				return nil, errValidation.WithMessage("The parameter %s is repeated.", field.Name)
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
		if scope = allowed; err != nil {
			return scope, errMalformedPolicy.WithMessage("Policy: %v.", err)
		}
	}
	if err := validateNames(scope.Bucket, scope.Prefix); err != nil {
		return scope, errValidation.WithMessage("%s", model.ClassifyError(err).Message)
	}
	return scope, nil
}

func (x *exchange) writeSession(session *temporary.Claims, token, sessionName string) {
	document := startXML(x.response, "AssumeRoleResponse", stsNamespace)
	document.openElement("AssumeRoleResult")
	document.openElement("Credentials")
	document.addText("AccessKeyId", session.AccessKeyID)
	document.addText("SecretAccessKey", temporary.DeriveSecret(x.accessKey.Secret, token))
	document.addText("SessionToken", token)
	document.addTime("Expiration", time.Unix(session.ExpiresAt, 0))
	document.closeElement("Credentials")
	document.openElement("AssumedRoleUser")
	document.addText("Arn", "arn:aws:sts::000000000000:assumed-role/"+session.Bucket+"/"+sessionName)
	document.addText("AssumedRoleId", session.AccessKeyID+":"+sessionName)
	document.closeElement("AssumedRoleUser")
	document.closeElement("AssumeRoleResult")
	document.openElement("ResponseMetadata")
	document.addText("RequestId", x.requestID)
	document.closeElement("ResponseMetadata")
	document.finish()
	x.response.AddHeader("Cache-Control", "no-store")
}

func writeSTSError(response *httpserver.Response, failure *model.Error, requestID string) {
	response.Status = failure.Status
	document := startXML(response, "ErrorResponse", stsNamespace)
	document.openElement("Error")
	document.addText("Code", failure.Code)
	document.addText("Message", failure.Message)
	document.closeElement("Error")
	document.addText("RequestId", requestID)
	document.finish()
}
