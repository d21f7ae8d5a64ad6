package s3api

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/harbornote/shredstore/internal/api/stages"
	"github.com/harbornote/shredstore/internal/crypto/keymem"
	"github.com/harbornote/shredstore/internal/gateway/s3api/checksum"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/s3xml"
	"github.com/harbornote/shredstore/internal/gateway/s3api/temporary"
	"github.com/harbornote/shredstore/internal/gateway/s3api/validation"
)

const (
	maxDeleteCount = 1000
	// deleteConcurrency lets the deletions of one request share group commits.
	deleteConcurrency = 64
)

func (x *exchange) putObject() error {
	input, algorithm, err := x.prepareWrite()
	if err != nil {
		return err
	}
	if input.Body, err = x.openPayload(algorithm); err != nil {
		return err
	}
	x.write, x.nextStep = input, func(x *exchange) error { return x.commitWrite(x.write) }
	return x.commitWrite(input)
}

// prepareWrite returns all of a new object but its Body, and the checksum to compute.
func (x *exchange) prepareWrite() (input model.PutInput, algorithm *checksum.Algorithm, err error) {
	input = model.PutInput{Bucket: x.Bucket, Key: x.Key, Stages: &x.Stages}
	if input.Headers, input.Tags, err = x.collectMetadata(); err != nil {
		return input, nil, err
	}
	if input.Condition, err = x.parseWriteCondition(); err != nil {
		return input, nil, err
	}
	algorithm, err = x.findRequestedAlgorithm()
	return input, algorithm, err
}

func (x *exchange) commitWrite(input model.PutInput) error {
	result, err := x.backend.PutObject(x.Context, input)
	if err != nil {
		return err
	}
	x.addNewVersionHeaders(result)
	x.addETagHeader(input.Body.Digest())
	x.addChecksumHeaders(input.Body.Digest())
	return nil
}

// addNewVersionHeaders omits the ID of a null version, as S3 does for a write.
func (x *exchange) addNewVersionHeaders(result model.WriteResult) {
	if result.VersionID != model.NullVersionID {
		x.addOptionalHeader("x-amz-version-id", result.VersionID)
	}
	x.response.AddHeader(model.EncryptionHeader, model.EncryptionAlgorithm)
	x.addExpirationHeader(result.Expiration)
}

func (x *exchange) deleteObject() error {
	condition, err := x.parseWriteCondition()
	if err != nil {
		return err
	}
	result, err := x.backend.DeleteObject(x.Context, x.GetObjectRef(), condition)
	if err != nil {
		return err
	}
	x.addOptionalHeader("x-amz-version-id", result.VersionID)
	if result.DeleteMarker {
		x.response.AddHeader("x-amz-delete-marker", "true")
	}
	x.response.Status = http.StatusNoContent
	return nil
}

// deletion is one entry of a DeleteObjects request, and its outcome.
type deletion struct {
	Key       string
	VersionID *string `xml:"VersionId"`
	ETag      *string
	Size      *int64
	// LastModifiedTime is an HTTP date.
	LastModifiedTime *string
	Unknown          []s3xml.Element `xml:",any"`

	result  model.WriteResult
	failure *model.Error
}

func (x *exchange) deleteObjects() error {
	var request struct {
		XMLName xml.Name `xml:"Delete"`
		Quiet   bool
		Objects []*deletion `xml:"Object"`
	}
	body, err := x.readXMLDocument()
	if err != nil {
		return err
	}
	keymem.Protect(func() {
		err = s3xml.Decode(s3xml.EscapeControls(body), &request)
		for _, entry := range request.Objects {
			entry.Key = s3xml.UnescapeControls(entry.Key)
		}
	})
	if err != nil {
		return err
	}
	if count := len(request.Objects); count == 0 || count > maxDeleteCount {
		return model.ErrMalformedXML.WithMessage("The request lists %d objects, not 1 to %d.", count, maxDeleteCount)
	}
	responseBytes := 0
	for index, entry := range request.Objects {
		responseBytes += s3xml.GetEscapedLength(entry.Key) + s3xml.GetEscapedLength(getElementText(entry.VersionID))
		if entry.Key == "" {
			return model.ErrMalformedXML.WithMessage("Object %d has no key.", index+1)
		}
		if err := errors.Join(s3xml.RejectElements(entry.Unknown), validation.CheckNames(x.Bucket, entry.Key)); err != nil {
			return err
		}
	}
	if err := x.reserveResponse(responseBytes); err != nil {
		return err
	}
	if err := x.runDeletions(request.Objects); err != nil {
		return err
	}
	document := x.startXML("DeleteResult")
	for _, entry := range request.Objects {
		if entry.failure != nil || !request.Quiet {
			addDeletion(document, entry)
		}
	}
	document.Finish()
	return nil
}

