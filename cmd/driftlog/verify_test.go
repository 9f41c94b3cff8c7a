package main

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"driftlog/internal/format"
	"driftlog/internal/store/driver"
	"driftlog/internal/tools/verify"
)

func TestVerifyRefusesAFolderWithNoClusterAndCreatesNothing(t *testing.T) {
	empty := t.TempDir()
	for _, dir := range []string{filepath.Join(empty, "mistyped"), empty} {
		cmd := verifyCommand()
		cmd.SetArgs([]string{"--store", "file://" + dir})
		cmd.SetOut(io.Discard)
		cmd.SetErr(io.Discard)
		err := cmd.ExecuteContext(t.Context())
		if made, _ := os.ReadDir(empty); err == nil || len(made) > 0 {
			t.Fatalf("for %s, verify gave %v and made %v", dir, err, made)
		}
	}
}

func TestVerifyNamesALostMarkAndKeysThatAreNotTheClusters(t *testing.T) {
	const mark = format.Mark("0123456789abcdef")
	bucket, stray := driver.NewMemory(), format.SlotKey(0, format.Position{})
	bucket.Put(t.Context(), format.ClusterKey, [][]byte{format.Cluster{ID: mark.NewID()}.Encode()})
	bucket.Put(t.Context(), mark.Stored(format.OpenKey(0, 0)), nil)
	bucket.Put(t.Context(), stray, nil)
	report, err := audit(t.Context(), driver.NewDriver(bucket, driver.DriverOptions{}), func(verify.Progress) {})
	if err != nil {
		t.Fatal(err)
	}
	bucket.Put(t.Context(), format.MarkKey, [][]byte{format.EncodeMark(mark.NewID())})
	if mended, err := audit(t.Context(), driver.NewDriver(bucket, driver.DriverOptions{}), func(verify.Progress) {}); err != nil || strings.Contains(fmt.Sprint(mended), format.MarkKey) {
		t.Errorf("with the mark back: %v, %v", mended, err)
	}
	var said strings.Builder
	report.Write(&said)
	for _, want := range []string{format.MarkKey + ": missing", mark.Stored(format.OpenKey(0, 0)) + ": ", stray + " is not"} {
		if !strings.Contains(said.String(), want) {
			t.Errorf("no %q in\n%s", want, &said)
		}
	}
}

// S3 gives such a page when a listing begins among many delete markers.
func TestAListingThatBeginsWithAnEmptyPageReachesTheBucket(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		io.WriteString(w, "<ListBucketResult><KeyCount>0</KeyCount><IsTruncated>true</IsTruncated><NextContinuationToken>next</NextContinuationToken></ListBucketResult>")
	}))
	defer server.Close()
	for name, value := range map[string]string{"AWS_ACCESS_KEY_ID": "any", "AWS_SECRET_ACCESS_KEY": "any", "AWS_REGION": "us-east-1", "AWS_EC2_METADATA_DISABLED": "true"} {
		t.Setenv(name, value)
	}
	if _, err := reachBucket(t.Context(), bucketFlags{url: "s3://events/log", options: driver.OpenOptions{S3Endpoint: server.URL}}); err != nil {
		t.Error(err)
	}
}
