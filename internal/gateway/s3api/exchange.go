package s3api

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"runtime/debug"
	"strconv"
	"strings"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/admission"
	"github.com/harbornote/shredstore/internal/api/stages"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api/auth"
	"github.com/harbornote/shredstore/internal/gateway/s3api/httpserver"
	"github.com/harbornote/shredstore/internal/gateway/s3api/incoming"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/payload"
	"github.com/harbornote/shredstore/internal/gateway/s3api/s3xml"
	"github.com/harbornote/shredstore/internal/gateway/s3api/sigv2"
	"github.com/harbornote/shredstore/internal/gateway/s3api/validation"
	"github.com/harbornote/shredstore/internal/sys/prefetch"
	"github.com/harbornote/shredstore/internal/sys/steps"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

const healthCheckOperationName = "HealthCheck"

// exchange is one request and its response. Exchanges are reused for the sake of
// the fields that follow requestState.
type exchange struct {
	requestState
	hashes payload.HashCache
}

type requestState struct {
	auth.SignedRequest
	handler       *Handler
	backend       model.Backend
	response      *httpserver.Response
	operationName string
	requestID     string
	// hasConditions reports that the request has a conditional header.
	hasConditions bool
	// isMigration reports that it has adminapi.MigrationHeader.
	isMigration bool
	// hasSentXMLHeader reports that a Supervisor has started the response.
	hasSentXMLHeader bool
	// isEmptyFeedPage reports that the response is a page of changes that has none.
	isEmptyFeedPage bool
	// openedUsers, unless nil, has the users whose keys an admin request has used.
	openedUsers *model.OpenedUsers
	// isCORSDecided reports that the bucket's CORS rules have been applied, or that none apply to the request.
	isCORSDecided bool

	// step is nil unless the server runs the request in steps. nextStep is where the next one begins.
	step     *steps.Context
	nextStep func(*exchange) error
	// selected is the S3 operation. failure is why there is none, or what checkErasure replaces.
	selected *operation
	failure  error
	// mayBeErased is set once the S3 operation is authenticated, until checkErasure runs.
	mayBeErased bool
	// write is the argument of commitWrite for a PutObject.
	write model.PutInput

	// form is set for a browser's POST.
	form *payload.Form

	permit admission.Permit
	// memory is empty unless the request streams a body or has a large document.
	memory     admission.Reservation
	isTransfer bool
	body       payload.Buffer
	payload    payload.Reader
}

// Prefetch implements prefetch.Target.
func (x *exchange) Prefetch(depth int) {
	if depth == 0 {
		prefetch.LoadObject(x)
	}
}

// serveWithRecovery confines a panic to the request that caused it.
func (x *exchange) serveWithRecovery() (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			x.handler.logFailure(x.operationName, strings.Clone(x.requestID), fmt.Errorf("panic: %v\n%s", cause, debug.Stack()))
			err = model.ErrInternal // An admin response has the text of err.
		}
	}()
	err = x.nextStep(x)
	if err != nil && x.mayBeErased && !x.step.IsInterrupted() && isInvalidOrUnsupported(err) {
		x.failure = err
		return x.continueBlocking((*exchange).checkErasure)
	}
	return err
}

// continueBlocking calls next, in a later step if this one may not block.
func (x *exchange) continueBlocking(next func(*exchange) error) error {
	x.nextStep = next
	if err := x.step.RequireBlocking(); err != nil {
		return err
	}
	return next(x)
}

func (x *exchange) routeRequest() (err error) {
	if x.Target, err = incoming.ParseTarget(&x.HTTP.Arena, x.HTTP.Target, x.GetHeader("host"), x.handler.config.Domains); err != nil {
		return err
	}
	switch {
	case !x.IsVirtualHosted && strings.HasPrefix(x.Path, model.AdminPathPrefix):
		x.operationName = adminOperationName
		return x.continueBlocking((*exchange).serveAdmin)
	case x.HTTP.Method == http.MethodOptions:
		x.operationName = "Preflight"
		return x.continueBlocking((*exchange).servePreflight)
	case x.isKMSRequest():
		return x.continueBlocking((*exchange).serveKMS)
	case x.isSTSRequest():
		x.operationName = assumeRoleOperationName
		return x.continueBlocking((*exchange).serveAssumeRole)
	case x.isHealthCheck():
		x.operationName = healthCheckOperationName
		return x.continueBlocking((*exchange).serveHealthCheck)
	}
	return x.serveOperation()
}

func (x *exchange) generateRequestID() string {
	var random [8]byte
	binary.BigEndian.PutUint64(random[:], rand.Uint64())
	return wipe.AliasString(hex.AppendEncode(x.HTTP.Arena.Reserve(hex.EncodedLen(len(random))), random[:]))
}

// isHealthCheck tells probes from signed requests for the users "healthz" and
// "readyz".
func (x *exchange) isHealthCheck() bool {
	return (x.Path == "/healthz" || x.Path == "/readyz") &&
		(x.HTTP.Method == http.MethodGet || x.HTTP.Method == http.MethodHead) &&
		len(x.Query) == 0 && x.GetHeader("authorization") == ""
}

