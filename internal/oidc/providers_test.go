package oidc

import (
	"crypto/rand"
	"crypto/rsa"
	"encoding/base64"
	"encoding/json"
	"log/slog"
	"maps"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-jose/go-jose/v4"

	"driftlog/internal/oidc/localoidc"
)

// These tests have what real providers write, and the specifications do not foresee.

func TestASoundKeyCountsHoweverLooselyItIsWritten(t *testing.T) {
	private, _ := rsa.GenerateKey(rand.Reader, 2048)
	for name, c := range map[string]struct {
		members map[string]any
		want    error
	}{
		"plain":                     {},
		"a padded n":                {members: map[string]any{"n": base64.URLEncoding.EncodeToString(private.N.Bytes())}},
		"an n in plain base64":      {members: map[string]any{"n": base64.StdEncoding.EncodeToString(private.N.Bytes())}},
		"a padded thumbprint":       {members: map[string]any{"x5t": base64.URLEncoding.EncodeToString(make([]byte, 20))}},
		"a hexadecimal thumbprint":  {members: map[string]any{"x5t": strings.Repeat("a1", 20)}},
		"an unreadable certificate": {members: map[string]any{"x5c": []string{"AAAA"}}},
		"no n":                      {map[string]any{"n": nil}, ErrSignature},
		"its private part":          {map[string]any{"d": base64.RawURLEncoding.EncodeToString(private.D.Bytes())}, ErrSignature},
	} {
		synctest.Test(t, func(t *testing.T) {
			key := map[string]any{"kty": "RSA", "kid": "k", "e": "AQAB", "n": base64.RawURLEncoding.EncodeToString(private.N.Bytes())}
			maps.Copy(key, c.members)
			keys := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				json.NewEncoder(w).Encode(map[string]any{"keys": []any{key}})
			})
			var log strings.Builder
			v := New(Settings{Issuer: issuer, Audiences: []string{localoidc.Audience}, KeysURL: issuer}, inMemory{keys}, slog.New(slog.NewTextHandler(&log, nil)))
			go v.Run(t.Context())
			p := localoidc.New(issuer, time.Hour)
			p.Use(jose.JSONWebKey{Key: private, Algorithm: "RS256", KeyID: "k"})
			expect(t, v, name, p.Token("ann", nil), c.want)
			if synctest.Wait(); strings.Contains(log.String(), "kid=k") != (c.want != nil) {
				t.Errorf("%s: the log has %q", name, &log)
			}
		})
	}
}

func TestOnlyATokenWithNoAudienceGoesByItsClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := localoidc.New(issuer, time.Hour)
		v := follow(t, p, Settings{})
		for name, c := range map[string]struct {
			audience, client any
			want             error
		}{
			"our client":                      {nil, localoidc.Audience, nil},
			"another client":                  {nil, "billing", ErrAudience},
			"no client":                       {nil, nil, ErrAudience},
			"our client, for another service": {"billing", localoidc.Audience, ErrAudience},
			"our client, for no service":      {[]string{}, localoidc.Audience, nil},
			"another client, for no service":  {[]string{}, "billing", ErrAudience},
		} {
			expect(t, v, name, p.Token("ann", map[string]any{"aud": c.audience, "client_id": c.client}), c.want)
		}
	})
}
