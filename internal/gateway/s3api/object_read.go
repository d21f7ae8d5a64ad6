package s3api

import (
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/harbornote/shredstore/internal/api/admission"
	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/api/stages"
	"github.com/harbornote/shredstore/internal/gateway/s3api/httpserver"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/temporary"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

func (x *exchange) headObject() error {
	info, _, err := x.backend.GetObject(x.Context, x.GetObjectRef(), &x.HTTP.Arena)
	if err != nil {
		return err
	}
	return x.sendObject(&info, nil)
}

func (x *exchange) getObject() error {
	info, content, err := x.backend.GetObject(x.Context, x.GetObjectRef(), &x.HTTP.Arena)
	if err != nil {
		return err
	}
	if _, isBuffered := content.(model.BufferedContent); content != nil && !isBuffered && !x.step.MayBlock() {
		found := info
		return x.continueBlocking(func(x *exchange) error { return x.sendObject(&found, content) })
	}
	return x.sendObject(&info, content)
}

// checkReadable refuses a delete marker or a failed precondition, and answers with
// 304 if that is due.
func (x *exchange) checkReadable(info *model.ObjectInfo) error {
	x.addOptionalHeader("x-amz-version-id", info.VersionID)
	if info.DeleteMarker {
		x.response.AddHeader("x-amz-delete-marker", "true")
		if !x.HasParameter("versionId") {
			return model.ErrNoSuchKey
		}
		x.response.AddHeader("Allow", http.MethodDelete)
		x.response.AddHeader("Last-Modified", x.formatHTTPTime(info.LastModified))
		return model.ErrMethodNotAllowed
	}
	switch x.evaluateReadConditions("", info) {
	case http.StatusPreconditionFailed:
		return model.ErrPreconditionFailed
	case http.StatusNotModified:
		x.sendNotModified(info)
	}
	return nil
}

// sendObject answers a GET, or a HEAD if content is nil.
func (x *exchange) sendObject(info *model.ObjectInfo, content model.Content) (err error) {
	if info.Headers, err = x.applyOverrides(info.Headers); err != nil {
		return err
	}
	if err := x.checkReadable(info); err != nil || x.response.Status == http.StatusNotModified {
		return err
	}
	selected, isPartial, err := x.selectRange(info)
	if err != nil {
		return err
	}
	if content != nil && selected.length > 0 {
		if info.Size > maxBufferedBytes {
			defer x.Stages.EndStage(stages.Chunks)
		}
		if err := x.sendContent(content, selected); err != nil {
			return err
		}
	}
	x.response.ContentLength = selected.length
	x.addValidatorHeaders(info)
	x.addStoredHeaders(info.Headers)
	x.response.AddHeader("Accept-Ranges", "bytes")
	x.addExpirationHeader(info.Expiration)
	if len(info.Tags) > 0 && x.CheckScope(temporary.GetObjectTagging, x.GetObjectRef()) == nil {
		x.response.AddHeader("x-amz-tagging-count", strconv.Itoa(len(info.Tags)))
	}
	if isPartial {
		x.response.Status = http.StatusPartialContent
		x.response.AddHeader("Content-Range", fmt.Sprintf("bytes %d-%d/%d", selected.offset, selected.offset+selected.length-1, info.Size))
	}
	if selected.length == info.Size && x.GetHeader("x-amz-checksum-mode") == "ENABLED" {
		x.addChecksumHeaders(info.Digest)
	}
	return nil
}

func (x *exchange) sendNotModified(info *model.ObjectInfo) {
	x.response.Status = http.StatusNotModified
	x.addValidatorHeaders(info)
	for _, name := range []string{"cache-control", "expires"} {
		value, _ := sigv4.FindField(info.Headers, name)
		x.addOptionalHeader(http.CanonicalHeaderKey(name), value)
	}
}

func (x *exchange) addValidatorHeaders(info *model.ObjectInfo) {
	x.addETagHeader(info.Digest)
	x.response.AddHeader("Last-Modified", x.formatHTTPTime(info.LastModified))
}

// formatHTTPTime returns value in http.TimeFormat. Time.AppendFormat would interpret the layout for each response.
func (x *exchange) formatHTTPTime(value time.Time) string {
	return wipe.AliasString(appendHTTPTime(x.HTTP.Arena.Reserve(len(http.TimeFormat)), value.UTC()))
}

func appendHTTPTime(buffer []byte, value time.Time) []byte {
	appendPair := func(number int, suffix string) {
		buffer = append(append(buffer, byte('0'+number/10%10), byte('0'+number%10)), suffix...)
	}
	year, month, day := value.Date()
	hour, minute, second := value.Clock()
	buffer = append(append(buffer, value.Weekday().String()[:3]...), ", "...)
	appendPair(day, " ")
	buffer = append(append(buffer, month.String()[:3]...), ' ')
	appendPair(year/100, "")
	appendPair(year, " ")
	appendPair(hour, ":")
	appendPair(minute, ":")
	appendPair(second, " GMT")
	return buffer
}

// sendContent lends the response a range that is in memory, reads another small one into it, and streams a large one.
func (x *exchange) sendContent(content model.Content, selected byteRange) error {
	if buffered, isBuffered := content.(model.BufferedContent); isBuffered {
		x.response.BorrowedBody = buffered.GetBytes()[selected.offset : selected.offset+selected.length]
		return nil
	}
	reader, err := x.openContent(content, selected)
	if err != nil {
		return err
	}
	if selected.length > maxBufferedBytes {
		x.response.Stream = &download{reader: reader, handler: x.handler, control: x.HTTP.Control, memory: x.memory, accessKeyID: strings.Clone(x.PermanentKeyID)}
		x.memory, x.isTransfer = admission.Reservation{}, false
		return nil
	}
	defer reader.Close()
	x.response.Body = httpserver.GrowBody(x.response.Body, int(selected.length))[:selected.length]
	_, err = io.ReadFull(reader, x.response.Body)
	return err
}

// openContent admits a large range as a transfer.
func (x *exchange) openContent(content model.Content, selected byteRange) (io.ReadCloser, error) {
	if selected.length > maxBufferedBytes {
		if err := x.beginTransfer(); err != nil {
			return nil, err
		}
	}
	return content.OpenRange(x.Context, selected.offset, selected.length)
}

// download is a streamed response. It outlives its exchange, and is also the
// writer that the backend's reader receives.
type download struct {
	reader  io.ReadCloser
	handler *Handler
	control httpserver.Control
	memory  admission.Reservation
	// accessKeyID names the key whose revocation ends the download.
	accessKeyID string

	client    io.Writer
	clientErr error
}

func (d *download) WriteTo(client io.Writer) (int64, error) {
	d.client = client
	written, err := io.Copy(d, d.reader)
	if err != nil && d.clientErr == nil && model.ClassifyError(err) == model.ErrInternal {
		d.handler.logFailure("GetObject", "", err)
	}
	return written, err
}

func (d *download) Write(data []byte) (written int, _ error) {
	if _, d.clientErr = d.handler.config.Backend.GetAccessKey(d.handler.adminContext, d.accessKeyID); d.clientErr != nil {
		return 0, d.clientErr
	}
	written, d.clientErr = d.client.Write(data)
	return written, d.clientErr
}

func (d *download) Interrupt() { d.control.InterruptWrite() }

func (d *download) Close() error {
	d.memory.Release()
	d.handler.transferCount.Add(-1)
	return d.reader.Close()
}
