package doctor

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"driftlog/internal/store/driver"
	"driftlog/internal/tools/localstore"
)

const sseHeader = "X-Amz-Server-Side-Encryption"

// A kmsFront has the local store answer as one with SSE-KMS does.
type kmsFront struct {
	defaultKey string
	// A front that ignores says nothing of encryption, and one that insists has a policy against puts that name no key.
	ignores, insists bool
	// refusal is the code that requests of a method get.
	method, refusal string
}

func (f kmsFront) before(local http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		refuse := func(status int, code string) {
			_, _ = io.Copy(io.Discard, r.Body)
			w.WriteHeader(status)
			fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
		}
		asked := r.Header.Get(sseHeader + "-Aws-Kms-Key-Id")
		switch key := cmp.Or(asked, f.defaultKey); {
		case r.Method == f.method:
			refuse(http.StatusBadRequest, f.refusal)
			return
		case r.Method == http.MethodPut && f.insists && (asked == "" || r.Header.Get(sseHeader) != "aws:kms"):
			refuse(http.StatusForbidden, "AccessDenied")
			return
		case key != "" && !f.ignores:
			w.Header().Set(sseHeader, "aws:kms")
			w.Header().Set(sseHeader+"-Aws-Kms-Key-Id", "arn:"+key)
		}
		local.ServeHTTP(w, r)
	}
}

func TestEncryptionIsJudgedByWhatTheStoreDoes(t *testing.T) {
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	for name, c := range map[string]struct {
		front      kmsFront
		key, check string
		verdict    Verdict
		mentions   string
	}{
		"none":                   {kmsFront{}, "", "encryption", OK, "reports none"},
		"a default that is dear": {kmsFront{defaultKey: "k"}, "", "encryption", Warning, "Bucket Keys"},
		"the default's key":      {kmsFront{defaultKey: "k"}, "k", "encryption", OK, `"arn:k", which is the bucket's default`},
		"another key":            {kmsFront{defaultKey: "other"}, "k", "encryption", Warning, "without --s3-kms-key"},
		"no default":             {kmsFront{}, "k", "encryption", Warning, "without --s3-kms-key"},
		"a policy":               {kmsFront{insists: true}, "k", "encryption", OK, "is refused"},
		"a policy and no key":    {kmsFront{insists: true}, "", "access", Failed, "AccessDenied"},
		"a store that ignores":   {kmsFront{ignores: true}, "k", "access", Failed, "did not encrypt"},
		"a disabled key":         {kmsFront{method: http.MethodPut, refusal: "KMS.DisabledException"}, "k", "access", Failed, "the key is enabled"},
		"a key that is lost":     {kmsFront{method: http.MethodGet, refusal: "KMS.NotFoundException"}, "k", "access", Failed, "KMS.NotFoundException"},
	} {
		t.Run(name, func(t *testing.T) {
			local, err := localstore.New(localstore.Config{})
			if err != nil {
				t.Fatal(err)
			}
			web := httptest.NewServer(c.front.before(local))
			defer web.Close()
			defer local.Close()
			bucket, err := driver.Open(t.Context(), "s3://bucket/log", driver.OpenOptions{S3Endpoint: web.URL, S3KMSKey: c.key})
			if err != nil {
				t.Fatal(err)
			}
			wantFinding(t, Run(t.Context(), bucket, false), c.check, c.verdict, c.mentions)
		})
	}
}
