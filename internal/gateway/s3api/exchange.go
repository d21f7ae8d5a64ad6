package s3api

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"runtime/debug"
	"strconv"
	"strings"
	"time"

	"github.com/harbornote/shredstore/internal/api/adminapi"
	"github.com/harbornote/shredstore/internal/api/admission"
	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/gateway/s3api/httpserver"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/sigv2"
	"github.com/harbornote/shredstore/internal/gateway/s3api/temporary"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

// exchange is one request and its response. Exchanges are pooled for the sake of
// the fields that follow requestState.
type exchange struct {
	requestState
	hashes hashCache
}

type requestState struct {
	target
	ctx      context.Context
	handler  *Handler
	backend  model.Backend
	request  *httpserver.Request
	response *httpserver.Response
	// startedAt measures durations. receivedAt is the same instant on the node's wall clock.
	startedAt     time.Time
	receivedAt    time.Time
	operationName string
	requestID     string
	// hasConditions reports that the request has a conditional header.
	hasConditions bool
	// isMigration reports that it has adminapi.MigrationHeader.
	isMigration bool
	// hasSentXMLHeader reports that a Supervisor has started the response.
	hasSentXMLHeader bool
	// isCORSDecided reports that the bucket's CORS rules have been applied, or that none apply to the request.
	isCORSDecided bool

	accessKey     *wire.AccessKey
	authorization sigv4.Authorization
	payloadHash   string
	// permanentKeyID is the ID that the request presented, or the parent of its temporary credentials.
	permanentKeyID string
	// legacyAuthorization is set in place of authorization for a SigV2 URL.
	legacyAuthorization *sigv2.Authorization
	// session is set for temporary credentials, and form for a browser's POST.
	session *temporary.Claims
	form    *form

	ticket admission.Ticket
	// memory is empty unless the request streams a body or has a large document.
	memory     admission.Reservation
	isTransfer bool
	body       bufferedBody
	payload    payload
}

// serveWithRecovery confines a panic to the request that caused it.
func (x *exchange) serveWithRecovery() (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			x.handler.logFailure(x.operationName, strings.Clone(x.requestID), fmt.Errorf("panic: %v\n%s", cause, debug.Stack()))
			err = model.ErrInternal // An admin response has the text of err.
		}
	}()
	x.response.Status, x.requestID = http.StatusOK, x.generateRequestID()
	x.response.AddHeader("x-amz-request-id", x.requestID)
	if x.target, err = parseTarget(&x.request.Arena, x.request.Target, x.getHeader("host"), x.handler.config.Domains); err != nil {
		return err
	}
	switch {
	case !x.isVirtualHosted && strings.HasPrefix(x.path, model.AdminPathPrefix):
		x.operationName = adminOperationName
		return x.serveAdmin()
	case x.request.Method == http.MethodOptions:
		x.operationName = "Preflight"
		return x.servePreflight()
	case x.isSTSRequest():
		x.operationName = assumeRoleOperationName
		return x.serveAssumeRole()
	case x.isHealthCheck():
		x.operationName = "HealthCheck"
		x.serveHealthCheck()
		return nil
	}
	return x.serveOperation()
}

func (x *exchange) generateRequestID() string {
	var random [8]byte
	binary.BigEndian.PutUint64(random[:], rand.Uint64())
	return wipe.AliasString(hex.AppendEncode(x.request.Arena.Reserve(hex.EncodedLen(len(random))), random[:]))
}

// isHealthCheck tells probes from signed requests for the users "healthz" and
// "readyz".
func (x *exchange) isHealthCheck() bool {
	return (x.path == "/healthz" || x.path == "/readyz") &&
		(x.request.Method == http.MethodGet || x.request.Method == http.MethodHead) &&
		len(x.query) == 0 && x.getHeader("authorization") == ""
}

func (x *exchange) serveHealthCheck() {
	isReady := x.handler.config.IsReady
	text := "ok\n"
	if x.path == "/readyz" && (x.handler.serverContext.Err() != nil || isReady != nil && !isReady()) {
		x.response.Status, text = http.StatusServiceUnavailable, "not ready\n"
	}
	x.response.AddHeader("Content-Type", "text/plain")
	x.response.Body = append(x.response.Body, text...)
}

