// Package localoidc is an OpenID Connect provider for tests and trials. It gives anyone a token in any name.
package localoidc

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/json"
	"maps"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
)

// Audience is that of its tokens.
const Audience = "driftlog"

// A Provider serves its description, its keys at /keys, and at /token the grant for client credentials.
type Provider struct {
	Issuer   string
	Lifetime time.Duration
	// Away makes it answer 503. KeyReads counts the requests for its keys.
	Away     atomic.Bool
	KeyReads atomic.Int64

	mu   sync.Mutex
	keys []jose.JSONWebKey // the last one signs
}

func New(issuer string, lifetime time.Duration) *Provider {
	p := &Provider{Issuer: issuer, Lifetime: lifetime}
	p.Rotate()
	return p
}

// Rotate publishes a new key, and signs with it from now on.
func (p *Provider) Rotate() {
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader) // it cannot fail
	p.Use(jose.JSONWebKey{Key: key, KeyID: rand.Text(), Algorithm: string(jose.ES256), Use: "sig"})
}

// Use is Rotate to a given key.
func (p *Provider) Use(key jose.JSONWebKey) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.keys = append(p.keys, key)
}

// Withdraw leaves only the newest key.
func (p *Provider) Withdraw() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.keys = p.keys[len(p.keys)-1:]
}

// Token has the usual claims, but for any that are changed. One that is changed to nil is left out.
func (p *Provider) Token(subject string, changed map[string]any) string {
	now := time.Now()
	claims := map[string]any{"iss": p.Issuer, "aud": Audience, "sub": subject, "iat": now.Unix(), "exp": now.Add(p.Lifetime).Unix()}
	maps.Copy(claims, changed)
	maps.DeleteFunc(claims, func(_ string, value any) bool { return value == nil })
	p.mu.Lock()
	defer p.mu.Unlock()
	key := p.keys[len(p.keys)-1]
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.SignatureAlgorithm(key.Algorithm), Key: key}, nil)
	if err != nil {
		panic(err) // a test has given it a key that cannot sign
	}
	token, _ := jwt.Signed(signer).Claims(claims).Serialize()
	return token
}

func (p *Provider) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var answer any
	switch {
	case p.Away.Load():
		http.Error(w, "away", http.StatusServiceUnavailable)
		return
	case r.URL.Path == "/.well-known/openid-configuration":
		answer = map[string]string{"issuer": p.Issuer, "jwks_uri": p.Issuer + "/keys", "token_endpoint": p.Issuer + "/token"}
	case r.URL.Path == "/keys":
		answer = p.publicKeys()
	case r.URL.Path == "/token":
		client, _, _ := r.BasicAuth()
		answer = map[string]any{"access_token": p.Token(cmp.Or(client, r.FormValue("client_id")), nil), "token_type": "Bearer", "expires_in": int(p.Lifetime.Seconds())}
	default:
		http.NotFound(w, r)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(answer) // fails only if the client has gone
}

func (p *Provider) publicKeys() (set jose.JSONWebKeySet) {
	p.KeyReads.Add(1)
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, key := range p.keys {
		set.Keys = append(set.Keys, key.Public())
	}
	return set
}
