package azure

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"net/http"
	"strings"

	"driftlog/internal/store"
	"driftlog/internal/store/remote"
)

// refusalIn leaves out the rest of the body, which may repeat what was signed.
func refusalIn(answer remote.Document) (code, message string) {
	var said struct{ Code, Message string }
	_ = xml.Unmarshal(answer.Body, &said) // a proxy's has neither
	message, _, _ = strings.Cut(said.Message, "\n")
	return cmp.Or(answer.Header.Get("x-ms-error-code"), said.Code), message
}

func says(answer remote.Document, status int, code string) bool {
	if answer.Status != status {
		return false
	}
	said, _ := refusalIn(answer)
	return said == code
}

// explain never says what the store holds. Only the call that has asked can tell that, and has done so before.
func (b *Bucket) explain(answer remote.Document) error {
	code, message := refusalIn(answer)
	words := remote.Words(answer.Status, code, message)
	switch status := answer.Status; {
	// Azure documents both 503 ServerBusy and 500 OperationTimedOut for an account that is over its limits.
	case status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests || code == "OperationTimedOut":
		return fmt.Errorf("%w: %s", store.ErrThrottled, words)
	case code == "ContainerNotFound" || code == "ContainerBeingDeleted" || code == "InvalidResourceName":
		return store.Misconfigured("there is no container %q (%s): create it, or pass --store azblob://CONTAINER/PREFIX", b.container, words)
	case code == "InvalidHeaderValue":
		return store.Misconfigured("it answers %s: use a service that has version %s of the API", words, apiVersion)
	case strings.HasPrefix(code, "BlobImmutable"):
		return store.Misconfigured("it answers %s: use a container with no immutability policy or legal hold", words)
	case status != http.StatusUnauthorized && status != http.StatusForbidden:
		return fmt.Errorf("the store answers %s", words)
	case b.tokens == nil:
		return store.Misconfigured("it answers %s: check AZURE_STORAGE_ACCOUNT and its key, or that the signature may read, write, list and delete in container %q", words, b.container)
	case status == http.StatusUnauthorized:
		b.tokens.Refused(store.RetrySoon)
	default:
		b.tokens.Refused(store.RetryLater)
	}
	return store.Misconfigured("it answers %s: check that the identity is a Storage Blob Data Contributor of container %q", words, b.container)
}

// refusedForDate reports whether a refusal may be for the request's date alone. Azure gives that the code of a wrong key.
func refusedForDate(req *http.Request, resp *http.Response) bool {
	if resp.StatusCode != http.StatusForbidden {
		return false
	}
	ours, _ := http.ParseTime(req.Header.Get("x-ms-date"))
	theirs, err := http.ParseTime(resp.Header.Get("Date"))
	return err == nil && theirs.Sub(ours).Abs() > store.MaxDateAge
}
