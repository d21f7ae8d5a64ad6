package s3api

import (
	"strconv"
	"strings"

	"github.com/harbornote/shredstore/internal/gateway/s3api/httpserver"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

const (
	// maxChangeDocumentBytes is the size at which a page takes no further change.
	maxChangeDocumentBytes = 1 << 20
	changeTimeLayout       = "2006-01-02T15:04:05.000Z"
)

// changeDocument writes the JSON of a page of changes, or of the results of a batch. Package encoding/json
// would leave copies of the names in buffers that nobody zeroes.
type changeDocument struct {
	response    *httpserver.Response
	changeCount int
}

// start discards what has been written.
func (d *changeDocument) start() {
	d.discardBody()
	d.addSyntax(`{"changes":[`)
}

func (d *changeDocument) discardBody() {
	clear(d.response.Body)
	d.response.Body, d.changeCount = d.response.Body[:0], 0
}

// addChange is a model.ChangeQuery.AddChange.
func (d *changeDocument) addChange(object *model.ObjectInfo, hasHeaders bool) (hasRoom bool) {
	if d.changeCount++; d.changeCount > 1 {
		d.addSyntax(",")
	}
	d.addString(`{"key":`, object.Key)
	if object.VersionID != "" {
		d.addString(`,"version_id":`, object.VersionID)
	}
	if object.DeleteMarker {
		d.addSyntax(`,"type":"delete"`)
	} else {
		d.addSyntax(`,"type":"put","etag":"\"`, object.ETag, `\"","size":`, strconv.FormatInt(object.Size, 10))
		d.addString(`,"last_modified":`, object.LastModified.UTC().Format(changeTimeLayout))
		if hasHeaders {
			d.addHeaders(object.Headers)
		}
	}
	d.addSyntax("}")
	return len(d.response.Body) < maxChangeDocumentBytes
}

func (d *changeDocument) addHeaders(headers []model.Field) {
	contentType, separator := defaultContentType, ""
	d.addSyntax(`,"metadata":{`)
	for _, header := range headers {
		if name, isMetadata := strings.CutPrefix(header.Name, model.UserMetadataPrefix); isMetadata {
			d.addString(separator, name)
			d.addString(":", header.Value)
			separator = ","
		} else if header.Name == "content-type" {
			contentType = header.Value
		}
	}
	d.addString(`},"content_type":`, contentType)
}

func (d *changeDocument) finish(page model.ChangePage) {
	d.addString(`],"cursor":`, page.Cursor)
	d.addSyntax(`,"has_more":`, strconv.FormatBool(page.HasMore), "}\n")
}

// addSyntax adds pieces without escaping them.
func (d *changeDocument) addSyntax(pieces ...string) {
	for _, piece := range pieces {
		d.response.Body = wipe.Append(httpserver.GrowBody(d.response.Body, len(piece)), piece)
	}
}

// addString adds syntax and then text as a JSON string. A header that is not UTF-8 was sent in Latin-1.
func (d *changeDocument) addString(syntax, text string) {
	d.addSyntax(syntax)
	body := append(httpserver.GrowBody(d.response.Body, len(`""`)+wipe.MaxJSONEscapeBytes*len(text)), '"')
	d.response.Body = wipe.AppendEscapedJSON(body, text)
	d.addSyntax(`"`)
}
