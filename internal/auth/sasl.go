package auth

import (
	"cmp"
	"context"
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/xdg-go/scram"

	"driftlog/internal/format"
)

// The SASL mechanisms.
const (
	ScramSHA256 = "SCRAM-SHA-256"
	ScramSHA512 = "SCRAM-SHA-512"
	Plain       = "PLAIN"
)

// ScramMechanisms has the kind of credential that each SCRAM mechanism uses.
var ScramMechanisms = map[string]int8{ScramSHA256: SHA256, ScramSHA512: SHA512}

// ParseMechanism takes a mechanism's name in either case.
func ParseMechanism(name string) (string, error) {
	mechanism := strings.ToUpper(name)
	if mechanism != Plain && ScramMechanisms[mechanism] == 0 {
		return "", fmt.Errorf("%q is not scram-sha-512, scram-sha-256 or plain", name)
	}
	return mechanism, nil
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
	}
	return g.scramLogin(ScramMechanisms[mechanism], host)
}

// plainLogin follows RFC 4616. Nobody may act as someone else.
func (g *Guard) plainLogin(host string) Login {
	return func(ctx context.Context, message []byte) ([]byte, *Session, error) {
		actAs, rest, _ := strings.Cut(string(message), "\x00")
		user, password, whole := strings.Cut(rest, "\x00")
		if !whole || password == "" || actAs != "" && actAs != user {
			return nil, nil, ErrLoginFailed
		}
		session, err := g.ByPassword(ctx, user, password, host)
		return nil, session, err
	}
}

func (g *Guard) scramLogin(mechanism int8, host string) Login {
	var credential format.Credential
	var exists bool
	server, _ := hashes[mechanism].NewServer(func(user string) (scram.StoredCredentials, error) { // it cannot fail
		policy := g.config.Policy()
		decoy := g.decoy(policy, user, mechanism) // in either case, to take the same time
		if credential, exists = policy.credential(user, mechanism); !exists {
			credential = decoy
		}
		return scram.StoredCredentials{
			KeyFactors: scram.KeyFactors{Salt: string(credential.Salt), Iters: int(credential.Iterations)},
			StoredKey:  credential.StoredKey, ServerKey: credential.ServerKey,
		}, nil
	})
	talk := server.NewConversation()
	return func(_ context.Context, message []byte) ([]byte, *Session, error) {
		reply, err := talk.Step(string(message))
		switch {
		case err == nil && !talk.Done():
			return []byte(reply), nil, nil
		case err == nil && talk.Valid() && exists && cmp.Or(talk.AuthzID(), credential.User) == credential.User:
			return []byte(reply), g.sessionFor(credential, host), nil
		}
		return nil, nil, ErrLoginFailed // the library's errors quote the message
	}
}

// decoy is a credential for a user who has none, so that the exchange fails only at the proof, as
// it does for a wrong password. It is shaped like a real one, and is the same every time.
func (g *Guard) decoy(policy *Policy, user string, mechanism int8) format.Credential {
	model, found := policy.credentials.Min()
	if !found {
		model = format.Credential{Iterations: minIterations, Salt: make([]byte, saltBytes)}
	}
	salt, err := hkdf.Key(sha256.New, g.config.Secret(), nil, fmt.Sprintf("decoy salt %d %s", mechanism, user), len(model.Salt))
	if err != nil {
		panic("auth: a stored salt is too long: " + err.Error())
	}
	noKey := make([]byte, hashes[mechanism]().Size())
	return format.Credential{Iterations: model.Iterations, Salt: salt, StoredKey: noKey, ServerKey: noKey}
}
