//go:build clouds

package driver_test

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"mime/multipart"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync"
	"testing"

	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/store/remote"
	"driftlog/internal/store/s3"
	"driftlog/test/emulators"
)

func init() { emulators.UseCredentials() }

// An unhurried bucket finishes each put before a later deletion, and that before a listing, even if its caller has gone. The proof waits only
// so long for either, and what it leaves behind is not to depend on an emulator's speed.
type unhurried struct {
	store.Bucket
	turns    sync.RWMutex
	deleting sync.Mutex
}

func (b *unhurried) PutIfAbsent(ctx context.Context, key string, body [][]byte) error {
	b.turns.RLock()
	defer b.turns.RUnlock()
	return b.Bucket.PutIfAbsent(context.WithoutCancel(ctx), key, body)
}

func (b *unhurried) Delete(ctx context.Context, keys []string) error {
	b.deleting.Lock()
	defer b.deleting.Unlock()
	b.turns.Lock()
	defer b.turns.Unlock()
	return b.Bucket.Delete(context.WithoutCancel(ctx), keys)
}

func (b *unhurried) List(ctx context.Context, prefix, after string, limit int) ([]store.Object, error) {
	b.deleting.Lock()
	defer b.deleting.Unlock()
	return b.Bucket.List(ctx, prefix, after, limit)
}

func TestEmulatorsConform(t *testing.T) {
	for name, start := range emulators.All {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := start(t)
			conform(t, func(t *testing.T) store.Bucket { return &unhurried{Bucket: server.Open(t, rand.Text())} })
			t.Run("a damaged body is refused", func(t *testing.T) {
				b := server.Open(t, "checked")
				if must(t, driver.Prove(t.Context(), b)); !b.(remote.Checker).ChecksBodies() {
					t.Error("it stores a body that does not match its checksum")
				}
			})
			t.Run("a missing bucket is not an empty one", func(t *testing.T) {
				server.URL += "-misspelt"
				b := server.Open(t, "log")
				wantRefusal(t, driver.Prove(t.Context(), b), `"driftlog-misspelt"`)
				if _, err := b.Get(t.Context(), "key", store.Range{}); !errors.Is(err, store.ErrMisconfigured) {
					t.Errorf("a get says %v", err)
				}
			})
		})
	}
}

// unbatching sends Azurite the requests of a batch one by one. In a batch it does not decode their queries, and so cannot check a signature.
func unbatching(t *testing.T, server emulators.Server) emulators.Server {
	target, err := url.Parse(server.Options.S3Endpoint)
	must(t, err)
	azurite := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: target.Scheme, Host: target.Host})
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		parts, err := r.MultipartReader()
		if err != nil {
			azurite.ServeHTTP(w, r)
			return
		}
		var whole bytes.Buffer
		answers := multipart.NewWriter(&whole)
		for part, err := parts.NextPart(); err == nil; part, err = parts.NextPart() {
			if one, err := http.ReadRequest(bufio.NewReader(part)); err == nil {
				answer := httptest.NewRecorder()
				azurite.ServeHTTP(answer, one)
				into, _ := answers.CreatePart(part.Header) // a buffer takes every write
				_ = answer.Result().Write(into)
			}
		}
		_ = answers.Close()
		w.Header().Set("Content-Type", "multipart/mixed; boundary="+answers.Boundary())
		w.WriteHeader(http.StatusAccepted)
		_, _ = whole.WriteTo(w)
	}))
	t.Cleanup(front.Close)
	server.Options.S3Endpoint = front.URL + target.Path
	return server
}

func TestEmulatorOfAzureTakesEachKindOfSecret(t *testing.T) {
	server, key := emulators.Azurite(t), os.Getenv("AZURE_STORAGE_KEY")
	signature := func(rights string) string {
		return emulators.AzureLibrary(t, server, `blob.generateAccountSASQueryParameters({services: "b", resourceTypes: "sco",
			permissions: blob.AccountSASPermissions.parse("`+rights+`"), expiresOn: new Date(Date.now() + 3600e3)}, key)`)
	}
	all, readOnly := signature("rwdl"), signature("rl")

	t.Setenv("AZURE_STORAGE_KEY", base64.StdEncoding.EncodeToString([]byte("another key")))
	wantRefusal(t, driver.Prove(t.Context(), server.Open(t, "log")), "check AZURE_STORAGE_ACCOUNT and its key")

	t.Setenv("AZURE_STORAGE_KEY", "")
	t.Setenv("AZURE_STORAGE_SAS_TOKEN", "?"+all)
	proofPasses(t, &unhurried{Bucket: unbatching(t, server).Open(t, "signed")})
	t.Setenv("AZURE_STORAGE_SAS_TOKEN", readOnly)
	err := driver.Prove(t.Context(), server.Open(t, "log"))
	if wantRefusal(t, err, "that the signature may"); err != nil && strings.Contains(err.Error(), "sig=") {
		t.Errorf("the refusal gives the signature away: %v", err)
	}

	t.Setenv("AZURE_STORAGE_CONNECTION_STRING", "AccountName="+os.Getenv("AZURE_STORAGE_ACCOUNT")+";AccountKey="+key+";BlobEndpoint="+server.Options.S3Endpoint+";")
	server.Options.S3Endpoint = ""
	proofPasses(t, &unhurried{Bucket: server.Open(t, "connected")})
}

func TestEmulatorOfS3EncryptsWithKMS(t *testing.T) {
	server := emulators.MinIO(t)
	how, err := server.Open(t, "log").(*s3.Bucket).PutEncrypted(t.Context(), "key", body("x"), emulators.KMSKey)
	if err != nil || !how.ByKMS() || !strings.HasSuffix(how.KMSKey, emulators.KMSKey) {
		t.Errorf("a put is stored as %+v, %v", how, err)
	}
	server.Options.S3KMSKey = "another-key"
	wantRefusal(t, driver.Prove(t.Context(), server.Open(t, "log")), "check --s3-kms-key")
}
