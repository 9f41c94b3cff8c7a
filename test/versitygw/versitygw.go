//go:build versitygw

// Package versitygw runs an S3 server that we did not write, for the tests of `make test-versitygw`.
package versitygw

import (
	"bytes"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

const (
	// Bucket is the one bucket that the server has.
	Bucket = "driftlog"

	accessKey    = "driftlog"
	secretKey    = "only-for-tests"
	startTimeout = 30 * time.Second
)

// Start runs a server until the test ends, and returns its endpoint. It puts the server's
// credentials in the environment, where this process and its children find them.
// The options are those of its posix backend.
func Start(t *testing.T, options ...string) (endpoint string) {
	t.Helper()
	binary := os.Getenv("VERSITYGW")
	if binary == "" {
		t.Fatal("VERSITYGW must name the server's binary: run `make test-versitygw`")
	}
	root, address := t.TempDir(), freeAddress(t)
	if err := os.Mkdir(filepath.Join(root, Bucket), 0o755); err != nil {
		t.Fatal(err)
	}
	var output bytes.Buffer
	server := exec.CommandContext(t.Context(), binary, "--port", address, "--access", accessKey, "--secret", secretKey, "--quiet", "--keep-alive", "posix")
	server.Args = append(append(server.Args, options...), root)
	server.Stdout, server.Stderr = &output, &output
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = server.Wait() // the test's context has killed it
		if t.Failed() {
			t.Logf("versitygw printed:\n%s", &output)
		}
	})
	waitUntilListening(t, address)
	t.Setenv("AWS_ACCESS_KEY_ID", accessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", secretKey)
	t.Setenv("AWS_REGION", "us-east-1")
	return "http://" + address
}

func freeAddress(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	return listener.Addr().String()
}

func waitUntilListening(t *testing.T, address string) {
	for deadline := time.Now().Add(startTimeout); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if conn, err := net.Dial("tcp", address); err == nil {
			conn.Close()
			return
		}
	}
	t.Fatalf("versitygw does not listen on %s", address)
}
