package s3api

import (
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/s3xml"
)

var objectAttributes = []string{"ETag", "Checksum", "ObjectParts", "StorageClass", "ObjectSize"}

// listRequestedAttributes joins repeated headers, which is how some SDKs send a list.
func (x *exchange) listRequestedAttributes() (names []string, _ error) {
	for _, header := range x.HTTP.Headers {
		if header.Name != model.ObjectAttributesHeader {
			continue
		}
		for name := range strings.SplitSeq(header.Value, ",") {
			if name = strings.TrimSpace(name); !slices.Contains(objectAttributes, name) {
				return nil, model.ErrInvalidArgument.WithMessage("The attribute %q is not one of %q.", name, objectAttributes)
			}
			names = append(names, name)
		}
	}
	if names == nil {
		return nil, model.ErrInvalidRequest.WithMessage("The header %s is missing.", model.ObjectAttributesHeader)
	}
	return names, nil
}

func (x *exchange) getIntegerHeader(name string, fallback int64) (int64, error) {
	text := x.GetHeader(name)
	if text == "" {
		return fallback, nil
	}
	value, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		return 0, model.ErrInvalidArgument.WithMessage("The header %s is %q, not an integer from 0 to %d.", name, text, math.MaxInt64)
	}
	return int64(value), nil
}

func (x *exchange) getObjectAttributes() error {
	names, err := x.listRequestedAttributes()
	if err != nil {
		return err
	}
	maxCount, err := x.getIntegerHeader("x-amz-max-parts", maxPageSize)
	if err != nil {
		return err
	}
	marker, err := x.getIntegerHeader("x-amz-part-number-marker", 0)
	if err != nil {
		return err
	}
	info, _, err := x.backend.GetObject(x.Context, x.GetObjectRef(), &x.HTTP.Arena)
	if err != nil {
		return err
	}
	if err := x.checkReadable(&info); err != nil || x.response.Status == http.StatusNotModified {
		return err
	}
	x.response.AddHeader("Last-Modified", x.formatHTTPTime(info.LastModified))
	document := x.startXML("GetObjectAttributesResponse")
	if slices.Contains(names, "ETag") {
		document.AddText("ETag", info.ETag)
	}
	if algorithm, value := info.SplitChecksum(); algorithm != nil && slices.Contains(names, "Checksum") {
		withoutPartCount, _, _ := strings.Cut(value, "-")
		document.OpenElement("Checksum")
		document.AddText("Checksum"+algorithm.Name, withoutPartCount)
		document.AddText("ChecksumType", info.GetChecksumType())
		document.CloseElement("Checksum")
	}
	if len(info.PartSizes) > 0 && slices.Contains(names, "ObjectParts") {
		addObjectParts(document, info.PartSizes, marker, min(maxCount, maxPageSize))
	}
	if slices.Contains(names, "StorageClass") {
		document.AddText("StorageClass", model.StorageClass)
	}
	if slices.Contains(names, "ObjectSize") {
		document.AddInteger("ObjectSize", info.Size)
	}
	document.Finish()
	return nil
}

func addObjectParts(w *s3xml.Writer, sizes []int64, marker, maxCount int64) {
	partCount := int64(len(sizes))
	start := min(marker, partCount)
	end := min(start+maxCount, partCount)
	w.OpenElement("ObjectParts")
	w.AddInteger("PartsCount", partCount)
	w.AddInteger("PartNumberMarker", marker)
	w.AddInteger("NextPartNumberMarker", end)
	w.AddInteger("MaxParts", maxCount)
	w.AddBoolean("IsTruncated", end < partCount)
	for index := start; index < end; index++ {
		w.OpenElement("Part")
		w.AddInteger("PartNumber", index+1)
		w.AddInteger("Size", sizes[index])
		w.CloseElement("Part")
	}
	w.CloseElement("ObjectParts")
}
