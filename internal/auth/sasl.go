package auth

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"driftlog/internal/audit"
)

// The SASL mechanisms.
const (
	ScramSHA256 = "SCRAM-SHA-256"
	ScramSHA512 = "SCRAM-SHA-512"
	Plain       = "PLAIN"
	OAuthBearer = "OAUTHBEARER"
)

// ScramMechanisms has the kind of credential that each SCRAM mechanism uses.
var ScramMechanisms = map[string]int8{ScramSHA256: SHA256, ScramSHA512: SHA512}

// ParseMechanism takes a mechanism's name in either case.
func ParseMechanism(name string) (string, error) {
	mechanism := strings.ToUpper(name)
	if mechanism != Plain && mechanism != OAuthBearer && ScramMechanisms[mechanism] == 0 {
		return "", fmt.Errorf("%q is not scram-sha-512, scram-sha-256, plain or oauthbearer", name)
	}
	return mechanism, nil
}

// TakesPasswords reports whether any of the mechanisms does.
func TakesPasswords(mechanisms []string) bool {
	return slices.ContainsFunc(mechanisms, func(mechanism string) bool { return mechanism != OAuthBearer })
}

// A Login is one SASL exchange. It takes the client's next message and returns the reply, and
// with the last reply a session. Its errors are those of [Guard.ByPassword].
type Login func(ctx context.Context, message []byte) (reply []byte, session *Session, err error)

// BeginLogin returns nil if the mechanism is not on offer.
func (g *Guard) BeginLogin(mechanism, host string) Login {
	switch {
	case !slices.Contains(g.Mechanisms(), mechanism):
		return nil
	case mechanism == Plain:
		return g.plainLogin(host)
	case mechanism == OAuthBearer:
		return g.bearerLogin(host, nil)
	}
	return g.scramLogin(ScramMechanisms[mechanism], host)
}

// plainLogin follows RFC 4616. Nobody may act as someone else.
func (g *Guard) plainLogin(host string) Login {
	return func(ctx context.Context, message []byte) (_ []byte, session *Session, err error) {
		actAs, rest, _ := strings.Cut(string(message), "\x00")
		user, password, whole := strings.Cut(rest, "\x00")
		defer func() {
			if err != nil {
				g.noteFailure(user, host, audit.ViaKafka, err)
			}
		}()
		if !whole || password == "" || actAs != "" && actAs != user {
			return nil, nil, ErrLoginFailed
		}
		session, err = g.ByPassword(ctx, user, password, host)
		return nil, session, err
	}
}