// runDeletions records the outcome of each entry. An error with an unknown outcome fails the whole
// request, so that clients retry it. A refusal of the bucket does so only if no entry has succeeded.
func (x *exchange) runDeletions(entries []*deletion) error {
	// Concurrent deletions of one key's versions would conflict with each other.
	entriesByKey := map[string][]*deletion{}
	for _, entry := range entries {
		entriesByKey[entry.Key] = append(entriesByKey[entry.Key], entry)
	}
	var bucketRefusal atomic.Pointer[model.Error]
	// Each key has its own copy of the stages. The request keeps that of the key which finished last.
	var lastRecord atomic.Pointer[stages.Record]
	lastRecord.Store(&x.Stages)
	group, ctx := errgroup.WithContext(x.Context)
	group.SetLimit(deleteConcurrency)
	for _, versions := range entriesByKey {
		group.Go(func() error {
			record := x.Stages
			record.EndStage(stages.Batch)
			defer lastRecord.Store(&record)
			return x.runKeyDeletions(ctx, versions, &bucketRefusal, &record)
		})
	}
	err := group.Wait()
	x.Stages = *lastRecord.Load()
	if err != nil {
		return err
	}
	if refusal := bucketRefusal.Load(); refusal != nil && !slices.ContainsFunc(entries, func(entry *deletion) bool { return entry.failure == nil }) {
		return refusal
	}
	return nil
}

// runKeyDeletions runs entries in order. Once bucketRefusal is set, they fail with it.
func (x *exchange) runKeyDeletions(ctx context.Context, entries []*deletion, bucketRefusal *atomic.Pointer[model.Error], record *stages.Record) error {
	for _, entry := range entries {
		if entry.failure = bucketRefusal.Load(); entry.failure != nil {
			continue
		}
		if err := x.runDeletion(ctx, entry, record); err != nil {
			switch entry.failure = model.ClassifyError(err); {
			case entry.failure.Is(model.ErrUserErased), entry.failure.Status >= http.StatusInternalServerError:
				return err
			case entry.failure.Is(model.ErrNoSuchBucket), entry.failure.Is(model.ErrUserSuspended):
				bucketRefusal.Store(entry.failure)
			}
		}
		x.HTTP.Control.ReportProgress()
	}
	return nil
}

func (x *exchange) runDeletion(ctx context.Context, entry *deletion, record *stages.Record) (err error) {
	if slices.ContainsFunc([]*string{entry.VersionID, entry.ETag, entry.LastModifiedTime}, func(text *string) bool { return text != nil && *text == "" }) {
		return model.ErrInvalidArgument.WithMessage("VersionId, ETag and LastModifiedTime must not be empty.")
	}
	ref := model.ObjectRef{Bucket: x.Bucket, Key: entry.Key, VersionID: getElementText(entry.VersionID), Stages: record}
	if err := cmp.Or(x.CheckScope(temporary.DeleteObject, ref), x.recheckCredentials()); err != nil {
		return err
	}
	condition := model.Condition{IfMatch: getElementText(entry.ETag), Size: entry.Size}
	if condition.LastModified, err = validation.ParseConditionTime("LastModifiedTime", getElementText(entry.LastModifiedTime)); err != nil {
		return err
	}
	entry.result, err = x.backend.DeleteObject(ctx, ref, condition)
	return err
}

// getElementText returns the empty string for an absent element.
func getElementText(element *string) string {
	if element == nil {
		return ""
	}
	return *element
}

// addDeletion writes no key that XML 1.0 forbids, because an SDK repeats a request whose reply it cannot parse.
// It omits the success of such a key, and quotes the key in the message of a failure.
func addDeletion(w *s3xml.Writer, entry *deletion) {
	if strings.ContainsFunc(entry.Key, s3xml.IsForbidden) {
		if entry.failure == nil {
			return
		}
		keymem.Protect(func() {
			entry = &deletion{VersionID: entry.VersionID, failure: entry.failure.WithMessage("Key %q: %s", entry.Key, entry.failure.Message)}
		})
	}
	name := "Deleted"
	if entry.failure != nil {
		name = "Error"
	}
	w.OpenElement(name)
	w.AddText("Key", entry.Key)
	w.AddOptionalText("VersionId", getElementText(entry.VersionID))
	if entry.failure != nil {
		w.AddText("Code", entry.failure.Code)
		w.AddText("Message", entry.failure.Message)
	} else if entry.result.DeleteMarker {
		w.AddBoolean("DeleteMarker", true)
		w.AddText("DeleteMarkerVersionId", entry.result.VersionID)
	}
	w.CloseElement(name)
}
