package auth

import (
	"cmp"
	"net/http"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/temporary"
)

var (
	errExpiredToken = model.NewError(http.StatusBadRequest, "ExpiredToken", "The session token has expired.")
	errInvalidToken = model.NewError(http.StatusBadRequest, "InvalidToken", "The session token is malformed or belongs to another access key.")
	// ErrOutsideScope refuses a request that its temporary credentials do not allow.
	ErrOutsideScope = model.ErrAccessDenied.WithMessage("The request is outside the scope of the temporary credentials.")
)

func (r *SignedRequest) findSessionToken() string {
	return cmp.Or(r.GetHeader(model.SessionTokenHeader), r.GetParameter("X-Amz-Security-Token"), r.GetParameter(model.SessionTokenHeader))
}

// findSessionKey returns the credential that token describes, and sets r.Session.
// Neither is authentic until the request's signature has been verified.
func (r *SignedRequest) findSessionKey(id, token string) (*wire.AccessKey, error) {
	session, err := temporary.ParseTokenInArena(&r.HTTP.Arena, token)
	if err != nil || session.AccessKeyID != id {
		return nil, errInvalidToken
	}
	if r.GetGrantTime().Unix() > session.ExpiresAt {
		return nil, errExpiredToken
	}
	parent, err := r.findAccessKey(session.ParentKeyID, "")
	if err != nil {
		return nil, err
	}
	r.Session = session
	return &wire.AccessKey{ID: session.AccessKeyID, Secret: temporary.DeriveSecret(parent.Secret, token), Permissions: parent.Permissions & (wire.PermissionRead | wire.PermissionWrite)}, nil
}

// CheckScope refuses temporary credentials that do not allow action on ref. The key
// of a listing's ref is its prefix.
func (r *SignedRequest) CheckScope(action temporary.Action, ref model.ObjectRef) error {
	if r.Session != nil && !r.Session.Allows(action, ref.Bucket, ref.Key, ref.VersionID != "") {
		return ErrOutsideScope
	}
	return nil
}

// CheckNewTags refuses temporary credentials that may not set the tags of a new object.
func (r *SignedRequest) CheckNewTags(tags []model.Field) error {
	if len(tags) > 0 && r.CheckScope(temporary.PutObjectTagging, model.ObjectRef{Bucket: r.Bucket, Key: r.Key}) != nil {
		return model.ErrAccessDenied.WithMessage("An object with tags needs s3:PutObjectTagging, which the temporary credentials lack.")
	}
	return nil
}
