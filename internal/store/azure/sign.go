package azure

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
)

// authorize is the last change to a request. It dates that by the store's clock, so a machine whose own is wrong can still sign.
func (b *Bucket) authorize(req *http.Request) {
	req.Header.Set("x-ms-date", b.Now().UTC().Format(http.TimeFormat))
	switch {
	case len(b.account.key) > 0:
		req.Header.Set("Authorization", "SharedKey "+b.account.name+":"+b.account.sign(req))
	case b.tokens != nil:
		req.Header.Set("Authorization", "Bearer "+b.tokens.Current().Text)
	}
}

// signedHeaders are in the order that the Shared Key scheme lays down.
var signedHeaders = [...]string{
	"Content-Encoding", "Content-Language", "Content-Length", "Content-MD5", "Content-Type", "Date",
	"If-Modified-Since", "If-Match", "If-None-Match", "If-Unmodified-Since", "Range",
}

// sign sorts the x-ms- headers by their bytes. Azure sorts by a table of its own, which agrees with that for the few that are sent here.
func (a account) sign(req *http.Request) string {
	mac := hmac.New(sha256.New, a.key)
	fmt.Fprintln(mac, req.Method)
	for _, name := range signedHeaders {
		value := req.Header.Get(name)
		if name == "Content-Length" && req.ContentLength > 0 {
			value = strconv.FormatInt(req.ContentLength, 10)
		}
		fmt.Fprintln(mac, value)
	}
	for _, name := range slices.Sorted(maps.Keys(req.Header)) {
		if strings.HasPrefix(name, "X-Ms-") {
			fmt.Fprintf(mac, "%s:%s\n", strings.ToLower(name), req.Header.Get(name))
		}
	}
	fmt.Fprintf(mac, "/%s%s", a.name, req.URL.EscapedPath())
	query := req.URL.Query()
	for _, name := range slices.Sorted(maps.Keys(query)) {
		fmt.Fprintf(mac, "\n%s:%s", strings.ToLower(name), query.Get(name))
	}
	return base64.StdEncoding.EncodeToString(mac.Sum(nil))
}