func (x *exchange) serveOperation() error {
	if x.key != "" {
		x.legacyAuthorization, x.query = sigv2.ExtractAuthorization(x.query)
	}
	selected, err := x.selectOperation()
	if err == nil {
		x.operationName = selected.name
	}
	if x.handler.requests.RefuseIfFull(x.handler.bucketCosts.GetCounter(x.bucket)) {
		return model.ErrSlowDown
	}
	if err := x.authenticateOperation(); err != nil {
		return err
	}
	x.addCORSHeaders()
	if err == nil {
		err = x.runOperation(selected)
	}
	if err != nil && x.isSupersededByErasure(err) {
		return model.ErrUserErased
	}
	return err
}

// isSupersededByErasure reports whether a request that was refused as invalid or
// unsupported is for an erased user, for whom every request gets 410.
func (x *exchange) isSupersededByErasure(err error) bool {
	status := model.ClassifyError(err).Status
	return (status == http.StatusBadRequest || status == http.StatusNotImplemented) &&
		IsValidBucketName(x.bucket) && errors.Is(x.backend.HeadBucket(x.ctx, x.bucket), wire.ErrErased)
}

func (x *exchange) runOperation(selected *operation) error {
	if err := x.requirePermission(selected.permission); err != nil {
		return err
	}
	if err := x.checkOperationScope(selected); err != nil {
		return err
	}
	if err := x.checkHeaders(selected.traits); err != nil {
		return err
	}
	if check := x.handler.config.CheckWritable; check != nil && selected.method != http.MethodGet && selected.method != http.MethodHead {
		if err := check(); err != nil {
			return err
		}
	}
	// A small body is read first, so that a slow client holds no ticket.
	if err := x.bufferSmallBody(); err != nil {
		return err
	}
	if err := x.enterQueue(x.handler.requests); err != nil {
		return err
	}
	err := selected.serve(x)
	x.leaveQueue(err)
	return err
}

func (x *exchange) releaseResources() {
	x.leaveQueue(nil)
	x.memory.Release()
	if x.isTransfer {
		x.handler.transferCount.Add(-1)
	}
	x.body.release()
	x.hashes.wipeStates()
	if x.payload.chunks != nil {
		x.payload.chunks.Wipe()
	}
	x.requestState = requestState{}
}

func (x *exchange) writeError(err error) {
	failure := model.ClassifyError(err)
	clear(x.response.Body)
	x.response.Body, x.response.ContentLength = x.response.Body[:0], 0
	if failure == model.ErrInternal {
		x.handler.logFailure(x.operationName, strings.Clone(x.requestID), err)
	}
	if outdated, ok := errors.AsType[*wire.OutdatedPositionError](err); ok {
		x.response.AddHeader(adminapi.PositionHeader, strconv.FormatUint(outdated.Position, 10))
	}
	if failure.Code == adminapi.OutOfOrderCode {
		x.response.AddHeader(adminapi.MinSigningTimeHeader, strconv.FormatInt(max(wire.GetMinSigningTime(err), x.receivedAt.Unix()), 10))
	}
	switch x.operationName {
	case assumeRoleOperationName:
		writeSTSError(x.response, failure, x.requestID)
	case adminOperationName:
		if failure == model.ErrInternal || failure == model.ErrUnavailable {
			failure = failure.WithMessage("%v", err)
		}
		_ = x.writeJSON(failure.Status, failure) // Encoding two strings cannot fail.
	default:
		x.addRefusalCORSHeaders(failure)
		writeErrorXML(x.response, failure, x.requestID)
	}
}

func writeErrorXML(response *httpserver.Response, failure *model.Error, requestID string) {
	response.Status = failure.Status
	document := startXML(response, "Error", "")
	document.addText("Code", failure.Code)
	document.addText("Message", failure.Message)
	document.addOptionalText("RequestId", requestID)
	document.finish()
}
