package doctor

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/store/race"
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
	findings := Run(t.Context(), bucket, false)
	left, _ := bucket.List(t.Context(), "", "", 1)
	if len(left) > 0 || len(findings) != 10 || slices.ContainsFunc(findings, func(f Finding) bool { return f.Verdict == Failed }) {
		t.Fatalf("%+v, leaving %v", findings, left)
	}
	wantFinding(t, findings, "put-if-absent", OK, "cannot prove")
}

// seldomUnsafe passes a node's short proof, but lets every writer win one key in many.
type seldomUnsafe struct{ store.Bucket }

func (b seldomUnsafe) PutIfAbsent(ctx context.Context, key string, body [][]byte) error {
	if strings.HasSuffix(key, "/0042") {
		return b.Put(ctx, key, body)
	}
	return b.Bucket.PutIfAbsent(ctx, key, body)
}

// slipsSeldom lets one in a thousand puts to a taken key win.
type slipsSeldom struct {
	store.Bucket
	refusals atomic.Int64
}

func (b *slipsSeldom) PutIfAbsent(ctx context.Context, key string, body [][]byte) error {
	err := b.Bucket.PutIfAbsent(ctx, key, body)
	if errors.Is(err, store.ErrExists) && b.refusals.Add(1)%1000 == 0 {
		return b.Put(ctx, key, body)
	}
	return err
}

func TestAStoreThatLetsOnePutInAThousandThroughFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		wantFinding(t, Run(t.Context(), &slipsSeldom{Bucket: driver.NewMemory()}, false), "put-if-absent", Failed, "win one key")
	})
}

// lateOverwrites goes on showing an object's first content.
type lateOverwrites struct{ store.Bucket }

func (b lateOverwrites) Put(ctx context.Context, key string, body [][]byte) error {
	_ = b.PutIfAbsent(ctx, key, body)
	return nil
}

func TestUnsafeStoresFail(t *testing.T) {
	wantFinding(t, Run(t.Context(), seldomUnsafe{driver.NewMemory()}, false), "put-if-absent", Failed, "8 of 8 racers")
	wantFinding(t, Run(t.Context(), lateOverwrites{driver.NewMemory()}, false), "consistency", Failed, "an overwrite")
}

func TestARecordAgainstTheStoreIsRemovedOnlyIfTheStorePasses(t *testing.T) {
	bucket := driver.NewMemory()
	if err := race.Record(t.Context(), driver.NewDriver(bucket, driver.DriverOptions{}), format.UnsafeStoreKey, "two won"); err != nil {
		t.Fatal(err)
	}
	const check = "nodes' findings"
	wantFinding(t, Run(t.Context(), bucket, false), check, Failed, "two won")
	wantFinding(t, Run(t.Context(), seldomUnsafe{bucket}, true), check, Failed, "two won")
	wantFinding(t, Run(t.Context(), bucket, true), check, OK, "removed")
	wantFinding(t, Run(t.Context(), bucket, false), check, OK, "no node")
}

func TestOnlyNodesRecordsAreRemovedFromTheirFolder(t *testing.T) {
	bucket := driver.NewMemory()
	keys := []string{format.UnsafeStoreKey, format.UnsafePrefix + format.ClusterKey, format.UnsafeStoreKey + "/" + format.ClusterKey}
	for slot := range int64(store.MaxListKeys) { // they sort before the record
		keys = append(keys, format.UnsafePrefix+format.CatalogKey(slot))
	}
	for _, key := range keys {
		if err := bucket.Put(t.Context(), key, nil); err != nil {
			t.Fatal(err)
		}
	}
	wantFinding(t, Run(t.Context(), bucket, true), "nodes' findings", OK, "removed "+format.UnsafeStoreKey+":")
	wantFinding(t, Run(t.Context(), bucket, false), "nodes' findings", OK, "no node")
	if left, err := bucket.List(t.Context(), format.UnsafePrefix, "", len(keys)); len(left) != len(keys)-1 {
		t.Errorf("%d of another cluster's %d objects are left: %v", len(left), len(keys)-1, err)
	}
}

// examineSettings takes an empty rule to mean that the rules may not be read, and that puts say when they expire.
func examineSettings(t *testing.T, rule, versioning string) []Finding {
	local, err := localstore.New(localstore.Config{})
	if err != nil {
		t.Fatal(err)
	}
	web := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if rule == "" {
			w.Header().Set("X-Amz-Expiration", `expiry-date="Fri, 23 Dec 2050 00:00:00 GMT", rule-id="tidy"`)
		}
		switch query := r.URL.Query(); {
		case query.Has("lifecycle") && rule == "":
			w.WriteHeader(http.StatusForbidden)
		case query.Has("lifecycle"):
			fmt.Fprintf(w, "<LifecycleConfiguration><Rule><ID>tidy</ID>%s</Rule></LifecycleConfiguration>", rule)
		case query.Has("versioning"):
			fmt.Fprintf(w, "<VersioningConfiguration><Status>%s</Status></VersioningConfiguration>", versioning)
		default:
			local.ServeHTTP(w, r)
		}
	}))
	defer web.Close()
	defer local.Close()
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	bucket, err := driver.Open(t.Context(), "s3://bucket/log", driver.OpenOptions{S3Endpoint: web.URL})
	if err != nil {
		t.Fatal(err)
	}
	return Run(t.Context(), bucket, false)
}

func TestARuleThatWouldExpireOrArchiveTheLogFails(t *testing.T) {
	const on, expire = "<Status>Enabled</Status>", "<Expiration><Days>30</Days></Expiration>"
	below := func(prefix string) string { return on + "<Filter><Prefix>" + prefix + "</Prefix></Filter>" }
	moveTo := func(class string) string {
		return "<Transition><Days>30</Days><StorageClass>" + class + "</StorageClass></Transition>"
	}
	for _, c := range []struct {
		rule    string
		verdict Verdict
	}{
		{"", Failed},
		{on + expire, Failed},
		{below("lo") + expire, Failed},
		{below("log/segments/00003") + expire, Failed},
		{below("log/") + moveTo("GLACIER"), Failed},
		{below("log/packs/") + moveTo("DEEP_ARCHIVE"), Failed},
		{below("log/") + moveTo("GLACIER_IR"), Warning},
		{below("backups/") + expire, OK},
		{below("log/probe/") + expire, OK},
		{"<Status>Disabled</Status>" + expire, OK},
		{on + "<Filter><Tag><Key>a</Key><Value>b</Value></Tag></Filter>" + expire, OK},
		{on + "<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>" +
			"<NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration>", OK},
	} {
		mentions := "tidy"
		if t.Log(c.rule); c.verdict == OK {
			mentions = "none"
		}
		wantFinding(t, examineSettings(t, c.rule, ""), "lifecycle rules", c.verdict, mentions)
	}
}

func TestSuspendedVersioningIsNotOff(t *testing.T) {
	wantFinding(t, examineSettings(t, "", "Enabled"), "versioning", Warning, "frees no space: use a bucket that has never had")
	wantFinding(t, examineSettings(t, "", "Suspended"), "versioning", Warning, "leaves a marker")
	wantFinding(t, examineSettings(t, "", ""), "versioning", OK, "off")
}
