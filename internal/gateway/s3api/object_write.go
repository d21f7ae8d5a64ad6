package s3api

import (
	"encoding/xml"
	"errors"
	"net/http"

	"golang.org/x/sync/errgroup"
)

const (
	maxDeleteCount = 1000
	// deleteConcurrency lets the deletions of one request share group commits.
	deleteConcurrency = 64
)

func (x *exchange) putObject() (err error) {
	input := PutInput{Bucket: x.bucket, Key: x.key}
	if input.Headers, input.Tags, err = x.collectMetadata(); err != nil {
		return err
	}
	if input.Condition, err = x.parseWriteCondition(); err != nil {
		return err
	}
	algorithm, err := x.findRequestedAlgorithm()
	if err != nil {
		return err
	}
	if input.Body, err = x.openPayload(algorithm); err != nil {
		return err
	}
	result, err := x.backend.PutObject(x.ctx, input)
	if err != nil {
		return err
	}
	x.addWriteHeaders(result)
	x.addETagHeader(input.Body.Digest())
	x.addChecksumHeaders(input.Body.Digest())
	return nil
}

func (x *exchange) addWriteHeaders(result WriteResult) {
	x.addOptionalHeader("x-amz-version-id", result.VersionID)
	x.addOptionalHeader(encryptionHeader, x.getHeader(encryptionHeader))
	if result.DeleteMarker {
		x.response.AddHeader("x-amz-delete-marker", "true")
	}
}

func (x *exchange) deleteObject() error {
	condition, err := x.parseWriteCondition()
	if err != nil {
		return err
	}
	result, err := x.backend.DeleteObject(x.ctx, x.getObjectRef(), condition)
	if err != nil {
		return err
	}
	x.addWriteHeaders(result)
	x.response.Status = http.StatusNoContent
	return nil
}

// deletion is one entry of a DeleteObjects request, and its outcome.
type deletion struct {
	Key       string
	VersionID string `xml:"VersionId"`
	ETag      string
	Unknown   []xmlElement `xml:",any"`

	result  WriteResult
	failure *Error
}

func (x *exchange) deleteObjects() error {
	var request struct {
		XMLName xml.Name `xml:"Delete"`
		Quiet   bool
		Objects []*deletion `xml:"Object"`
	}
	if err := x.readXML(&request); err != nil {
		return err
	}
	if count := len(request.Objects); count == 0 || count > maxDeleteCount {
		return errMalformedXML.WithMessage("The request lists %d objects, not 1 to %d.", count, maxDeleteCount)
	}
	for index, entry := range request.Objects {
		if entry.Key == "" {
			return errMalformedXML.WithMessage("Object %d has no key.", index+1)
		}
		if err := errors.Join(rejectElements(entry.Unknown), validateNames(x.bucket, entry.Key)); err != nil {
			return err
		}
	}
	if err := x.runDeletions(request.Objects); err != nil {
		return err
	}
	document := x.startXML("DeleteResult")
	for _, entry := range request.Objects {
		if entry.failure != nil || !request.Quiet {
			document.addDeletion(entry)
		}
	}
	document.finish()
	return nil
}

// runDeletions records the outcome of each entry. An error that concerns the
// bucket or the service fails the whole request, so that clients retry it.
func (x *exchange) runDeletions(entries []*deletion) error {
	// Concurrent deletions of one key's versions would conflict with each other.
	entriesByKey := map[string][]*deletion{}
	for _, entry := range entries {
		entriesByKey[entry.Key] = append(entriesByKey[entry.Key], entry)
	}
	group, ctx := errgroup.WithContext(x.ctx)
	group.SetLimit(deleteConcurrency)
	for key, versions := range entriesByKey {
		group.Go(func() (err error) {
			for _, entry := range versions {
				ref := ObjectRef{Bucket: x.bucket, Key: key, VersionID: entry.VersionID}
				if entry.result, err = x.backend.DeleteObject(ctx, ref, Condition{IfMatch: unquoteETag(entry.ETag)}); err != nil {
					entry.failure = classifyError(err)
					if entry.failure.Is(ErrNoSuchBucket) || entry.failure.Is(errUserErased) || entry.failure.Status >= http.StatusInternalServerError {
						return err
					}
				}
				x.request.Control.ReportProgress()
			}
			return nil
		})
	}
	return group.Wait()
}

func (w *xmlWriter) addDeletion(entry *deletion) {
	name := "Deleted"
	if entry.failure != nil {
		name = "Error"
	}
	w.openElement(name)
	w.addText("Key", entry.Key)
	w.addOptionalText("VersionId", entry.VersionID)
	if entry.failure != nil {
		w.addText("Code", entry.failure.Code)
		w.addText("Message", entry.failure.Message)
	} else if entry.result.DeleteMarker {
		w.addBoolean("DeleteMarker", true)
		w.addText("DeleteMarkerVersionId", entry.result.VersionID)
	}
	w.closeElement(name)
}
