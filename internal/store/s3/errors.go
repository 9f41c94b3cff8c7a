package s3

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"driftlog/internal/store"
	"driftlog/internal/store/remote"
)

// credentialCodes blame the credentials without a 403. The last is versitygw's.
var credentialCodes = []string{"AccessDenied", "InvalidToken", "XAdminUserNotFound"}

var expiredCodes = []string{"ExpiredToken", "TokenRefreshRequired"}

var regionCodes = []string{"AuthorizationHeaderMalformed", "IllegalLocationConstraintException"}

// explain turns the SDK's error into one of ours. Whatever it does not know, a 404
// that does not say NoSuchKey included, leaves the outcome unknown.
func (b *Bucket) explain(err error) error {
	switch code, status := errorCode(err), httpStatus(err); {
	case throttles(status, code) && remote.SaysKeyIsBusy(storesWords(err)):
		return fmt.Errorf("%w: %s", store.ErrKeyBusy, storesWords(err))
	case throttles(status, code):
		return fmt.Errorf("%w: %s", store.ErrThrottled, storesWords(err))
	case code == "":
		return err
	case fromKMS(code):
		return explainKMS(err)
	case status == http.StatusPreconditionFailed:
		return store.ErrExists
	case code == "ConditionalRequestConflict":
		return fmt.Errorf("%w: %w", store.ErrOverlap, err)
	case code == "NoSuchKey":
		return store.ErrNotFound
	case code == "NoSuchBucket" || code == "InvalidBucketName":
		return store.Misconfigured("there is no bucket %q: create it, or correct --store", b.name)
	case slices.Contains(regionCodes, code) || redirects(status):
		return b.elsewhere(err)
	case code == "RequestTimeTooSkewed":
		return remote.ErrSkewed
	case slices.Contains(expiredCodes, code):
		if b.renewer != nil && b.renewer.Refused(store.RetrySoon) {
			return fmt.Errorf("the store answers %s, and new credentials have been asked for", storesWords(err))
		}
		return store.Misconfigured("it answers %s: get a new AWS_SESSION_TOKEN, or use credentials that can be renewed", storesWords(err))
	case status == http.StatusForbidden || status == http.StatusUnauthorized || slices.Contains(credentialCodes, code):
		if b.renewer == nil {
			return store.Misconfigured("it answers %s to unsigned requests, and no credentials were found: "+
				"set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY", storesWords(err))
		}
		b.renewer.Refused(store.RetryLater) // the key may have been rotated, or the session revoked
		return store.Misconfigured("it answers %s: check AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, "+
			"and that they may put, get, list and delete in bucket %q, and use any KMS key", storesWords(err), b.name)
	case b.kmsKey != "" && (status == http.StatusNotImplemented || code == "InvalidArgument"):
		return store.Misconfigured("it answers %s: check --s3-kms-key, and that the store has SSE-KMS and conditional writes", storesWords(err))
	case status == http.StatusNotImplemented:
		return store.Misconfigured("it lacks a call that Driftlog needs (%s): use a store with conditional writes", storesWords(err))
	}
	return err
}

// throttles goes by the status, since each store has codes of its own. The keys of a bulk delete have only codes.
func throttles(status int, code string) bool {
	_, known := retry.DefaultThrottleErrorCodes[code]
	return status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests ||
		known || strings.HasPrefix(code, "SlowDown") || code == "ServiceUnavailable"
}

// redirects leaves out 302 and 303, with which a proxy sends everyone to its maintenance page for a while.
func redirects(status int) bool {
	return status == http.StatusMovedPermanently || status == http.StatusTemporaryRedirect || status == http.StatusPermanentRedirect
}

// elsewhere says where the bucket is, as far as the store does. A redirect is never followed: a request is signed for one host and region.
func (b *Bucket) elsewhere(err error) error {
	var header http.Header
	if answer := answerIn(err); answer != nil {
		header = answer.Header
	}
	ours, theirs, location := b.api.Options().Region, header.Get("X-Amz-Bucket-Region"), header.Get("Location")
	switch {
	case theirs != "" && theirs != ours:
		return store.Misconfigured("bucket %q is not in region %s (%s): set AWS_REGION to %.64q", b.name, ours, storesWords(err), theirs)
	case location != "":
		return store.Misconfigured("it redirects to %.300q (%s): correct --s3-endpoint or AWS_REGION", location, storesWords(err))
	}
	return store.Misconfigured("bucket %q is not in region %s (%s): set AWS_REGION to its region", b.name, ours, storesWords(err))
}

// storesWords are the status, code and message of a refusal, in one line. The message often names the policy or the key at fault.
func storesWords(err error) string {
	words := errorCode(err)
	if status := httpStatus(err); status != 0 {
		words = fmt.Sprint(status, " ", words)
	}
	words = fmt.Sprintf("%.100s", strings.Join(strings.Fields(words), " "))
	if refusal, ok := errors.AsType[smithy.APIError](err); ok && refusal.ErrorMessage() != "" && refusal.ErrorMessage() != sdksUnknown {
		words += fmt.Sprintf(" %.600q", refusal.ErrorMessage())
	}
	return words
}

// sdksUnknown is what the SDK puts for a message that is missing.
const sdksUnknown = "UnknownError"

func errorCode(err error) string {
	if refusal, ok := errors.AsType[smithy.APIError](err); ok {
		return refusal.ErrorCode()
	}
	return ""
}

// httpStatus is that of the answer which caused err, or zero.
func httpStatus(err error) int {
	if answer := answerIn(err); answer != nil {
		return answer.StatusCode
	}
	return 0
}

func answerIn(err error) *http.Response {
	if answered, ok := errors.AsType[*smithyhttp.ResponseError](err); ok && answered.Response != nil {
		return answered.Response.Response
	}
	return nil
}
