package s3api

import (
	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/gateway/s3api/auth"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/temporary"
)

// authenticateOperation refuses temporary credentials for another bucket at once, so
// that they cause no key lookup for it.
func (x *exchange) authenticateOperation() error {
	authenticate := x.authenticate
	if x.operationName == postObjectOperationName {
		authenticate = x.authenticateForm
	}
	if err := authenticate(); err != nil {
		return err
	}
	if isPresigned := x.LegacyAuthorization != nil || x.Authorization.Presigned || x.form != nil; isPresigned && x.isMigration {
		return model.ErrAccessDenied.WithMessage("A presigned request must not have the header %s.", adminapi.MigrationHeader)
	}
	return x.CheckScope(temporary.LocateBucket, model.ObjectRef{Bucket: x.Bucket})
}

// authenticatePermanentKey is authenticate for a request that temporary credentials
// may not make.
func (x *exchange) authenticatePermanentKey() error {
	if err := x.authenticate(); err != nil || x.Session == nil {
		return err
	}
	return auth.ErrOutsideScope
}

func (x *exchange) authenticate() error {
	service := sigv4.ServiceS3
	if x.operationName == assumeRoleOperationName {
		service = sigv4.ServiceSTS
	} else if x.isKMSOperation() {
		service = sigv4.ServiceKMS
	}
	return x.VerifySignature(service, x.readUnverifiedBody)
}

// readUnverifiedBody returns the body as it was sent.
func (x *exchange) readUnverifiedBody() ([]byte, error) {
	err := x.bufferDocument()
	return x.body.Bytes, err
}
