package migration

import (
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/url"
)

// plainPartBytes is the part size of copyWithPlainReads. 10,000 parts exceed S3's 5 TiB.
const plainPartBytes = 1 << 30

// hashParts reads the object, and returns the MD5 of each part of partBytes. There is at least one.
func (l location) hashParts(ctx context.Context, partBytes int64) (sums [][]byte, sizeBytes int64, received http.Header, _ error) {
	response, err := l.sendRequest(ctx, request{method: http.MethodGet})
	if err != nil {
		return nil, 0, nil, err
	}
	defer response.Body.Close()
	for {
		hash := md5.New()
		count, err := io.CopyN(hash, response.Body, partBytes)
		if count > 0 || len(sums) == 0 {
			sums, sizeBytes = append(sums, hash.Sum(nil)), sizeBytes+count
		}
		if errors.Is(err, io.EOF) {
			return sums, sizeBytes, response.Header, nil
		} else if err != nil {
			return nil, 0, nil, err
		}
	}
}

// copyWithPlainReads copies an object whose ETag cannot be checked. It reads the object twice,
// and commits the copy only if both reads return the same bytes.
func copyWithPlainReads(ctx context.Context, source, target location, listed listedObject, partBytes int64, condition http.Header) error {
	sums, sizeBytes, received, err := source.hashParts(ctx, partBytes)
	if err := cmp.Or(err, listed.checkSize(sizeBytes)); err != nil {
		return err
	}
	original, err := source.describeResponse(ctx, received)
	if err != nil {
		return err
	}
	response, err := source.sendRequest(ctx, request{method: http.MethodGet})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.Header.Get("ETag") != original.etag || response.ContentLength != original.sizeBytes {
		return errSourceChanged
	}
	body := response.Body
	writePart := func(index int, query url.Values, header http.Header) error {
		header.Set("Content-MD5", base64.StdEncoding.EncodeToString(sums[index]))
		length := min(partBytes, sizeBytes-int64(index)*partBytes)
		_, err := target.call(ctx, request{method: http.MethodPut, query: query, header: header, body: io.LimitReader(body, length), bodyBytes: length}, nil)
		return err
	}
	header := original.buildWriteHeader()
	if len(sums) == 1 {
		maps.Copy(header, condition)
		err = writePart(0, nil, header)
	} else {
		err = target.writeParts(ctx, multipartWrite{
			header: header, condition: condition, sizeBytes: sizeBytes, partCount: len(sums),
			writePart: func(index int, query url.Values) ([]byte, error) {
				return sums[index], writePart(index, query, http.Header{})
			},
		})
	}
	return target.finishCopy(ctx, original, err)
}
