//go:build clouds

// Package emulators runs other people's imitations of three clouds' stores, for the tests of `make test-clouds`.
// Each listens on loopback, with its telemetry off, and is reached with explicit credentials or none.
package emulators

import (
	"context"
	"encoding/base64"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/store/remote"
	"driftlog/internal/tools/localcluster"
)

const (
	// Bucket is the one bucket, or container, that each has.
	Bucket = "driftlog"
	// KMSKey is the one key that MinIO has.
	KMSKey = "driftlog-key"

	user, password = "tester", "only-for-tests"
	startTimeout   = 90 * time.Second
)

var secret = base64.StdEncoding.EncodeToString([]byte("thirty-two bytes, only for tests"))

// A Server is an emulator that runs until the test ends.
type Server struct {
	// URL is that of the bucket, to which a prefix can be added.
	URL     string
	Options driver.OpenOptions
}

// All are the ways to start one, by its name. [UseCredentials] must have been called.
var All = map[string]func(*testing.T) Server{"Azurite": Azurite, "fake-gcs-server": FakeGCS, "MinIO": MinIO}

// UseCredentials puts the emulators' credentials, and no others, where this process and its children find them.
// It also keeps each cloud's library from its metadata service.
func UseCredentials() {
	theirs := regexp.MustCompile(`^(AWS_|AZURE_|GOOGLE_|STORAGE_EMULATOR_)[^=]*`)
	for _, entry := range os.Environ() {
		os.Unsetenv(theirs.FindString(entry))
	}
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": user, "AWS_SECRET_ACCESS_KEY": password, "AWS_REGION": "us-east-1", "AWS_EC2_METADATA_DISABLED": "true",
		"AZURE_STORAGE_ACCOUNT": user, "AZURE_STORAGE_KEY": secret, "AZURE_TOKEN_CREDENTIALS": "EnvironmentCredential",
		"GCE_METADATA_HOST": "127.0.0.1:0",
	} {
		os.Setenv(name, value)
	}
}

// Azurite is Microsoft's own emulator.
func Azurite(t *testing.T) Server {
	address, port := freeAddress(t)
	s := Server{"azblob://" + Bucket, driver.OpenOptions{S3Endpoint: "http://" + address + "/" + user}}
	run(t, []string{"AZURITE_ACCOUNTS=" + user + ":" + secret}, installed(t, "NODE"), filepath.Join(installed(t, "AZURITE"), "node_modules/azurite/dist/src/blob/main.js"),
		"--blobHost", "127.0.0.1", "--blobPort", port, "--blobKeepAliveTimeout", "600", "--inMemoryPersistence", "--disableTelemetry", "--silent")
	await(t, func(context.Context) error { return listens(address) })
	AzureLibrary(t, s, "container.create()")
	return s
}

// AzureLibrary returns the value of some JavaScript, in which blob is Microsoft's library and container its client.
func AzureLibrary(t *testing.T, s Server, expression string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), installed(t, "NODE"), "-e", `const blob = require("@azure/storage-blob");
		const key = new blob.StorageSharedKeyCredential(process.env.AZURE_STORAGE_ACCOUNT, process.env.AZURE_STORAGE_KEY);
		const container = new blob.ContainerClient(process.argv[1], key);
		Promise.resolve(`+expression+`).then(value => console.log(String(value)))`, s.Options.S3Endpoint+"/"+Bucket)
	cmd.Dir, cmd.Stderr = installed(t, "AZURITE"), t.Output()
	value, err := cmd.Output()
	if err != nil {
		t.Fatal(err)
	}
	return strings.TrimSpace(string(value))
}

// FakeGCS is not Google's, and checks no credentials.
func FakeGCS(t *testing.T) Server {
	address, port := freeAddress(t)
	run(t, nil, installed(t, "FAKE_GCS"), "-scheme", "http", "-host", "127.0.0.1", "-port", port, "-backend", "memory", "-data", withBucket(t), "-log-level", "error")
	return ready(t, Server{"gs://" + Bucket, driver.OpenOptions{S3Endpoint: "http://" + address}})
}

// MinIO is reached with SSE-KMS.
func MinIO(t *testing.T) Server {
	address, _ := freeAddress(t)
	run(t, []string{
		"MINIO_ROOT_USER=" + user, "MINIO_ROOT_PASSWORD=" + password, "MINIO_KMS_SECRET_KEY=" + KMSKey + ":" + secret,
		"MINIO_UPDATE=off", "MINIO_BROWSER=off", "MINIO_CALLHOME_ENABLE=off", "MINIO_CI_CD=on",
	}, installed(t, "MINIO"), "server", "--quiet", "--address", address, "--certs-dir", t.TempDir(), withBucket(t))
	await(t, func(ctx context.Context) error { return healthy(ctx, "http://"+address+"/minio/health/cluster") }) // it may list before all of it has started
	return ready(t, Server{"s3://" + Bucket, driver.OpenOptions{S3Endpoint: "http://" + address, S3KMSKey: KMSKey}})
}

// Open returns a prefix of the bucket.
func (s Server) Open(t *testing.T, prefix string) store.Bucket {
	t.Helper()
	bucket, err := driver.Open(t.Context(), s.URL+"/"+prefix, s.Options)
	if err != nil {
		t.Fatal(err)
	}
	return bucket
}

func installed(t *testing.T, variable string) string {
	path := os.Getenv("EMULATOR_" + variable)
	if path == "" {
		t.Fatalf("EMULATOR_%s is not set: run `make test-clouds`", variable)
	}
	return path
}

func withBucket(t *testing.T) (dir string) {
	dir = t.TempDir()
	if err := os.Mkdir(filepath.Join(dir, Bucket), 0o755); err != nil {
		t.Fatal(err)
	}
	return dir
}

// freeAddress borrows from a cluster of no processes, whose ports no other test is given.
func freeAddress(t *testing.T) (address, port string) {
	lender, err := localcluster.Start(t.Context(), localcluster.Config{Dir: t.TempDir(), StoreURL: "none"})
	if err == nil {
		t.Cleanup(func() { _ = lender.Stop() })
		address, err = lender.FreeAddress()
	}
	if err != nil {
		t.Fatal(err)
	}
	_, port, _ = net.SplitHostPort(address)
	return address, port
}

func run(t *testing.T, env []string, program string, args ...string) {
	var output strings.Builder
	server := exec.CommandContext(t.Context(), program, args...)
	server.Env, server.Dir, server.Stdout, server.Stderr = append(os.Environ(), env...), t.TempDir(), &output, &output
	server.Cancel = nil // it must outlive the nodes, which stop after the test's context has ended
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_, _ = server.Process.Kill(), server.Wait()
		if t.Failed() {
			t.Logf("%s printed:\n%.5000s", program, &output)
		}
	})
}

func ready(t *testing.T, s Server) Server {
	bucket := s.Open(t, "")
	await(t, func(ctx context.Context) error {
		_, err := bucket.List(ctx, "", "", 1)
		return err
	})
	return s
}

func listens(address string) error {
	conn, err := net.Dial("tcp", address)
	if err == nil {
		conn.Close()
	}
	return err
}

func healthy(ctx context.Context, url string) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	answer, err := remote.ReadDocument(http.DefaultClient.Do(req))
	if err == nil && answer.Status != http.StatusOK {
		return fmt.Errorf("%s answers %d", url, answer.Status)
	}
	return err
}

func await(t *testing.T, check func(context.Context) error) {
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	for err := check(ctx); err != nil; err = check(ctx) {
		if time.Sleep(50 * time.Millisecond); ctx.Err() != nil {
			t.Fatalf("the emulator has not started: %v", err)
		}
	}
}
