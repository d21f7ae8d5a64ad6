package httpserver

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/textproto"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"

	"github.com/harbornote/shredstore/internal/api/sigv4"
	"github.com/harbornote/shredstore/internal/sys/bytescan"
	"github.com/harbornote/shredstore/internal/sys/wipe"
)

const lineEnd = "\r\n"

// errMalformed quotes nothing, because a request is user data.
var errMalformed = errors.New("malformed HTTP/1.1 request")

// lowerCaseTokenBytes maps each byte that a header name may contain to its lower
// case, and any other byte to zero.
var lowerCaseTokenBytes = func() (table [256]byte) {
	for character := range rune(len(table)) {
		if httpguts.IsTokenRune(character) {
			table[character] = strings.ToLower(string(character))[0]
		}
	}
	return table
}()

// connectionOptions is what a request's head asks of its connection.
type connectionOptions struct {
	closesConnection, expectsContinue, isVersion10 bool
}

// appendLines appends the lines of a head or of trailers to buffer, each with its
// CRLF, and consumes the empty line that follows them. It returns buffer on failure
// too, for the caller to zero.
func appendLines(buffer []byte, reader *bufio.Reader) ([]byte, error) {
	for lineStart := len(buffer); ; {
		fragment, err := reader.ReadSlice('\n')
		buffer = wipe.Append(buffer, fragment)
		switch line := wipe.AliasString(buffer[lineStart:]); {
		case len(buffer) > MaxHeadBytes:
			return buffer, ErrHeadTooLarge
		case line == lineEnd:
			return buffer[:lineStart], nil
		case strings.HasSuffix(line, lineEnd):
			lineStart = len(buffer)
		case err == nil:
			return buffer, errMalformed
		case errors.Is(err, io.EOF):
			return buffer, io.ErrUnexpectedEOF
		case !errors.Is(err, bufio.ErrBufferFull):
			return buffer, err
		}
	}
}

// parseHead sets the method, target, headers and content length of request from
// the output of appendLines, which it modifies and aliases. It refuses whatever a
// proxy could frame differently (RFC 9112, sections 5 and 6.3).
func parseHead(head []byte, request *Request) (connectionOptions, error) {
	line, head := cutLine(head)
	method, rest, _ := strings.Cut(wipe.AliasString(line), " ")
	target, version, _ := strings.Cut(rest, " ")
	isVersion10 := version == "HTTP/1.0"
	if !httpguts.ValidHeaderFieldName(method) || !isValidTarget(target) || version != "HTTP/1.1" && !isVersion10 {
		return connectionOptions{}, errMalformed
	}
	request.Method, request.Target, request.Headers = method, target, request.Headers[:0]
	for len(head) > 0 {
		line, head = cutLine(head)
		header, isValid := parseHeader(line)
		if !isValid {
			return connectionOptions{}, errMalformed
		}
		request.Headers = append(request.Headers, header)
	}
	return interpretHeaders(request, isVersion10)
}

// cutLine requires that text is empty or that its first LF follows a CR.
func cutLine(text []byte) (line, rest []byte) {
	end := bytes.IndexByte(text, '\n') + 1
	return text[:max(end-len(lineEnd), 0)], text[end:]
}

func isValidTarget(target string) bool {
	return target != "" && !bytescan.HasControl(target)
}

// parseHeader converts the name in line to lower case.
func parseHeader(line []byte) (header sigv4.Field, isValid bool) {
	colon := bytes.IndexByte(line, ':')
	if colon <= 0 {
		return header, false
	}
	for index, character := range line[:colon] {
		if line[index] = lowerCaseTokenBytes[character]; line[index] == 0 {
			return header, false
		}
	}
	value := wipe.AliasString(line[colon+1:])
	isValid = !bytescan.HasControl(value) || httpguts.ValidHeaderFieldValue(value)
	return sigv4.Field{Name: wipe.AliasString(line[:colon]), Value: textproto.TrimString(value)}, isValid
}

// interpretHeaders sets request.ContentLength and request.LacksFraming.
func interpretHeaders(request *Request, isVersion10 bool) (options connectionOptions, err error) {
	var hostCount, lengthCount, codingCount int
	var length uint64
	options.isVersion10 = isVersion10
	for _, header := range request.Headers {
		switch header.Name {
		case "host":
			hostCount++
		case "content-length":
			lengthCount++
			if length, err = strconv.ParseUint(header.Value, 10, 63); err != nil {
				return options, errMalformed
			}
		case "transfer-encoding":
			codingCount++
			if isVersion10 || len(header.Value) != len("chunked") || !strings.EqualFold(header.Value, "chunked") {
				return options, errMalformed
			}
		case "connection":
			options.closesConnection = options.closesConnection || httpguts.HeaderValuesContainsToken([]string{header.Value}, "close")
		case "expect":
			options.expectsContinue = !isVersion10 && strings.EqualFold(header.Value, "100-continue")
		}
	}
	if max(hostCount, lengthCount+codingCount) > 1 || hostCount == 0 && !isVersion10 {
		return options, errMalformed
	}
	request.ContentLength = int64(length)
	if codingCount > 0 {
		request.ContentLength = -1
	}
	// Such a client may send a body all the same, which must not be parsed as a request.
	request.LacksFraming = lengthCount+codingCount == 0 && (request.Method == http.MethodPut || request.Method == http.MethodPost)
	options.closesConnection = options.closesConnection || isVersion10 || request.LacksFraming
	return options, nil
}
