package s3api

import (
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/harbornote/shredstore/internal/gateway/s3api/model"
)

// byteRange is a range of an object.
type byteRange struct {
	offset, length int64
}

// rangeSpecifier is "bytes=first-last". An omitted bound is negative.
type rangeSpecifier struct {
	first, last int64
}

// parseRangeSpecifier accepts exactly one range.
func parseRangeSpecifier(header string) (specifier rangeSpecifier, ok bool) {
	bounds, hasUnit := strings.CutPrefix(header, "bytes=")
	firstText, lastText, hasDash := strings.Cut(bounds, "-")
	if !hasUnit || !hasDash || bounds == "-" {
		return specifier, false
	}
	first, isFirstValid := parseRangeBound(firstText)
	last, isLastValid := parseRangeBound(lastText)
	return rangeSpecifier{first, last}, isFirstValid && isLastValid && (last < 0 || first <= last)
}

// parseRangeBound clamps a number that is too large.
func parseRangeBound(text string) (bound int64, ok bool) {
	if text == "" {
		return -1, true
	}
	value, err := strconv.ParseUint(text, 10, 62)
	return int64(value), err == nil || errors.Is(err, strconv.ErrRange)
}

// resolve returns the bytes that s selects from an object of size bytes.
func (s rangeSpecifier) resolve(size int64) (selected byteRange, isSatisfiable bool) {
	start, end := s.first, size
	if s.first < 0 {
		start = max(0, size-s.last)
	} else if s.last >= 0 {
		end = min(size, s.last+1)
	}
	return byteRange{offset: start, length: end - start}, start < end
}

// selectRange applies the Range header or the partNumber parameter.
func (x *exchange) selectRange(info *model.ObjectInfo) (selected byteRange, isPartial bool, err error) {
	whole := byteRange{length: info.Size}
	partNumber, err := x.GetIntegerParameter("partNumber", 0, 1, maxPartCount)
	header := x.GetHeader("range")
	switch {
	case err != nil:
		return whole, false, err
	case partNumber > 0 && header != "":
		return whole, false, model.ErrInvalidRequest.WithMessage("Range and partNumber exclude each other.")
	case partNumber > max(1, len(info.PartSizes)):
		return whole, false, model.ErrInvalidPartNumber
	case partNumber > 0 && len(info.PartSizes) == 0:
		return whole, info.Size > 0, nil
	case partNumber > 0:
		for _, size := range info.PartSizes[:partNumber] {
			selected = byteRange{offset: selected.offset + selected.length, length: size}
		}
		x.response.AddHeader("x-amz-mp-parts-count", strconv.Itoa(len(info.PartSizes)))
		return selected, selected.length > 0, nil
	}
	// Like S3, ignore a Range header that is invalid or has several ranges.
	specifier, isValid := parseRangeSpecifier(header)
	if !isValid {
		return whole, false, nil
	}
	if !x.matchesIfRange(info) {
		return whole, false, x.checkRangeFallback()
	}
	selected, isSatisfiable := specifier.resolve(info.Size)
	if !isSatisfiable {
		x.response.AddHeader("Content-Range", "bytes */"+strconv.FormatInt(info.Size, 10))
		return whole, false, model.ErrInvalidRange
	}
	return selected, true, nil
}

// checkRangeFallback fails if an unsigned If-Range would widen a signed Range to the whole object.
func (x *exchange) checkRangeFallback() error {
	isParameter := slices.ContainsFunc(x.Query, func(parameter model.Field) bool { return strings.EqualFold(parameter.Name, "range") })
	if (isParameter || x.Authorization.SignsHeader("range")) && !x.Authorization.SignsHeader("if-range") {
		return model.ErrPreconditionFailed.WithMessage("If-Range does not match, and the signature admits only the Range.")
	}
	return nil
}
