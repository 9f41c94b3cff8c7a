package gcs

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"

	"driftlog/internal/store"
	"driftlog/internal/store/remote"
)

// A refusal has no reason if it is not in JSON, as that of a download is not.
type refusal struct{ reason, message string }

func refusalIn(answer remote.Document) refusal {
	var said struct {
		Error struct {
			Message string
			Errors  []struct{ Reason string }
		}
	}
	if json.Unmarshal(answer.Body, &said) != nil {
		return refusal{message: strings.TrimSpace(string(answer.Body))}
	}
	r := refusal{message: said.Error.Message}
	if len(said.Error.Errors) > 0 {
		r.reason = said.Error.Errors[0].Reason
	}
	return r
}

func (r refusal) lacksBucket() bool {
	return strings.HasPrefix(r.message, "The specified bucket does not exist")
}

// breaksPolicy tells a 412 for a policy of the organisation from one for a key that is taken. Google documents a reason of its own
// for that, but is also reported to give the other's.
func (r refusal) breaksPolicy() bool {
	return r.reason == "orgPolicyConstraintFailed" || strings.Contains(r.message, "constraints/")
}

// explain never says what the store holds. Only the call that has asked can tell that, and has done so before.
func (b *Bucket) explain(answer remote.Document) error {
	refused := refusalIn(answer)
	words := remote.Words(answer.Status, refused.reason, refused.message)
	switch status := answer.Status; {
	case status == http.StatusTooManyRequests && remote.SaysKeyIsBusy(refused.message):
		return fmt.Errorf("%w: %s", store.ErrKeyBusy, words)
	case status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable || strings.HasSuffix(strings.ToLower(refused.reason), "ratelimitexceeded"):
		return fmt.Errorf("%w: %s", store.ErrThrottled, words)
	case status == http.StatusNotFound && (refused.lacksBucket() || refused.reason == "notFound"):
		return store.Misconfigured("there is no bucket %q (%s): create it, or correct --store", b.name, words)
	case status == http.StatusPreconditionFailed && refused.breaksPolicy():
		return store.Misconfigured("it answers %s: make the bucket meet that policy", words)
	case status != http.StatusUnauthorized && status != http.StatusForbidden:
		return fmt.Errorf("the store answers %s", words)
	case b.tokens == nil:
		return store.Misconfigured("it answers %s to requests without a token: %s", words, loginAdvice)
	case status == http.StatusUnauthorized:
		b.tokens.Refused(store.RetrySoon)
	default:
		b.tokens.Refused(store.RetryLater)
	}
	return store.Misconfigured("it answers %s: check that the service account has roles/storage.objectUser on bucket %q, and that no retention policy or hold is on", words, b.name)
}
