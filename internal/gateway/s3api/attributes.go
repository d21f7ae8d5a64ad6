package s3api

import (
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

const objectAttributesHeader = "x-amz-object-attributes"

var objectAttributes = []string{"ETag", "Checksum", "ObjectParts", "StorageClass", "ObjectSize"}

// listRequestedAttributes joins repeated headers, which is how some SDKs send a list.
func (x *exchange) listRequestedAttributes() (names []string, _ error) {
	for _, header := range x.request.Headers {
		if header.Name != objectAttributesHeader {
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
		return nil, model.ErrInvalidRequest.WithMessage("The header %s is missing.", objectAttributesHeader)
	}
	return names, nil
}

func (x *exchange) getIntegerHeader(name string, fallback int64) (int64, error) {
	text := x.getHeader(name)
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
	info, _, err := x.backend.GetObject(x.ctx, x.getObjectRef(), &x.request.Arena)
	if err != nil {
		return err
	}
	if err := x.checkReadable(&info); err != nil || x.response.Status == http.StatusNotModified {
		return err
	}
	x.response.AddHeader("Last-Modified", x.formatHTTPTime(info.LastModified))
	document := x.startXML("GetObjectAttributesResponse")
	if slices.Contains(names, "ETag") {
		document.addText("ETag", info.ETag)
	}
	if algorithm, value := info.SplitChecksum(); algorithm != nil && slices.Contains(names, "Checksum") {
		withoutPartCount, _, _ := strings.Cut(value, "-")
		document.openElement("Checksum")
		document.addText("Checksum"+algorithm.Name, withoutPartCount)
		document.addText("ChecksumType", info.GetChecksumType())
		document.closeElement("Checksum")
	}
	if len(info.PartSizes) > 0 && slices.Contains(names, "ObjectParts") {
		document.addObjectParts(info.PartSizes, marker, min(maxCount, maxPageSize))
	}
	if slices.Contains(names, "StorageClass") {
		document.addText("StorageClass", storageClass)
	}
	if slices.Contains(names, "ObjectSize") {
		document.addInteger("ObjectSize", info.Size)
	}
	document.finish()
	return nil
}

func (w *xmlWriter) addObjectParts(sizes []int64, marker, maxCount int64) {
	partCount := int64(len(sizes))
	start := min(marker, partCount)
	end := min(start+maxCount, partCount)
	w.openElement("ObjectParts")
	w.addInteger("PartsCount", partCount)
	w.addInteger("PartNumberMarker", marker)
	w.addInteger("NextPartNumberMarker", end)
	w.addInteger("MaxParts", maxCount)
	w.addBoolean("IsTruncated", end < partCount)
	for index := start; index < end; index++ {
		w.openElement("Part")
		w.addInteger("PartNumber", index+1)
		w.addInteger("Size", sizes[index])
		w.closeElement("Part")
	}
	w.closeElement("ObjectParts")
}
