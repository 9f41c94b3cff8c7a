package auth

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/xdg-go/scram"
	"golang.org/x/sync/semaphore"

	"driftlog/internal/audit"
	"driftlog/internal/format"
	"driftlog/internal/oidc"
)

const (
	// coresPerHasher leaves most of a node to its clients while strangers guess passwords.
	coresPerHasher = 4
	// failureDelay is how long any wrong password takes, whatever was done to check it.
	failureDelay = 100 * time.Millisecond
	// maxKnownPasswords bounds those that can be checked again without hashing.
	maxKnownPasswords = 1 << 16
)

// ErrLoginFailed is all that a client learns, whether its name, password or message was wrong.
var ErrLoginFailed = errors.New("authentication failed: wrong user name or password")

// Config is how a Guard authenticates.
type Config struct {
	// Policy returns the newest that the node has. It is called for every request.
	Policy func() *Policy
	// Mechanisms are the SASL mechanisms on offer. With none, only certificates count.
	Mechanisms []string
	// Tokens is set if OAuthBearer is among them, and only then.
	Tokens *oidc.Verifier
	// SuperUsers are the principals in the node's flags. They count only while the cluster's security is not recorded.
	SuperUsers []string
	// Secret is the same on every node, so that all of them make up the same salt for an unknown user.
	Secret func() []byte
	// Trusts reports whether a client CA is still in the node's file. It is needed only for sessions by certificate.
	Trusts func(CAKey) bool
	// FailedOverHTTP is told the address of each visitor whose password or token is not taken. It may be nil.
	FailedOverHTTP func(host string)
	// Audit is told of failed logins and of denials.
	Audit *audit.Log
}

// A Guard admits clients. A nil one means that authentication is off.
type Guard struct {
	config  Config
	hashers *semaphore.Weighted
	brake   *brake

	knownKey string
	mu       sync.Mutex
	// known has a keyed digest of each right password that has been seen, by its credential's stored key.
	known map[string]string
}

func NewGuard(config Config) *Guard {
	return &Guard{
		config: config, brake: newBrake(), knownKey: rand.Text(), known: map[string]string{},
		hashers: semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)/coresPerHasher))),
	}
}

// Mechanisms are the SASL mechanisms on offer.
func (g *Guard) Mechanisms() []string {
	if g == nil {
		return nil
	}
	return g.config.Mechanisms
}

// ByCertificate returns nil unless the handshake verified a client's certificate. As in Kafka,
// the principal is the certificate's whole subject.
func (g *Guard) ByCertificate(state *tls.ConnectionState, host string) *Session {
	if state == nil || len(state.VerifiedChains) == 0 {
		return nil
	}
	certificate := state.VerifiedChains[0][0]
	who, named := certificateIdentity(certificate, host)
	if !named {
		return nil
	}
	return &Session{guard: g, who: who, chains: chainsOf(state.VerifiedChains)}
}

// ByPassword checks a password against the user's SCRAM credentials. It returns ErrLoginFailed,
// or another error if there was no turn to check it in time.
func (g *Guard) ByPassword(ctx context.Context, user, password, host string) (*Session, error) {
	tell, err := g.brake.await(ctx, user, host)
	if err != nil {
		return nil, err
	}
	delay := time.NewTimer(failureDelay)
	defer delay.Stop()
	policy := g.config.Policy()
	credentials := g.inForce(policy, user)
	guessed := all(credentials, g.knowsAny) // unless it is the known one
	if all(credentials, func(c format.Credential) bool { return g.knows(c, password) }) {
		tell(false)
		return g.sessionFor(host, credentials...), nil
	}
	// A guesser need not wait for the hash to learn that this is not the known password. A crowd of new clients has no known one.
	if guessed {
		tell(true)
	}
	if err := g.hashers.Acquire(ctx, 1); err != nil {
		if !guessed {
			tell(false)
		}
		return nil, err
	}
	right := g.hashAndCompare(policy, credentials, password)
	g.hashers.Release(1)
	if !guessed {
		tell(!right)
	}
	if !right {
		<-delay.C
		return nil, ErrLoginFailed
	}
	return g.sessionFor(host, credentials...), nil
}

// noteFailure names the user only if there is one, since people type passwords into the name.
func (g *Guard) noteFailure(user, host, via string, err error) {
	actor, reason := audit.Actor{Host: host, Via: via}, "no such user"
	if g.config.Policy().credentialsOf(user) != nil {
		actor.Principal, reason = userPrefix+user, "wrong password"
	}
	if !errors.Is(err, ErrLoginFailed) {
		reason = "too many logins"
	}
	g.config.Audit.Note(context.Background(), audit.FailedLogin(actor, reason))
}

// ReasonCertificate is for the record of a login that [RefusedCertificate] is true of.
const ReasonCertificate = "no trusted certificate"

// RefusedCertificate reports whether a TLS handshake failed over the client's certificate, or the lack of one.
func RefusedCertificate(handshake error) bool {
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](handshake)
	return untrusted || handshake != nil && strings.Contains(handshake.Error(), "client didn't provide a certificate") // which has no type
}

// inForce is the credentials that a password must fit: those of the SCRAM mechanisms on offer, or all if none is.
// Kafka's tools change one and leave the other as it was, so a password that fits only one may have been replaced.
func (g *Guard) inForce(policy *Policy, user string) []format.Credential {
	s256, s512 := slices.Contains(g.config.Mechanisms, ScramSHA256), slices.Contains(g.config.Mechanisms, ScramSHA512)
	return slices.DeleteFunc(policy.credentialsOf(user), func(c format.Credential) bool {
		return s256 != s512 && s256 != (c.Mechanism == SHA256)
	})
}

// all is false of no credentials.
func all(credentials []format.Credential, holds func(format.Credential) bool) bool {
	return len(credentials) > 0 && !slices.ContainsFunc(credentials, func(c format.Credential) bool { return !holds(c) })
}

func (g *Guard) hashAndCompare(policy *Policy, credentials []format.Credential, password string) bool {
	if first, found := policy.credentials.Min(); found && len(credentials) == 0 {
		all(g.inForce(policy, first.User), func(c format.Credential) bool { return fits(c, "") }) // an unknown user costs what a known one does
	}
	return all(credentials, func(c format.Credential) bool {
		// Clients that share a password queue together, and only the first needs to hash it.
		right := g.knows(c, password) || fits(c, password)
		if right {
			g.learn(c, password)
		}
		return right
	})
}

func fits(c format.Credential, password string) bool {
	salted, err := saltPassword(c.Mechanism, password, c.Salt, c.Iterations)
	storedKey, _ := keysOf(c.Mechanism, salted)
	return err == nil && hmac.Equal(storedKey, c.StoredKey)
}

func (g *Guard) digest(c format.Credential, password string) string {
	return string(sign(scram.SHA256, sign(scram.SHA256, c.StoredKey, g.knownKey), password))
}

func (g *Guard) knows(c format.Credential, password string) bool {
	digest := g.digest(c, password)
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.known[string(c.StoredKey)] == digest
}

func (g *Guard) knowsAny(c format.Credential) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.known[string(c.StoredKey)] != ""
}

func (g *Guard) learn(c format.Credential, password string) {
	digest := g.digest(c, password)
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.known) == maxKnownPasswords {
		clear(g.known)
	}
	g.known[string(c.StoredKey)] = digest
}
