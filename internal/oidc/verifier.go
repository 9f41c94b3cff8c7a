// Package oidc checks the tokens that one OpenID Connect provider signs, against the keys that it publishes.
//
// No token is sent anywhere, and no error quotes one. Logins go on with the last keys that were read for as long as the provider is away.
package oidc

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
)

const (
	// MaxTokenBytes leaves room for a claim with a few hundred groups.
	MaxTokenBytes = 16 << 10
	maxUserBytes  = 255
	// earlyLeeway is for a provider whose clock is ahead, and applies to nbf. There is none after a token has expired.
	earlyLeeway = 30 * time.Second
)

// algorithms has none with a shared secret, which a published key could be made to stand for.
var algorithms = []jose.SignatureAlgorithm{
	jose.RS256, jose.RS384, jose.RS512, jose.PS256, jose.PS384, jose.PS512, jose.ES256, jose.ES384, jose.ES512, jose.EdDSA,
}

// A Refusal is what is wrong with a token. Any other error means that it could not be judged just now.
type Refusal string

func (r Refusal) Error() string { return string(r) }

const (
	ErrMalformed Refusal = "the token is not a JWT with a public-key signature"
	ErrSignature Refusal = "the token is signed by none of the provider's keys"
	ErrIssuer    Refusal = "the token is from another issuer"
	ErrAudience  Refusal = "the token is for another audience"
	ErrExpired   Refusal = "the token has expired, or has no expiry"
	ErrEarly     Refusal = "the token is not valid yet"
	ErrNoUser    Refusal = "the token has no claim that can be a user's name"
)

// Settings are a node's flags.
type Settings struct {
	Issuer string
	// Audiences has those of which a token must name one. A token that names none must have been issued to a client of such a name.
	Audiences []string
	// UserClaim is "sub" if it is empty.
	UserClaim string
	// KeysURL is found from the issuer if it is empty.
	KeysURL string
}

// Check says what is wrong with the flags.
func (s Settings) Check() error {
	switch {
	case s.Issuer == "" || len(s.Audiences) == 0 || slices.Contains(s.Audiences, ""):
		return errors.New("--sasl oauthbearer needs --oidc-issuer and --oidc-audience")
	case s.KeysURL != "":
		return checkURL("--oidc-keys", s.KeysURL)
	}
	return checkURL("--oidc-issuer", s.Issuer)
}

// A Verifier has one provider's keys, for as long as its Run does.
type Verifier struct {
	settings Settings
	client   http.Client
	logger   *slog.Logger
	wanted   chan struct{}

	waitingBytes atomic.Int64

	mu     sync.Mutex
	keys   []jose.JSONWebKey
	readAt time.Time
	// last may be under way, and next has not begun. At first they are the same.
	last, next *reading
}

// New sends no request.
func New(settings Settings, transport http.RoundTripper, logger *slog.Logger) *Verifier {
	if settings.UserClaim == "" {
		settings.UserClaim = "sub"
	}
	first := newReading()
	return &Verifier{
		settings: settings, logger: logger, wanted: make(chan struct{}, 1), last: first, next: first,
		client: http.Client{Transport: transport, CheckRedirect: checkRedirect},
	}
}

// Verify returns whom a token stands for, and until when.
func (v *Verifier) Verify(ctx context.Context, token string) (user string, expires time.Time, _ error) {
	signed, err := jwt.ParseSigned(token, algorithms)
	if err != nil || len(token) > MaxTokenBytes {
		return "", expires, ErrMalformed
	}
	var claims jwt.Claims
	var all map[string]any
	open := func() error { return v.open(signed, &claims, &all) }
	if err = open(); err == ErrSignature {
		err = v.withNewerKeys(ctx, int64(len(token)), open)
	}
	if err == nil {
		err = v.judge(claims, all)
	}
	if err != nil {
		return "", expires, err
	}
	// In an ACL, a star is everyone.
	if user, _ = all[v.settings.UserClaim].(string); user == "" || user == "*" || len(user) > maxUserBytes || strings.ContainsFunc(user, unicode.IsControl) {
		return "", expires, ErrNoUser
	}
	return user, claims.Expiry.Time(), nil
}

// open reads the claims if a key at hand has signed them. It uses no key that the token brings or points to.
func (v *Verifier) open(signed *jwt.JSONWebToken, claims ...any) error {
	v.mu.Lock()
	keys := v.keys
	v.mu.Unlock()
	header := signed.Headers[0]
	for _, key := range keys {
		if (header.KeyID == "" || header.KeyID == key.KeyID) && (key.Algorithm == "" || key.Algorithm == header.Algorithm) && signed.Claims(key.Key) == nil {
			if signed.UnsafeClaimsWithoutVerification(claims...) != nil { // the line above has verified them
				return ErrMalformed
			}
			return nil
		}
	}
	return ErrSignature
}

func (v *Verifier) judge(claims jwt.Claims, all map[string]any) error {
	if client, named := all["client_id"].(string); named && len(claims.Audience) == 0 {
		claims.Audience = jwt.Audience{client}
	}
	claims.IssuedAt = nil // which says nothing of when a token is valid
	now := time.Now()
	switch err := claims.ValidateWithLeeway(jwt.Expected{Issuer: v.settings.Issuer, AnyAudience: v.settings.Audiences, Time: now}, earlyLeeway); {
	case errors.Is(err, jwt.ErrInvalidIssuer):
		return ErrIssuer
	case errors.Is(err, jwt.ErrInvalidAudience):
		return ErrAudience
	case !now.Before(claims.Expiry.Time()):
		return ErrExpired
	case err != nil:
		return ErrEarly
	}
	return nil
}
