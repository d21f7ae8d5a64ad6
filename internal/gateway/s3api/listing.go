package s3api

import (
	"cmp"
	"context"
	"encoding/base64"
	"math"

	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/s3xml"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

const (
	maxPageSize = 1000
	// typicalEntryBytes is the length of the XML of one object without its key.
	typicalEntryBytes = 290
)

func (x *exchange) getPageSize(parameter string) (int, error) {
	size, err := x.GetIntegerParameter(parameter, maxPageSize, 0, math.MaxInt32)
	return min(size, maxPageSize), err
}

// listEntry is an entry of a Listing.
type listEntry interface {
	// GetMarkers returns the AfterKey and AfterID that resume after the entry.
	GetMarkers() (key, id string)
}

// page is one page of any listing, and the writer of its XML.
type page[Entry listEntry] struct {
	model.Listing[Entry]
	*s3xml.Writer
	query        model.ListQuery
	isURLEncoded bool
	// nextKey and nextID are empty unless the listing is truncated.
	nextKey, nextID string
	// entry is the result of the latest readEntry.
	entry Entry
}

// startPage completes query from the parameters that all listings share, fetches
// the page, and writes the elements that all listings share.
func startPage[Entry listEntry](x *exchange, root, sizeParameter string, query model.ListQuery,
	list func(context.Context, model.ListQuery) (model.Listing[Entry], error),
) (_ *page[Entry], err error) {
	query.Bucket, query.Prefix, query.Delimiter = x.Bucket, x.GetParameter("prefix"), x.GetParameter("delimiter")
	query.Stages = &x.Stages
	if query.MaxCount, err = x.getPageSize(sizeParameter); err != nil {
		return nil, err
	}
	encoding := x.GetParameter("encoding-type")
	p := &page[Entry]{query: query, isURLEncoded: encoding == "url"}
	switch {
	case encoding != "" && !p.isURLEncoded:
		err = model.ErrInvalidArgument.WithMessage("The parameter encoding-type is %q, not url.", encoding)
	case query.MaxCount == 0:
		err = x.backend.HeadBucket(x.Context, x.Bucket)
	default:
		p.Listing, err = list(x.Context, query)
	}
	if err != nil {
		return nil, err
	}
	return p, p.startDocument(x, root, encoding)
}

func (p *page[Entry]) startDocument(x *exchange, root, encoding string) error {
	if p.Truncated && p.EntryCount > 0 {
		p.nextKey, p.nextID = (*p.readEntry(p.EntryCount - 1)).GetMarkers()
	}
	if count := len(p.CommonPrefixes); p.Truncated && count > 0 && p.CommonPrefixes[count-1] > p.nextKey {
		p.nextKey, p.nextID = p.CommonPrefixes[count-1], ""
	}
	sizeBytes := p.estimateBytes()
	if err := x.reserveResponse(sizeBytes); err != nil {
		return err
	}
	p.Writer = x.startXML(root)
	p.ReserveBytes(sizeBytes)
	p.addKey("Prefix", p.query.Prefix)
	p.addOptionalKey("Delimiter", p.query.Delimiter)
	p.AddOptionalText("EncodingType", encoding)
	p.AddBoolean("IsTruncated", p.Truncated)
	return nil
}

// readEntry returns an entry that is valid until the next call.
func (p *page[Entry]) readEntry(index int) *Entry {
	p.ReadEntry(index, &p.entry)
	return &p.entry
}

func (p *page[Entry]) estimateBytes() (sizeBytes int) {
	for index := range p.EntryCount {
		sizeBytes += typicalEntryBytes + s3xml.GetEscapedLength(p.GetKey(index))
	}
	for _, prefix := range p.CommonPrefixes {
		sizeBytes += len("<CommonPrefixes><Prefix></Prefix></CommonPrefixes>") + s3xml.GetEscapedLength(prefix)
	}
	return sizeBytes
}

// addKey adds a key or a part of one, in the requested encoding.
func (p *page[Entry]) addKey(name, key string) {
	p.OpenElement(name)
	p.addKeyText(key)
	p.CloseElement(name)
}

func (p *page[Entry]) addKeyText(key string) {
	if p.isURLEncoded {
		p.AddURLEncoded(key)
	} else {
		p.AddEscaped(key)
	}
}

func (p *page[Entry]) addOptionalKey(name, key string) {
	if key != "" {
		p.addKey(name, key)
	}
}

func (p *page[Entry]) finishPage() {
	for _, prefix := range p.CommonPrefixes {
		p.OpenElement("CommonPrefixes")
		p.addKey("Prefix", prefix)
		p.CloseElement("CommonPrefixes")
	}
	p.Finish()
}

func (x *exchange) listObjectsV1() error {
	query := model.ListQuery{AfterKey: x.GetParameter("marker")}
	p, err := startPage(x, "ListBucketResult", "max-keys", query, x.backend.ListObjects)
	if err != nil {
		return err
	}
	p.addKey("Marker", query.AfterKey)
	p.addOptionalKey("NextMarker", p.nextKey)
	finishObjectPage(p, true)
	return nil
}

func (x *exchange) listObjectsV2() error {
	if listType := x.GetParameter("list-type"); listType != "2" {
		return model.ErrInvalidArgument.WithMessage("The parameter list-type is %q, not 2.", listType)
	}
	token, startAfter := x.GetParameter("continuation-token"), x.GetParameter("start-after")
	lastKey, err := base64.RawURLEncoding.AppendDecode(x.HTTP.Arena.Reserve(len(token)), wipe.AliasBytes(token))
	if err != nil {
		return model.ErrInvalidArgument.WithMessage("The continuation token is invalid.")
	}
	p, err := startPage(x, "ListBucketResult", "max-keys", model.ListQuery{AfterKey: cmp.Or(wipe.AliasString(lastKey), startAfter)}, x.backend.ListObjects)
	if err != nil {
		return err
	}
	p.addOptionalKey("StartAfter", startAfter)
	p.AddOptionalText("ContinuationToken", token)
	nextToken := x.HTTP.Arena.Reserve(base64.RawURLEncoding.EncodedLen(len(p.nextKey)))
	p.AddOptionalText("NextContinuationToken", wipe.AliasString(base64.RawURLEncoding.AppendEncode(nextToken, wipe.AliasBytes(p.nextKey))))
	p.AddInteger("KeyCount", int64(p.EntryCount+len(p.CommonPrefixes)))
	finishObjectPage(p, x.GetParameter("fetch-owner") == "true")
	return nil
}

func finishObjectPage(p *page[model.ObjectInfo], hasOwner bool) {
	p.AddText("Name", p.query.Bucket)
	p.AddInteger("MaxKeys", int64(p.query.MaxCount))
	for index := range p.EntryCount {
		p.AddMarkup("<Contents>")
		addObjectDetails(p, p.readEntry(index), hasOwner)
		p.AddMarkup("</Contents>")
	}
	p.finishPage()
}

// addObjectDetails runs for each listed object, so it adds constant markup in as few pieces as possible.
func addObjectDetails(p *page[model.ObjectInfo], object *model.ObjectInfo, hasOwner bool) {
	w := p.Writer
	w.AddMarkup("<Key>")
	p.addKeyText(object.Key)
	w.AddMarkup("</Key><LastModified>")
	w.AddTimeText(object.LastModified)
	w.AddMarkup("</LastModified>")
	if hasOwner {
		w.AddOwner("Owner")
	}
	if object.DeleteMarker {
		return
	}
	w.AddETag(object.ETag)
	if object.Checksum != "" {
		addChecksumAlgorithm(w, object.Digest)
	}
	w.AddMarkup("<Size>")
	w.AddIntegerText(object.Size)
	w.AddMarkup("</Size><StorageClass>" + model.StorageClass + "</StorageClass>")
}

func addChecksumAlgorithm(w *s3xml.Writer, digest model.Digest) {
	if algorithm, _ := digest.SplitChecksum(); algorithm != nil {
		w.AddMarkup("<ChecksumAlgorithm>")
		w.AddMarkup(algorithm.Name)
		w.AddMarkup("</ChecksumAlgorithm><ChecksumType>")
		w.AddMarkup(digest.GetChecksumType())
		w.AddMarkup("</ChecksumType>")
	}
}

func (x *exchange) listVersions() error {
	query := model.ListQuery{AfterKey: x.GetParameter("key-marker"), AfterID: x.GetParameter("version-id-marker")}
	if query.AfterKey == "" && query.AfterID != "" {
		return model.ErrInvalidArgument.WithMessage("The parameter version-id-marker requires key-marker.")
	}
	p, err := startPage(x, "ListVersionsResult", "max-keys", query, x.backend.ListVersions)
	if err != nil {
		return err
	}
	p.AddText("Name", x.Bucket)
	p.AddInteger("MaxKeys", int64(p.query.MaxCount))
	p.addMarkers("VersionIdMarker")
	for index := range p.EntryCount {
		version, name := p.readEntry(index), "Version"
		if version.DeleteMarker {
			name = "DeleteMarker"
		}
		p.OpenElement(name)
		addObjectDetails(p, version, true)
		p.AddText("VersionId", cmp.Or(version.VersionID, model.NullVersionID))
		p.AddBoolean("IsLatest", version.IsLatest)
		p.CloseElement(name)
	}
	p.finishPage()
	return nil
}

func (p *page[Entry]) addMarkers(idMarkerName string) {
	p.addKey("KeyMarker", p.query.AfterKey)
	p.AddText(idMarkerName, p.query.AfterID)
	p.addOptionalKey("NextKeyMarker", p.nextKey)
	p.AddOptionalText("Next"+idMarkerName, p.nextID)
}

func (x *exchange) listUploads() error {
	query := model.ListQuery{AfterKey: x.GetParameter("key-marker")}
	if query.AfterKey != "" {
		query.AfterID = x.GetParameter("upload-id-marker")
	}
	p, err := startPage(x, "ListMultipartUploadsResult", "max-uploads", query, x.backend.ListUploads)
	if err != nil {
		return err
	}
	p.AddText("Bucket", x.Bucket)
	p.AddInteger("MaxUploads", int64(p.query.MaxCount))
	p.addMarkers("UploadIdMarker")
	for index := range p.EntryCount {
		upload := p.readEntry(index)
		p.OpenElement("Upload")
		p.addKey("Key", upload.Key)
		p.AddText("UploadId", upload.UploadID)
		p.AddTime("Initiated", upload.Initiated)
		addUploadDetails(p.Writer, upload)
		p.CloseElement("Upload")
	}
	p.finishPage()
	return nil
}
