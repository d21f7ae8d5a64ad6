package s3api

import (
	"cmp"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

// revocationRecheckAge is the age from which a read looks its access key up again before it answers.
const revocationRecheckAge = time.Second

// recheckAfterBody fails if the credentials have ended while the body arrived. As in S3, their expiry does not
// end the upload of an object or a part, whose head has fixed all that it can do.
func (x *exchange) recheckAfterBody() error {
	if x.operationName == "PutObject" || x.operationName == "UploadPart" {
		return x.RecheckAccessKey()
	}
	return x.recheckCredentials()
}

// recheckCredentials fails if the credentials have ended since the request's authentication. It is safe for concurrent use.
func (x *exchange) recheckCredentials() error { return cmp.Or(x.CheckExpiry(), x.RecheckAccessKey()) }

// recheckRead discards the response of a read, which has ended with err, if its credentials have ended
// meanwhile. It may show writes that followed their end.
func (x *exchange) recheckRead(err error) error {
	if method := x.HTTP.Method; method != http.MethodGet && method != http.MethodHead || x.AccessKey == nil || x.isEmptyFeedPage {
		return err
	}
	refusal := x.CheckExpiry()
	if refusal == nil && x.step.MayBlock() && time.Since(x.StartedAt) > revocationRecheckAge {
		// A gateway that has lost its lease must still answer what needs no key, such as the status.
		if err := x.RecheckAccessKey(); errors.Is(err, model.ErrInvalidAccessKey) {
			refusal = err
		}
	}
	if refusal != nil {
		x.discardResponse()
	}
	return cmp.Or(refusal, err)
}

// discardResponse removes the stream and the headers that describe a success. writeError replaces the body.
func (x *exchange) discardResponse() {
	if x.response.Stream != nil {
		_ = x.response.Stream.Close() // Nothing has been sent.
		x.response.Stream = nil
	}
	x.response.Headers = slices.DeleteFunc(x.response.Headers, func(header model.Field) bool {
		return header.Name != "x-amz-request-id" && header.Name != "Vary" && !strings.HasPrefix(header.Name, "Access-Control-")
	})
}
