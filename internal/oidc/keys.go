package oidc

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"time"

	"github.com/go-jose/go-jose/v4"

	"driftlog/internal/sleep"
	"driftlog/internal/timing"
)

const (
	// RefreshInterval is how long a key that the provider has withdrawn may still be taken.
	RefreshInterval = 5 * time.Minute
	// leastGap between readings keeps strangers' tokens from flooding the provider. retryGap is for one that failed and that nobody waits for.
	leastGap, retryGap = timing.Poll, RefreshInterval / 10

	maxDocumentBytes, maxRedirects = 1 << 20, 5
	// maxWaitingBytes bounds the tokens that wait for a reading. Each holds a few times its size, which no client is charged for.
	maxWaitingBytes = 2 << 20
)

// ErrUnavailable is for a token that no key at hand has signed.
var ErrUnavailable = errors.New("cannot read the OIDC provider's keys")

// A reading is one attempt to get the keys. Its err may be read once done is closed.
type reading struct {
	done chan struct{}
	err  error
}

func newReading() *reading { return &reading{done: make(chan struct{})} }

// Run reads the keys now and then, and when a token needs that, until the context ends.
func (v *Verifier) Run(ctx context.Context) {
	defer v.client.CloseIdleConnections()
	for ctx.Err() == nil {
		rest := RefreshInterval
		if err := v.refresh(ctx); err != nil && ctx.Err() == nil {
			v.logger.Warn(ErrUnavailable.Error()+", so only those at hand are used; check --oidc-issuer and --oidc-ca", "err", err)
			rest = retryGap
		}
		sleep.For(ctx, leastGap)
		select {
		case <-ctx.Done():
		case <-v.wanted:
		case <-time.After(rest - leastGap):
		}
	}
}

// ReadAt is when the keys were last read, or the zero time.
func (v *Verifier) ReadAt() time.Time {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.readAt
}

// withNewerKeys gives ErrSignature only after a reading that began after the call. An earlier one could miss a key that has just been published.
func (v *Verifier) withNewerKeys(ctx context.Context, tokenBytes int64, open func() error) error {
	defer v.waitingBytes.Add(-tokenBytes)
	if v.waitingBytes.Add(tokenBytes) > maxWaitingBytes {
		return ErrUnavailable
	}
	v.mu.Lock()
	last, next := v.last, v.next
	select {
	case v.wanted <- struct{}{}:
	default:
	}
	v.mu.Unlock()
	for _, r := range []*reading{last, next} {
		select {
		case <-r.done:
		case <-ctx.Done():
			return ErrUnavailable
		}
		if err := open(); err != ErrSignature {
			return err
		}
	}
	if next.err != nil {
		return ErrUnavailable
	}
	return ErrSignature
}

func (v *Verifier) refresh(ctx context.Context) error {
	v.mu.Lock()
	r := v.next
	v.last, v.next = r, newReading()
	v.mu.Unlock()
	defer close(r.done)

	ctx, cancel := context.WithTimeout(ctx, 2*timing.Request)
	defer cancel()
	keys, err := v.readKeys(ctx)
	if r.err = err; err == nil {
		v.mu.Lock()
		defer v.mu.Unlock()
		v.keys, v.readAt = keys, time.Now()
	}
	return err
}

// readKeys leaves out those that are not for signatures, or of a kind that is not known.
func (v *Verifier) readKeys(ctx context.Context) (keys []jose.JSONWebKey, _ error) {
	address, err := v.findKeys(ctx)
	if err != nil {
		return nil, err
	}
	var set struct{ Keys []json.RawMessage }
	if err := v.get(ctx, address, &set); err != nil {
		return nil, err
	} else if set.Keys == nil {
		return nil, fmt.Errorf("%s is not a set of keys", address)
	}
	for _, text := range set.Keys {
		if key, err := parseKey(text); err != nil {
			v.logger.Warn("one of the OIDC provider's keys cannot be used, so the tokens that it signs are refused", "kid", key.KeyID, "err", err)
		} else if key.Use == "" || key.Use == "sig" {
			keys = append(keys, key)
		}
	}
	return keys, nil
}

// parseKey reads only the members that a signature is checked with. Providers write the others loosely, such as a certificate
// and its thumbprints, and those add nothing to keys that have come from the provider itself. It returns the id even with an error.
func parseKey(text []byte) (key jose.JSONWebKey, err error) {
	var members map[string]any
	if err := json.Unmarshal(text, &members); err != nil {
		return key, err
	}
	needed := map[string]string{}
	for _, name := range []string{"kty", "kid", "use", "alg", "crv"} {
		needed[name], _ = members[name].(string)
	}
	// With d, anyone may have the private key.
	for _, name := range []string{"n", "e", "x", "y", "d"} {
		if number, has := members[name].(string); has {
			needed[name] = toBase64URL.Replace(number)
		}
	}
	if text, err = json.Marshal(needed); err == nil {
		err = key.UnmarshalJSON(text)
	}
	if key.KeyID = needed["kid"]; err == nil && !key.IsPublic() {
		err = errors.New("it is not a public key")
	}
	return key, err
}

var toBase64URL = strings.NewReplacer("=", "", "+", "-", "/", "_")

func (v *Verifier) findKeys(ctx context.Context) (address string, _ error) {
	s := v.settings
	if s.KeysURL != "" {
		return s.KeysURL, nil
	}
	var found struct {
		Issuer string `json:"issuer"`
		Keys   string `json:"jwks_uri"`
	}
	switch err := v.get(ctx, strings.TrimSuffix(s.Issuer, "/")+"/.well-known/openid-configuration", &found); {
	case err != nil:
		return "", err
	case found.Issuer != s.Issuer:
		return "", fmt.Errorf("the provider calls itself %.200q, and --oidc-issuer must be exactly that", found.Issuer)
	case isHTTPS(s.Issuer) && !isHTTPS(found.Keys):
		return "", errors.New("the provider's jwks_uri is not https")
	}
	return found.Keys, checkURL("the provider's jwks_uri", found.Keys)
}

func (v *Verifier) get(ctx context.Context, address string, document any) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return err
	}
	resp, err := v.client.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answers %d", address, resp.StatusCode)
	}
	if err := json.NewDecoder(io.LimitReader(resp.Body, maxDocumentBytes)).Decode(document); err != nil {
		return fmt.Errorf("%s: %w", address, err)
	}
	return nil
}

func isHTTPS(address string) bool { return strings.HasPrefix(address, "https://") }

// checkURL insists on TLS, since whoever could change the keys on their way could log in as anyone.
func checkURL(what, address string) error {
	if u, err := url.Parse(address); err == nil && u.Host != "" && u.User == nil {
		ip, _ := netip.ParseAddr(u.Hostname())
		if isHTTPS(address) || u.Scheme == "http" && (ip.IsLoopback() || u.Hostname() == "localhost") {
			return nil
		}
	}
	return fmt.Errorf("%s must be an https:// address with no password in it, or an http:// one on this machine", what)
}

func checkRedirect(to *http.Request, earlier []*http.Request) error {
	if len(earlier) > maxRedirects || to.URL.Scheme != "https" {
		return errors.New("redirected too often, or to an address that is not https")
	}
	return nil
}
