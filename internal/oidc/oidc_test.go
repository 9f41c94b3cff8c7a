package oidc

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/rsa"
	"encoding/base64"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-jose/go-jose/v4"

	"driftlog/internal/oidc/localoidc"
	"driftlog/internal/sleep"
)

const issuer = "https://login.example"

// inMemory takes every request to a handler, with no socket.
type inMemory struct{ http.Handler }

func (m inMemory) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	m.ServeHTTP(w, r)
	return w.Result(), nil
}

func follow(t *testing.T, provider http.Handler, settings Settings) *Verifier {
	settings.Issuer, settings.Audiences = issuer, []string{"other", localoidc.Audience}
	v := New(settings, inMemory{provider}, slog.New(slog.DiscardHandler))
	go v.Run(t.Context())
	return v
}

func expect(t *testing.T, v *Verifier, what, token string, want error) {
	t.Helper()
	if user, _, err := v.Verify(t.Context(), token); err != want || (user == "ann") != (want == nil) {
		t.Errorf("%s: got %q and %v, want %v", what, user, err, want)
	}
}

func TestEachClaimIsChecked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, now := localoidc.New(issuer, time.Hour), time.Now().Unix()
		v := follow(t, p, Settings{})
		for _, c := range []struct {
			claim string
			value any
			want  error
		}{
			{"aud", []string{"billing", localoidc.Audience}, nil}, {"aud", "billing", ErrAudience}, {"aud", []string{}, ErrAudience},
			{"iss", issuer + "/", ErrIssuer}, {"iss", nil, ErrIssuer},
			{"exp", now + 1, nil}, {"exp", now, ErrExpired}, {"exp", nil, ErrExpired}, {"exp", "tomorrow", ErrMalformed},
			{"nbf", now + 20, nil}, {"nbf", now + 40, ErrEarly}, {"iat", now + 90, nil},
			{"sub", nil, ErrNoUser}, {"sub", 7, ErrMalformed}, {"sub", "*", ErrNoUser}, {"sub", "ann\x00", ErrNoUser}, {"sub", strings.Repeat("a", 256), ErrNoUser},
			{"groups", strings.Repeat("g", 11_000), nil}, {"groups", strings.Repeat("g", MaxTokenBytes), ErrMalformed},
		} {
			expect(t, v, c.claim, p.Token("ann", map[string]any{c.claim: c.value}), c.want)
		}
		v = follow(t, p, Settings{UserClaim: "azp", KeysURL: issuer + "/keys"})
		expect(t, v, "another claim", p.Token("4711", map[string]any{"azp": "ann"}), nil)
		expect(t, v, "without that claim", p.Token("ann", nil), ErrNoUser)
	})
}

func TestOnlyTheProvidersSigningKeysCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, other := localoidc.New(issuer, time.Hour), localoidc.New(issuer, time.Hour)
		v := follow(t, p, Settings{})
		anns, bobs := strings.Split(p.Token("ann", nil), "."), strings.Split(p.Token("bob", nil), ".")
		expect(t, v, "another token's signature", anns[0]+"."+anns[1]+"."+bobs[2], ErrSignature)
		expect(t, v, "unsigned", base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"none"}`))+"."+anns[1]+".", ErrMalformed)
		expect(t, v, "opaque", "2YotnFZFEjr1zCsicMWpAA", ErrMalformed)
		expect(t, v, "another provider's", other.Token("ann", nil), ErrSignature)
		other.Use(jose.JSONWebKey{Key: make([]byte, 32), Algorithm: "HS256"})
		expect(t, v, "a shared secret", other.Token("ann", nil), ErrMalformed)

		rsaKey, _ := rsa.GenerateKey(rand.Reader, 2048)
		_, edKey, _ := ed25519.GenerateKey(nil)
		p.Use(jose.JSONWebKey{Key: rsaKey, Algorithm: "RS256", Use: "enc"})
		expect(t, v, "a key for encryption", p.Token("ann", nil), ErrSignature)
		for _, key := range []jose.JSONWebKey{{Key: rsaKey, Algorithm: "RS256", KeyID: "same"}, {Key: rsaKey, Algorithm: "PS384"}, {Key: edKey, Algorithm: "EdDSA", KeyID: "same"}} {
			p.Use(key)
			expect(t, v, key.Algorithm, p.Token("ann", nil), nil)
		}
	})
}

func TestKeysAreRotatedAndOutlastTheProvidersOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := localoidc.New(issuer, 24*time.Hour)
		v, old := follow(t, p, Settings{}), p.Token("ann", nil)
		expect(t, v, "at first", old, nil)
		p.Rotate()
		expect(t, v, "a new key, at once", p.Token("ann", nil), nil)
		expect(t, v, "the old one", old, nil)
		p.Withdraw()
		time.Sleep(RefreshInterval + time.Second)
		expect(t, v, "one that is withdrawn", old, ErrSignature)

		p.Away.Store(true)
		time.Sleep(time.Hour)
		expect(t, v, "in an outage", p.Token("ann", nil), nil)
		p.Rotate()
		expect(t, v, "a new key in an outage", p.Token("ann", nil), ErrUnavailable)
		p.Away.Store(false)
		expect(t, v, "after it", p.Token("ann", nil), nil)
	})
}

func TestBadTokensDoNotFloodTheProvider(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := localoidc.New(issuer, time.Hour)
		v, bad := follow(t, p, Settings{}), localoidc.New(issuer, time.Hour).Token("ann", nil)
		var logins sync.WaitGroup
		for range 1000 {
			logins.Go(func() { expect(t, v, "a bad token", bad, ErrSignature) })
			time.Sleep(10 * leastGap / 1000)
		}
		if logins.Wait(); p.KeyReads.Load() > 12 {
			t.Errorf("the keys were read %d times", p.KeyReads.Load())
		}
	})
}

func TestOnlySoManyTokensWaitForASlowProvider(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := localoidc.New(issuer, time.Hour)
		v := follow(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			sleep.For(r.Context(), time.Second)
			p.ServeHTTP(w, r)
		}), Settings{})
		known := p.Token("ann", nil)
		expect(t, v, "at first", known, nil)
		p.Rotate()
		const extra = 10
		large := p.Token("ann", map[string]any{"groups": strings.Repeat("g", 11_000)})
		outcomes := make(chan error, maxWaitingBytes/len(large)+extra)
		for range cap(outcomes) {
			go func() {
				_, _, err := v.Verify(t.Context(), large)
				outcomes <- err
			}()
		}
		synctest.Wait()
		expect(t, v, "a known key, meanwhile", known, nil)
		for i := range cap(outcomes) {
			if err, want := <-outcomes, map[bool]error{true: ErrUnavailable}[i < extra]; err != want {
				t.Fatalf("login %d ends with %v, want %v", i, err, want)
			}
		}
		p.Rotate()
		expect(t, v, "the next key", p.Token("ann", map[string]any{"groups": strings.Repeat("g", 11_000)}), nil)
	})
}

func TestKeysComeOnlyFromTheIssuerAndOverTLS(t *testing.T) {
	for address, sound := range map[string]bool{
		issuer: true, "http://127.0.0.1:8090": true, "http://localhost/realm": true,
		"http://login.example": false, "http://localhost.example": false, "login.example": false, "https://a:b@login.example": false, "": false,
	} {
		if err := (Settings{Issuer: address, Audiences: []string{"a"}}).Check(); (err == nil) != sound {
			t.Errorf("%q: %v", address, err)
		}
	}
	says := func(text string) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, text) })
	}
	for what, description := range map[string]http.Handler{
		"another issuer": says(`{"issuer":"https://other.example","jwks_uri":"https://login.example/keys"}`),
		"plain text":     says(`{"issuer":"https://login.example","jwks_uri":"http://localhost/keys"}`),
		"a redirect":     says(`{"issuer":"https://login.example","jwks_uri":"https://login.example/moved"}`),
		"no set of keys": says(`{"issuer":"https://login.example","jwks_uri":"https://login.example/token"}`),
		"a page":         says(`<html>`),
	} {
		synctest.Test(t, func(t *testing.T) {
			p, site := localoidc.New(issuer, time.Hour), http.NewServeMux()
			site.Handle("/", p)
			site.Handle("/moved", http.RedirectHandler("http://login.example/keys", http.StatusFound))
			site.Handle("/.well-known/", description)
			expect(t, follow(t, site, Settings{}), what, p.Token("ann", nil), ErrUnavailable)
		})
	}
}
