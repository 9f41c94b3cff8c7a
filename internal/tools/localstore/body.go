package localstore

import (
	"bufio"
	"cmp"
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"hash"
	"hash/crc32"
	"hash/crc64"
	"io"
	"net/http"
	"strconv"
	"strings"
)

const (
	maxBodyBytes   = 5 << 30 // as on S3
	maxTrailers    = 16
	nvmePolynomial = 0x9a6c9329ac4bc9b5
)

// checksums are those that a client may ask to have verified, by header or by trailer.
var checksums = map[string]func() hash.Hash{
	"Content-Md5":              md5.New,
	"X-Amz-Checksum-Sha1":      sha1.New,
	"X-Amz-Checksum-Sha256":    sha256.New,
	"X-Amz-Checksum-Crc32":     func() hash.Hash { return crc32.NewIEEE() },
	"X-Amz-Checksum-Crc32c":    func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) },
	"X-Amz-Checksum-Crc64nvme": func() hash.Hash { return crc64.New(crc64.MakeTable(nvmePolynomial)) },
}

// readBody reads a request's whole body, and adds any aws-chunked trailers to its header.
func readBody(r *http.Request) (*payload, error) {
	var body io.Reader = http.MaxBytesReader(nil, r.Body, maxBodyBytes)
	if strings.HasPrefix(r.Header.Get("X-Amz-Content-Sha256"), "STREAMING-") ||
		strings.Contains(r.Header.Get("Content-Encoding"), "aws-chunked") {
		body = &chunkReader{from: bufio.NewReader(body), trailers: r.Header}
	}
	p, err := readPayload(body)
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		return nil, errEntityTooLarge
	}
	if err != nil {
		return nil, errIncompleteBody.saying(err.Error())
	}
	declared := r.Header.Get("X-Amz-Decoded-Content-Length")
	if declared != "" && declared != strconv.FormatInt(p.size(), 10) {
		p.free()
		return nil, errIncompleteBody
	}
	return p, nil
}

func verifyChecksums(header http.Header, body *payload) error {
	for name, newHash := range checksums {
		want := header.Get(name)
		if want == "" {
			continue
		}
		sum := newHash()
		if err := body.writeRange(sum, 0, body.size()); err != nil {
			return err
		}
		if base64.StdEncoding.EncodeToString(sum.Sum(nil)) != want {
			return errBadDigest.saying("The body does not match its " + name + ".")
		}
	}
	return nil
}

var errBadChunk = errors.New("malformed aws-chunked body")

// A chunkReader decodes the aws-chunked encoding, and ignores its signatures:
//
//	SIZE[;chunk-signature=...] CRLF BYTES CRLF  ...  0 CRLF [NAME:VALUE CRLF]... CRLF
type chunkReader struct {
	from     *bufio.Reader
	trailers http.Header
	left     int64 // of the current chunk
	started  bool
	err      error
}

func (c *chunkReader) Read(into []byte) (int, error) {
	if c.left == 0 && c.err == nil {
		c.err = c.nextChunk()
	}
	if c.err != nil {
		return 0, c.err
	}
	n, err := c.from.Read(into[:min(int64(len(into)), c.left)])
	c.left -= int64(n)
	if err == io.EOF {
		err = io.ErrUnexpectedEOF
	}
	return n, err
}

func (c *chunkReader) nextChunk() error {
	if c.started {
		if rest, err := c.line(); err != nil || rest != "" {
			return errBadChunk
		}
	}
	c.started = true
	line, err := c.line()
	digits, _, _ := strings.Cut(line, ";")
	size, badSize := strconv.ParseUint(digits, 16, 63)
	if cmp.Or(err, badSize) != nil {
		return errBadChunk
	}
	if c.left = int64(size); c.left > 0 {
		return nil
	}
	return c.readTrailers()
}

// readTrailers returns io.EOF if all is well.
func (c *chunkReader) readTrailers() error {
	for range maxTrailers {
		line, err := c.line()
		name, value, _ := strings.Cut(line, ":")
		if checksums[http.CanonicalHeaderKey(name)] != nil {
			c.trailers.Set(name, strings.TrimSpace(value))
		}
		if err != nil {
			return err
		}
	}
	return errBadChunk
}

func (c *chunkReader) line() (string, error) {
	line, err := c.from.ReadSlice('\n')
	return strings.TrimRight(string(line), "\r\n"), err
}
