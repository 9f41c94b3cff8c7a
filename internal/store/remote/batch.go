package remote

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"mime"
	"mime/multipart"
	"net/http"
	"net/textproto"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"driftlog/internal/store"
)

// Azure and Google both delete in bulk by a batch: a multipart body with an HTTP request in each part, and an answer in kind.

// batchesAtOnce keeps a bulk delete from taking all that the store allows a bucket, since each key counts as a request.
const batchesAtOnce = 4

var errNotInBatch = errors.New("the answer to a batch leaves a key out")

// DeleteInBatches is [store.Bucket.Delete]. send returns what became of each key of a batch, or why all are in doubt.
func DeleteInBatches(keys []string, batchKeys int, send func(keys []string) ([]error, error)) error {
	outcomes := make([]error, len(keys))
	var batches errgroup.Group
	batches.SetLimit(batchesAtOnce)
	for first := 0; first < len(keys); first += batchKeys {
		batches.Go(func() error {
			batch := keys[first:min(first+batchKeys, len(keys))]
			each, err := send(batch)
			if err != nil {
				each = slices.Repeat([]error{err}, len(batch))
			}
			copy(outcomes[first:], each)
			return nil
		})
	}
	_ = batches.Wait()
	var left store.Undeleted
	for at, err := range outcomes {
		if err != nil {
			left.At, left.Err = append(left.At, at), cmp.Or(left.Err, err)
		}
	}
	if left.Err != nil {
		return &left
	}
	return nil
}

// EncodeBatch takes requests without bodies. idFormat writes a request's place as its Content-ID.
func EncodeBatch(requests []*http.Request, idFormat string) (contentType string, body []byte) {
	var encoded bytes.Buffer
	parts := multipart.NewWriter(&encoded)
	_ = parts.SetBoundary("batch_" + parts.Boundary())
	for i, r := range requests {
		part, _ := parts.CreatePart(textproto.MIMEHeader{ // a buffer takes every write
			"Content-Type": {"application/http"}, "Content-Transfer-Encoding": {"binary"}, "Content-ID": {fmt.Sprintf(idFormat, i)},
		})
		fmt.Fprintf(part, "%s %s HTTP/1.1\r\n", r.Method, r.URL.RequestURI())
		_ = r.Header.Write(part)
		fmt.Fprint(part, "\r\n")
	}
	_ = parts.Close()
	return "multipart/mixed; boundary=" + parts.Boundary(), encoded.Bytes()
}

// DecodeBatch judges the answer to each of so many requests. They may come in any order, and one that is missing has failed.
func DecodeBatch(batch Document, count int, judge func(Document) error) ([]error, error) {
	kind, params, err := mime.ParseMediaType(batch.Header.Get("Content-Type"))
	if err != nil || kind != "multipart/mixed" {
		return nil, fmt.Errorf("%w: the answer to a batch has no parts", ErrNotTheStore)
	}
	outcomes := slices.Repeat([]error{errNotInBatch}, count)
	for parts := multipart.NewReader(bytes.NewReader(batch.Body), params["boundary"]); ; {
		part, err := parts.NextPart()
		if err == io.EOF {
			return outcomes, nil
		} else if err != nil {
			return nil, err
		}
		answer, err := decodePart(part)
		if err != nil {
			return nil, err
		}
		at, err := strconv.Atoi(strings.TrimPrefix(strings.Trim(part.Header.Get("Content-ID"), "<>"), "response-"))
		if err != nil || at < 0 || at >= count { // as when the batch itself is refused
			return nil, cmp.Or(judge(answer), errNotInBatch)
		}
		outcomes[at] = judge(answer)
	}
}

func decodePart(part io.Reader) (Document, error) {
	// Where there is no body, the boundary has taken the line that ends the headers.
	rest := bufio.NewReader(io.MultiReader(part, strings.NewReader("\r\n\r\n")))
	resp, err := http.ReadResponse(rest, nil)
	if err != nil {
		return Document{}, err
	}
	body, err := io.ReadAll(rest)
	return Document{resp.StatusCode, resp.Header, body}, err
}
