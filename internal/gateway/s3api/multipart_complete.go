package s3api

import (
	"cmp"
	"crypto/md5"
	"encoding/hex"
	"encoding/xml"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/harbornote/shredstore/internal/gateway/s3api/checksum"
	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
	"github.com/harbornote/shredstore/internal/gateway/s3api/payload"
	"github.com/harbornote/shredstore/internal/gateway/s3api/s3xml"
)

// completion is a CompleteMultipartUpload request.
type completion struct {
	XMLName xml.Name     `xml:"CompleteMultipartUpload"`
	Parts   []listedPart `xml:"Part"`

	// These come from headers, and are empty if the client states nothing.
	expectedSize, expectedType string
	expectedChecksum           payload.DeclaredChecksum
}

type listedPart struct {
	PartNumber int
	ETag       string
	Checksums  []s3xml.Element `xml:",any"`
}

func (x *exchange) completeUpload() (err error) {
	request := completion{
		expectedSize:     x.GetHeader("x-amz-mp-object-size"),
		expectedType:     x.GetHeader("x-amz-checksum-type"),
		expectedChecksum: x.takeObjectChecksum(),
	}
	if err := x.readXML(&request); err != nil {
		return err
	}
	if err := request.checkPartOrder(); err != nil {
		return err
	}
	input := model.CompleteInput{UploadRef: x.GetUploadRef()}
	if input.Condition, err = x.parseWriteCondition(); err != nil {
		return err
	}
	var assembly model.Assembly
	input.Assemble = func(upload model.UploadInfo, stored []model.PartInfo) (_ model.Assembly, err error) {
		assembly, err = request.assembleParts(getChecksumScheme(upload), stored)
		return assembly, err
	}
	input.ConfirmRetry = func(completed model.Digest) error {
		if completed.ETag != request.computeETag() {
			return model.ErrNoSuchUpload
		}
		assembly.Digest = completed
		return nil
	}
	var result model.WriteResult
	err = x.runLongWrite(len(request.Parts) > largePartCount, x.Bucket, func() (err error) {
		result, err = x.backend.CompleteUpload(x.Context, input)
		return err
	})
	if err != nil {
		return err
	}
	x.addNewVersionHeaders(result)
	document := x.startObjectXML("CompleteMultipartUploadResult")
	document.AddText("Location", x.formatLocation())
	document.AddObjectDigest(assembly.Digest)
	document.Finish()
	return nil
}

func (x *exchange) formatLocation() string {
	scheme := "http://"
	if x.handler.config.TLSCertificateFile != "" || x.GetHeader("x-forwarded-proto") == "https" {
		scheme = "https://"
	}
	bucketPath := "/" + x.Bucket + "/"
	if x.IsVirtualHosted {
		bucketPath = "/"
	}
	return x.HTTP.Arena.Concatenate(scheme, x.GetHeader("host"), bucketPath, x.escapePath(x.Key))
}

// takeObjectChecksum removes the checksum header from the request, because on
// this operation it describes the object and not the XML body.
func (x *exchange) takeObjectChecksum() (declared payload.DeclaredChecksum) {
	x.HTTP.Headers = slices.DeleteFunc(x.HTTP.Headers, func(header model.Field) bool {
		algorithm := checksum.FindByHeader(header.Name)
		if algorithm != nil {
			declared = payload.DeclaredChecksum{Algorithm: algorithm, Value: header.Value}
		}
		return algorithm != nil || header.Name == "x-amz-sdk-checksum-algorithm"
	})
	return declared
}

func (c *completion) checkPartOrder() error {
	if count := len(c.Parts); count == 0 || count > maxPartCount {
		return model.ErrMalformedXML.WithMessage("The request lists %d parts, not 1 to %d.", count, maxPartCount)
	}
	for index, part := range c.Parts[1:] {
		if part.PartNumber <= c.Parts[index].PartNumber {
			return model.ErrInvalidPartOrder
		}
	}
	return nil
}

func (c *completion) assembleParts(scheme checksumScheme, stored []model.PartInfo) (assembly model.Assembly, err error) {
	for position, listed := range c.Parts {
		index, found := findPart(stored, listed.PartNumber)
		if !found || !listed.matchesDigest(stored[index].Digest) {
			return assembly, model.ErrInvalidPart.WithMessage("Part %d was not uploaded, or has another ETag or checksum.", listed.PartNumber)
		}
		part := stored[index]
		if part.Size < minPartBytes && position < len(c.Parts)-1 {
			return assembly, model.ErrEntityTooSmall
		}
		assembly.Parts = append(assembly.Parts, part)
		assembly.Size += part.Size
	}
	if c.expectedSize != "" && c.expectedSize != strconv.FormatInt(assembly.Size, 10) {
		return assembly, model.ErrInvalidRequest.WithMessage("x-amz-mp-object-size is %q, but the parts have %d bytes.", c.expectedSize, assembly.Size)
	}
	assembly.ETag = c.computeETag()
	assembly.Checksum, err = c.combineChecksums(scheme, assembly.Parts)
	return assembly, err
}

// computeETag returns the ETag of an object that has the listed parts.
func (c *completion) computeETag() string {
	var partSums []byte
	for _, part := range c.Parts {
		partSums, _ = hex.AppendDecode(partSums, []byte(model.UnquoteETag(part.ETag))) // An invalid ETag matches no stored part.
	}
	return fmt.Sprintf("%x-%d", md5.Sum(partSums), len(c.Parts))
}

func (p *listedPart) matchesDigest(stored model.Digest) bool {
	for _, element := range p.Checksums {
		if name, isChecksum := strings.CutPrefix(element.XMLName.Local, "Checksum"); isChecksum && element.Text != "" && name+":"+element.Text != stored.Checksum {
			return false
		}
	}
	return model.UnquoteETag(p.ETag) == stored.ETag
}

// combineChecksums returns the object's Digest.Checksum, verified against the
// request's headers.
func (c *completion) combineChecksums(scheme checksumScheme, parts []model.PartInfo) (_ string, err error) {
	expected := c.expectedChecksum
	if scheme.algorithm == nil {
		if expected.Algorithm == nil {
			return "", nil
		}
		if scheme, err = newChecksumScheme(expected.Algorithm, c.expectedType); err != nil {
			return "", err
		}
	}
	algorithm := scheme.algorithm
	if cmp.Or(expected.Algorithm, algorithm) != algorithm || cmp.Or(c.expectedType, scheme.checksumType) != scheme.checksumType {
		return "", model.ErrInvalidRequest.WithMessage("The upload was created with the checksum %s of type %s.", algorithm.Name, scheme.checksumType)
	}
	sums := make([]checksum.Part, len(parts))
	for index, part := range parts {
		partAlgorithm, value := part.SplitChecksum()
		if partAlgorithm != algorithm {
			return "", model.ErrInvalidRequest.WithMessage("Part %d has no %s checksum.", part.Number, algorithm.Name)
		}
		sums[index].Sum, _ = algorithm.DecodeValue(value)
		sums[index].SizeBytes = part.Size
	}
	combine := algorithm.CombineFullObject
	if scheme.checksumType == model.CompositeChecksum {
		combine = algorithm.CombineComposite
	}
	value := combine(sums)
	// Clients state a composite checksum with or without its part count.
	if withoutCount, _, _ := strings.Cut(value, "-"); expected.Algorithm != nil && expected.Value != value && expected.Value != withoutCount {
		return "", model.ErrBadDigest.WithMessage("The %s checksum does not match the parts.", algorithm.Name)
	}
	return algorithm.Name + ":" + value, nil
}
