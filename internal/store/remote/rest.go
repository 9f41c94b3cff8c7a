package remote

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"

	"driftlog/internal/store"
)

// This file is for the stores that are spoken to without a library.

// maxDocumentBytes has room for a full page of a listing, with the longest keys.
const maxDocumentBytes = 16 << 20

// ParseEndpoint does not repeat a wrong one, since it may hold a password or a signature.
func ParseEndpoint(endpoint string) (*url.URL, error) {
	u, err := url.Parse(strings.TrimRight(endpoint, "/"))
	if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" || u.User != nil || strings.ContainsAny(endpoint, "?#") {
		return nil, store.Misconfigured("that is no endpoint: pass --store-endpoint http://HOST:PORT, with no user and no query")
	}
	return u, nil
}

// IsLocal reports whether an endpoint is on this machine.
func IsLocal(endpoint *url.URL) bool {
	return endpoint.Hostname() == "localhost" || net.ParseIP(endpoint.Hostname()).IsLoopback()
}

// KeepsSecret refuses an endpoint to which a secret would cross a network in plain text.
func KeepsSecret(endpoint *url.URL, what string) error {
	if endpoint.Scheme != "https" && !IsLocal(endpoint) {
		return store.Misconfigured("%s is not sent in plain text to %s: use an https endpoint", what, endpoint.Host)
	}
	return nil
}

// A Document is a whole answer that is not an object.
type Document struct {
	Status int
	Header http.Header
	Body   []byte
}

// ReadDocument takes what [Transport.Do] returns, and closes the body.
func ReadDocument(resp *http.Response, err error) (Document, error) {
	if err != nil {
		return Document{}, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(http.MaxBytesReader(nil, resp.Body, maxDocumentBytes))
	return Document{resp.StatusCode, resp.Header, body}, err
}

// HasObject reports whether the answer to a get is for [ReadObject].
func HasObject(resp *http.Response) bool {
	return resp.StatusCode == http.StatusOK || resp.StatusCode == http.StatusPartialContent
}

// ReadObject returns the range that was asked for, and closes the body.
func ReadObject(resp *http.Response, r store.Range) ([]byte, error) {
	defer resp.Body.Close()
	if err := VouchGet(resp); err != nil {
		return nil, err
	}
	data, err := ReadBody(resp.Body, &resp.ContentLength)
	if err != nil {
		return nil, err
	}
	if resp.StatusCode == http.StatusOK { // HTTP lets a server ignore the range
		start, end := r.Within(int64(len(data)))
		return data[start:end], nil
	}
	var first, last, size int64
	sent := resp.Header.Get("Content-Range")
	_, err = fmt.Sscanf(sent, "bytes %d-%d/%d", &first, &last, &size)
	if start, end := r.Within(size); err != nil || first != start || int64(len(data)) != end-start {
		return nil, fmt.Errorf("the store has sent %.64q, which is not the range that was asked for", sent)
	}
	return data, nil
}

// Words are the status, code and message of a refusal, in one line.
func Words(status int, code, message string) string {
	return fmt.Sprintf("%.100s %.600q", strings.Join(strings.Fields(fmt.Sprint(status, " ", code)), " "), message)
}

// SaysKeyIsBusy goes by Google's message, in either of its wordings, since its status and code are those of any other throttling.
// Should the message change, such a refusal only slows more requests than it need.
func SaysKeyIsBusy(message string) bool {
	return strings.Contains(message, "rate limit for object mutation") || strings.Contains(message, "rate of change requests to the object")
}
