package doctor

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"driftlog/internal/store/driver"
)

func TestTheSettingsOfOtherCloudsAreJudged(t *testing.T) {
	t.Setenv("AZURE_STORAGE_CONNECTION_STRING", "AccountName=test;AccountKey=dGVzdA==")
	t.Setenv("GOOGLE_APPLICATION_CREDENTIALS", "")
	google := func(settings string) string { return `{"kind": "storage#bucket", ` + settings + `}` }
	rule := func(action, condition string) string {
		return google(fmt.Sprintf(`"lifecycle": {"rule": [{"action": {"type": %q}, "condition": {%s}}]}`, action, condition))
	}
	azure := func(enabled bool) string {
		return fmt.Sprintf("<StorageServiceProperties><DeleteRetentionPolicy><Enabled>%v</Enabled><Days>7</Days></DeleteRetentionPolicy></StorageServiceProperties>", enabled)
	}
	type verdicts struct{ lifecycle, versioning, softDelete Verdict }
	for _, c := range []struct {
		scheme, settings, version string
		want                      verdicts
	}{
		{"gs", google(`"softDeletePolicy": {"retentionDurationSeconds": "0"}`), "", verdicts{OK, OK, OK}},
		{"gs", google(`"softDeletePolicy": {"retentionDurationSeconds": "604800"}`), "", verdicts{OK, OK, Warning}},
		{"gs", google(`"versioning": {"enabled": true}`), "", verdicts{OK, Warning, OK}},
		{"gs", rule("Delete", `"age": 30`), "", verdicts{Failed, OK, OK}},
		{"gs", rule("Delete", `"matchesPrefix": ["backups/", "log/packs/"]`), "", verdicts{Failed, OK, OK}},
		{"gs", rule("Delete", `"matchesPrefix": ["backups/"]`), "", verdicts{OK, OK, OK}},
		{"gs", rule("Delete", `"isLive": false`), "", verdicts{OK, OK, OK}},
		{"gs", rule("SetStorageClass", `"age": 30`), "", verdicts{Warning, OK, OK}},
		{"gs", "{}", "", verdicts{Warning, Warning, Warning}},
		{"azblob", azure(false), "", verdicts{Warning, OK, OK}},
		{"azblob", azure(true), "2027-01-08", verdicts{Warning, Warning, Warning}},
	} {
		web := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodGet {
				fmt.Fprint(w, c.settings)
				return
			}
			w.Header().Set("ETag", "1")
			w.Header().Set("x-ms-version-id", c.version)
			w.WriteHeader(http.StatusCreated)
		}))
		defer web.Close()
		bucket, err := driver.Open(t.Context(), c.scheme+"://bucket/log", driver.OpenOptions{S3Endpoint: web.URL})
		if err != nil {
			t.Fatal(err)
		}
		_ = bucket.Put(t.Context(), "key", nil) // which only Azure's bucket learns from
		e, got := exam{bucket: bucket}, verdicts{}
		got.lifecycle, _ = e.lifecycle(t.Context())
		got.versioning, _ = e.versioning(t.Context())
		if got.softDelete, _ = e.softDelete(t.Context()); got != c.want {
			t.Errorf("%s is judged %+v, not %+v", c.settings, got, c.want)
		}
	}
}
