package auth

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/subtle"
	"encoding/base64"
	"strings"

	"github.com/xdg-go/scram"

	"driftlog/internal/audit"
	"driftlog/internal/format"
)

// A scramLogin is one exchange of RFC 5802.
type scramLogin struct {
	guard     *Guard
	mechanism int8
	host      string
	talk      *scram.ServerConversation

	// Known after the first message.
	credential       format.Credential
	exists           bool
	user             string
	first, challenge string
}

func (g *Guard) scramLogin(mechanism int8, host string) Login {
	l := &scramLogin{guard: g, mechanism: mechanism, host: host}
	server, _ := hashes[mechanism].NewServer(l.lookUp) // it cannot fail
	l.talk = server.NewConversation()
	return l.step
}

func (l *scramLogin) lookUp(user string) (scram.StoredCredentials, error) {
	l.user = user
	policy := l.guard.config.Policy()
	decoy := l.guard.decoy(policy, user, l.mechanism) // in either case, to take the same time
	if l.credential, l.exists = policy.credential(user, l.mechanism); !l.exists {
		l.credential = decoy
	}
	return scram.StoredCredentials{
		KeyFactors: scram.KeyFactors{Salt: string(l.credential.Salt), Iters: int(l.credential.Iterations)},
		StoredKey:  l.credential.StoredKey, ServerKey: l.credential.ServerKey,
	}, nil
}

// step hides the library's errors, which quote the message.
func (l *scramLogin) step(ctx context.Context, message []byte) (_ []byte, session *Session, err error) {
	defer func() {
		if err != nil {
			l.guard.noteFailure(l.user, l.host, audit.ViaKafka, err)
		}
	}()
	if l.challenge != "" { // so this is the proof
		tell, err := l.guard.brake.await(ctx, l.user, l.host)
		if err != nil {
			return nil, nil, err
		}
		defer func() { tell(session == nil) }()
	}
	reply, err := l.talk.Step(string(message))
	if err == nil && !l.talk.Done() {
		l.first, l.challenge = string(message), reply
		return []byte(reply), nil, nil
	}
	proven := err == nil && l.talk.Valid()
	if !proven && l.challenge != "" {
		reply, proven = l.checkDoubledNonce(string(message))
	}
	if user := l.credential.User; !proven || !l.exists || cmp.Or(l.talk.AuthzID(), user) != user {
		return nil, nil, ErrLoginFailed
	}
	return []byte(reply), l.guard.sessionFor(l.host, l.credential), nil
}

// checkDoubledNonce is the last step for librdkafka before 2.6.1, and so for most copies of kcat.
// It sends its own nonce again before the one that it should echo. The proof is as good as ever,
// but it covers the mistake, so the message cannot be repaired for the library.
func (l *scramLogin) checkDoubledNonce(final string) (reply string, proven bool) {
	bare, plainHeader := strings.CutPrefix(l.first, "n,,")
	_, ownNonce, _ := strings.Cut(bare, ",r=")
	wholeNonce, _, _ := strings.Cut(strings.TrimPrefix(l.challenge, "r="), ",")
	signed := "c=biws,r=" + ownNonce + wholeNonce
	encodedProof, doubled := strings.CutPrefix(final, signed+",p=")
	key, err := base64.StdEncoding.DecodeString(encodedProof)
	if !plainHeader || !doubled || err != nil || len(key) != len(l.credential.StoredKey) {
		return "", false
	}
	hash, exchange := hashes[l.mechanism], bare+","+l.challenge+","+signed
	subtle.XORBytes(key, key, sign(hash, l.credential.StoredKey, exchange))
	reply = "v=" + base64.StdEncoding.EncodeToString(sign(hash, l.credential.ServerKey, exchange))
	return reply, hmac.Equal(digestOf(hash, key), l.credential.StoredKey)
}
