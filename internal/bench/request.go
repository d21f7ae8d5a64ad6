package bench

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/bench/httpconn"
	"github.com/harbornote/shredstore/internal/bench/model"
	"github.com/harbornote/shredstore/internal/bench/report"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

// requestBuffers is reusable memory for one request at a time.
type requestBuffers struct {
	body, path, message []byte
	payloadHash         [2 * sha256.Size]byte
}

// encodeRequest returns op as a signed HTTP/1.1 request, valid until buffers is
// used again. The signature covers the SHA-256 of the body.
func (r *run) encodeRequest(buffers *requestBuffers, endpoint *httpconn.Endpoint, op *operation) []byte {
	request := sigv4.Request{Method: http.MethodGet, Host: endpoint.URL.Host, PayloadHash: sigv4.EmptyPayloadHash}
	buffers.body = buffers.body[:0]
	buffers.path = r.names.appendObjectPath(buffers.path[:0], op.object)
	request.Path = wipe.AliasString(buffers.path)
	switch op.Kind {
	case report.Write, report.Photo:
		buffers.body = r.values.AppendValue(buffers.body, op.object, op.version)
		digest := md5.Sum(buffers.body)
		hex.Encode(op.expectedETag[:], digest[:])
		payloadHash := sha256.Sum256(buffers.body)
		request.Method, request.PayloadHash = http.MethodPut, wipe.AliasString(hex.AppendEncode(buffers.payloadHash[:0], payloadHash[:]))
	case report.Delete:
		request.Method = http.MethodDelete
	case report.Signup:
		request.Method, request.Path = http.MethodPut, "/"+op.bucket
	case report.List:
		request.Path, request.Query = string(r.names.appendBucketPath(nil, op.object.User)), r.buildListingQuery(op.object)
	}
	message := r.signer.AppendRequestHead(buffers.message[:0], request, time.Now())
	if request.Method == http.MethodPut {
		message = append(strconv.AppendInt(append(message, "Content-Length: "...), int64(len(buffers.body)), 10), "\r\n"...)
	}
	if op.Kind == report.Range {
		message = fmt.Appendf(message, "Range: bytes=%d-%d\r\n", op.offset, op.offset+op.length-1)
	}
	message = append(append(message, "\r\n"...), buffers.body...)
	buffers.message = message
	return message
}

func (r *run) buildListingQuery(first model.Object) []sigv4.Field {
	query := []sigv4.Field{
		{Name: "list-type", Value: "2"},
		{Name: "max-keys", Value: strconv.Itoa(r.config.ListingPageSize)},
		{Name: "prefix", Value: string(r.names.appendKeyPrefix(nil, first))},
	}
	if first.Index > 0 {
		first.Index--
		query = append(query, sigv4.Field{Name: "start-after", Value: string(r.names.appendKey(nil, first))})
	}
	return query
}
