package doctor

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/tools/localstore"
)

func wantFinding(t *testing.T, findings []Finding, check string, verdict Verdict, mentions string) {
	t.Helper()
	if !slices.ContainsFunc(findings, func(f Finding) bool {
		return f.Check == check && f.Verdict == verdict && strings.Contains(f.Detail, mentions)
	}) {
		t.Errorf("want %s to be %s and mention %q: %+v", check, verdict, mentions, findings)
	}
}

func TestASoundStorePassesAndIsLeftEmpty(t *testing.T) {
	bucket := driver.NewMemory()
	findings := Run(t.Context(), bucket)
	left, _ := bucket.List(t.Context(), "", "", 1)
	if len(left) > 0 || len(findings) != 7 || slices.ContainsFunc(findings, func(f Finding) bool { return f.Verdict == Failed }) {
		t.Fatalf("%+v, leaving %v", findings, left)
	}
}

// seldomUnsafe passes a node's short proof, but lets every writer win one key in many.
type seldomUnsafe struct{ store.Bucket }

func (b seldomUnsafe) PutIfAbsent(ctx context.Context, key string, body [][]byte) error {
	if strings.HasSuffix(key, "/0042") {
		return b.Put(ctx, key, body)
	}
	return b.Bucket.PutIfAbsent(ctx, key, body)
}

// lateOverwrites goes on showing an object's first content.
type lateOverwrites struct{ store.Bucket }

func (b lateOverwrites) Put(ctx context.Context, key string, body [][]byte) error {
	_ = b.PutIfAbsent(ctx, key, body)
	return nil
}

func TestUnsafeStoresFail(t *testing.T) {
	wantFinding(t, Run(t.Context(), seldomUnsafe{driver.NewMemory()}), "put-if-absent", Failed, "8 of 8 racers")
	wantFinding(t, Run(t.Context(), lateOverwrites{driver.NewMemory()}), "consistency", Failed, "an overwrite")
}

func TestVersioningAndRulesThatReachThePrefixAreWarnedOf(t *testing.T) {
	const rule = "<Rule><ID>%s</ID><Status>%s</Status><Filter><Prefix>%s</Prefix></Filter><Expiration><Days>30</Days></Expiration></Rule>"
	rules := fmt.Sprintf(rule, "elsewhere", "Enabled", "backups/") + fmt.Sprintf(rule, "off", "Disabled", "") + fmt.Sprintf(rule, "tidy", "Enabled", "log/segments/")
	local, err := localstore.New(localstore.Config{})
	if err != nil {
		t.Fatal(err)
	}
	web := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch query := r.URL.Query(); {
		case query.Has("lifecycle"):
			fmt.Fprintf(w, "<LifecycleConfiguration>%s</LifecycleConfiguration>", rules)
		case query.Has("versioning"):
			fmt.Fprint(w, "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
		default:
			local.ServeHTTP(w, r)
		}
	}))
	defer web.Close()
	defer local.Close()
	bucket, err := driver.Open(t.Context(), "s3://bucket/log", driver.OpenOptions{S3Endpoint: web.URL})
	if err != nil {
		t.Fatal(err)
	}
	findings := Run(t.Context(), bucket)
	wantFinding(t, findings, "versioning", Warning, "frees no space")
	wantFinding(t, findings, "lifecycle rules", Warning, `"tidy" expires`)
	if said := fmt.Sprint(findings); strings.Count(said, "expires objects") != 1 {
		t.Errorf("harmless rules are named: %s", said)
	}
}
