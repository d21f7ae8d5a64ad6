package s3api

import (
	"math"
	"net/http"
	"slices"
	"strings"

	"github.com/harbornote/shredstore/internal/gateway/s3api/checksum"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

const (
	maxPartCount = 10000
	minPartBytes = 5 << 20
)

// checksumScheme says how a multipart object's checksum derives from its parts.
// The zero value means that the object has none.
type checksumScheme struct {
	algorithm *checksum.Algorithm
	// checksumType is CompositeChecksum or FullObjectChecksum.
	checksumType string
}

// newChecksumScheme applies S3's default type and its restrictions.
func newChecksumScheme(algorithm *checksum.Algorithm, checksumType string) (checksumScheme, error) {
	switch {
	case algorithm == nil && checksumType == "":
		return checksumScheme{}, nil
	case algorithm == nil:
		return checksumScheme{}, model.ErrInvalidRequest.WithMessage("x-amz-checksum-type requires x-amz-checksum-algorithm.")
	case algorithm.SupportsComposite() && (checksumType == "" || checksumType == model.CompositeChecksum):
		return checksumScheme{algorithm, model.CompositeChecksum}, nil
	case algorithm.IsCRC() && (checksumType == "" || checksumType == model.FullObjectChecksum):
		return checksumScheme{algorithm, model.FullObjectChecksum}, nil
	}
	return checksumScheme{}, model.ErrInvalidRequest.WithMessage("The checksum type %q cannot be used with %s.", checksumType, algorithm.Name)
}

func getChecksumScheme(u model.UploadInfo) checksumScheme {
	name, checksumType, _ := strings.Cut(u.ChecksumScheme, ":")
	return checksumScheme{checksum.FindByName(name), checksumType}
}

func (x *exchange) createUpload() (err error) {
	upload := model.UploadInfo{Key: x.key}
	if upload.Headers, upload.Tags, err = x.collectMetadata(); err != nil {
		return err
	}
	algorithm, err := x.findRequestedAlgorithm()
	if err != nil {
		return err
	}
	scheme, err := newChecksumScheme(algorithm, x.getHeader("x-amz-checksum-type"))
	if err != nil {
		return err
	}
	if algorithm != nil {
		upload.ChecksumScheme = algorithm.Name + ":" + scheme.checksumType
		x.response.AddHeader("x-amz-checksum-algorithm", algorithm.Name)
		x.response.AddHeader("x-amz-checksum-type", scheme.checksumType)
	}
	created, err := x.backend.CreateUpload(x.ctx, x.bucket, upload)
	if err != nil {
		return err
	}
	x.response.AddHeader(encryptionHeader, encryptionAlgorithm)
	x.addAbortHeader(created.ExpiresAt)
	document := x.startObjectXML("InitiateMultipartUploadResult")
	document.addText("UploadId", created.UploadID)
	document.finish()
	return nil
}

func (x *exchange) startObjectXML(root string) *xmlWriter {
	document := x.startXML(root)
	document.addText("Bucket", x.bucket)
	document.addText("Key", x.key)
	return document
}

// preparePart checks that the upload exists before any bytes are transferred.
func (x *exchange) preparePart() (partNumber int, scheme checksumScheme, err error) {
	if !x.hasParameter("partNumber") {
		return 0, scheme, model.ErrInvalidArgument.WithMessage("The parameter partNumber is missing.")
	}
	if partNumber, err = x.getIntegerParameter("partNumber", 0, 1, maxPartCount); err != nil {
		return 0, scheme, err
	}
	upload, err := x.backend.GetUpload(x.ctx, x.getUploadRef())
	return partNumber, getChecksumScheme(upload), err
}

func (x *exchange) uploadPart() error {
	partNumber, scheme, err := x.preparePart()
	if err != nil {
		return err
	}
	body, err := x.openPayload(scheme.algorithm)
	if err != nil {
		return err
	}
	if err := x.backend.PutPart(x.ctx, x.getUploadRef(), partNumber, body); err != nil {
		return err
	}
	x.addETagHeader(body.Digest())
	x.response.AddHeader(encryptionHeader, encryptionAlgorithm)
	if algorithm, value := body.Digest().SplitChecksum(); algorithm != nil {
		x.response.AddHeader(algorithm.Header, value)
	}
	return nil
}

func (x *exchange) abortUpload() error {
	const conditionHeader = "x-amz-if-match-initiated-time"
	initiated, err := parseConditionTime(conditionHeader, x.getHeader(conditionHeader))
	if err != nil {
		return err
	}
	if !initiated.IsZero() {
		// The time of an upload never changes, so it need not be checked atomically.
		if upload, err := x.backend.GetUpload(x.ctx, x.getUploadRef()); err != nil {
			return err
		} else if upload.Initiated.Unix() != initiated.Unix() {
			return model.ErrPreconditionFailed
		}
	}
	x.response.Status = http.StatusNoContent
	return x.backend.AbortUpload(x.ctx, x.getUploadRef())
}

func (x *exchange) listParts() error {
	maxCount, err := x.getPageSize("max-parts")
	if err != nil {
		return err
	}
	marker, err := x.getIntegerParameter("part-number-marker", 0, 0, math.MaxInt32)
	if err != nil {
		return err
	}
	upload, err := x.backend.GetUpload(x.ctx, x.getUploadRef())
	if err != nil {
		return err
	}
	parts, err := x.backend.ListParts(x.ctx, x.getUploadRef())
	if err != nil {
		return err
	}
	start, _ := findPart(parts, marker+1)
	page := parts[start:min(len(parts), start+maxCount)]

	x.addAbortHeader(upload.ExpiresAt)
	document := x.startObjectXML("ListPartsResult")
	document.addText("UploadId", x.getParameter("uploadId"))
	document.addUploadDetails(&upload)
	document.addInteger("PartNumberMarker", int64(marker))
	if len(page) > 0 {
		document.addInteger("NextPartNumberMarker", int64(page[len(page)-1].Number))
	}
	document.addInteger("MaxParts", int64(maxCount))
	document.addBoolean("IsTruncated", maxCount > 0 && start+len(page) < len(parts))
	for _, part := range page {
		document.openElement("Part")
		document.addInteger("PartNumber", int64(part.Number))
		document.addTime("LastModified", part.LastModified)
		document.addDigest(part.Digest)
		document.addInteger("Size", part.Size)
		document.closeElement("Part")
	}
	document.finish()
	return nil
}

func findPart(parts []model.PartInfo, number int) (index int, found bool) {
	return slices.BinarySearchFunc(parts, number, func(part model.PartInfo, number int) int { return part.Number - number })
}

func (w *xmlWriter) addUploadDetails(upload *model.UploadInfo) {
	w.addOwner("Initiator")
	w.addOwner("Owner")
	w.addText("StorageClass", storageClass)
	if scheme := getChecksumScheme(*upload); scheme.algorithm != nil {
		w.addText("ChecksumAlgorithm", scheme.algorithm.Name)
		w.addText("ChecksumType", scheme.checksumType)
	}
}