func (x *exchange) serveHealthCheck() error {
	isReady := x.handler.config.IsReady
	text := "ok\n"
	if x.Path == "/readyz" && (x.handler.serverContext.Err() != nil || isReady != nil && !isReady()) {
		x.response.Status, text = http.StatusServiceUnavailable, "not ready\n"
		// HAProxy stops using a server after one check with 404, but only after several with another status.
		if x.GetHeader("x-shredstore-unready-status") == "404" {
			x.response.Status = http.StatusNotFound
		}
	}
	x.response.AddHeader("Content-Type", "text/plain")
	x.response.Body = append(x.response.Body, text...)
	return nil
}

func (x *exchange) serveOperation() error {
	if x.Key != "" {
		x.LegacyAuthorization, x.Query = sigv2.ExtractAuthorization(x.Query)
	}
	if x.selected, x.failure = x.selectOperation(); x.failure == nil {
		x.operationName = x.selected.name
	}
	if !x.canServeInSteps() {
		return x.continueBlocking((*exchange).serveSelected)
	}
	return x.serveSelected()
}

// canServeInSteps reports whether the request usually waits for nothing but one read or one commit, or both.
func (x *exchange) canServeInSteps() bool {
	switch x.operationName {
	case "PutObject", "GetObject", "HeadObject", "DeleteObject":
		return x.handler.config.ServesInSteps && !x.isMigration && x.GetHeader("origin") == ""
	}
	return false
}

func (x *exchange) serveSelected() error {
	if err := x.checkCPUGate(); err != nil {
		return err
	}
	if err := x.authenticateOperation(); err != nil {
		return err
	}
	x.addCORSHeaders()
	x.mayBeErased = true
	if x.failure != nil {
		return x.failure
	}
	return x.runOperation(x.selected)
}

func isInvalidOrUnsupported(err error) bool {
	status := model.ClassifyError(err).Status
	return status == http.StatusBadRequest || status == http.StatusNotImplemented
}

// checkErasure returns x.failure, unless the request is for an erased user, for whom every request gets 410.
func (x *exchange) checkErasure() error {
	x.mayBeErased = false
	x.leaveQueue()
	if validation.IsValidBucketName(x.Bucket) && errors.Is(x.backend.HeadBucket(x.Context, x.Bucket), wire.ErrErased) {
		return model.ErrUserErased
	}
	return x.failure
}

func (x *exchange) runOperation(selected *operation) error {
	if err := x.RequirePermission(selected.permission); err != nil {
		return err
	}
	if err := x.checkOperationScope(selected); err != nil {
		return err
	}
	var err error
	if x.hasConditions, err = validation.CheckHeaders(x.HTTP, x.operationName, selected.traits); err != nil {
		return err
	}
	if check := x.handler.config.CheckWritable; check != nil && selected.method != http.MethodGet && selected.method != http.MethodHead {
		if err := check(); err != nil {
			return err
		}
	}
	// A small body is read first, so that a slow client holds no permit.
	if err := x.bufferSmallBody(); err != nil {
		return err
	}
	if err := x.enterQueue(x.handler.requests); err != nil {
		return err
	}
	x.Stages.EndStage(stages.Queue)
	x.nextStep = selected.serve
	return selected.serve(x)
}

func (x *exchange) releaseResources() {
	if saved := x.step.TakeSaved(); saved != nil {
		saved.Close() // A panic has kept the last step from continuing the request.
	}
	x.leaveQueue()
	x.memory.Release()
	if x.isTransfer {
		x.handler.transferCount.Add(-1)
	}
	x.body.Release()
	x.hashes.WipeStates()
	x.payload.WipeBuffers()
	x.requestState = requestState{}
}

func (x *exchange) writeError(err error) {
	failure := model.ClassifyError(err)
	clear(x.response.Body)
	x.response.Body, x.response.BorrowedBody, x.response.ContentLength = x.response.Body[:0], nil, 0
	if failure == model.ErrInternal {
		x.handler.logFailure(x.operationName, strings.Clone(x.requestID), err)
	}
	if outdated, ok := errors.AsType[*wire.OutdatedPositionError](err); ok {
		x.response.AddHeader(adminapi.PositionHeader, strconv.FormatUint(outdated.Position, 10))
	}
	if failure.Code == adminapi.OutOfOrderCode {
		x.response.AddHeader(adminapi.MinSigningTimeHeader, strconv.FormatInt(max(wire.GetMinSigningTime(err), x.ReceivedAt.Unix()), 10))
	}
	switch {
	case x.isKMSOperation():
		x.writeKMSError(failure)
	case x.operationName == assumeRoleOperationName:
		writeSTSError(x.response, failure, x.requestID)
	case x.operationName == adminOperationName:
		if failure == model.ErrInternal || failure == model.ErrUnavailable {
			failure = failure.WithMessage("%v", err)
		}
		x.writeAdminError(failure)
	default:
		if failure == model.ErrInternal && errors.Is(err, wire.ErrCorrupt) {
			failure = model.ErrDamaged
		}
		x.addRefusalCORSHeaders(failure)
		writeErrorXML(x.response, failure, x.requestID)
	}
}

func writeErrorXML(response *httpserver.Response, failure *model.Error, requestID string) {
	response.Status = failure.Status
	document := s3xml.Start(response, "Error", "")
	document.AddText("Code", failure.Code)
	document.AddText("Message", failure.Message)
	document.AddOptionalText("RequestId", requestID)
	document.Finish()
}
