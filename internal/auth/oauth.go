package auth

import (
	"context"
	"errors"
	"strings"
	"time"

	"driftlog/internal/audit"
	"driftlog/internal/oidc"
)

// renewalGrace is how long a connection outlasts its token. It is served nothing meanwhile, but may get the answers that it waits
// for, and log in again. Clients do that only when they next have something to ask.
const renewalGrace = 10 * time.Minute

// A tokenRefusal is an [ErrLoginFailed] with a reason. Those tell a client only what is in its own token.
type tokenRefusal struct{ oidc.Refusal }

func (r tokenRefusal) Error() string        { return "authentication failed: " + string(r.Refusal) }
func (r tokenRefusal) Is(target error) bool { return target == ErrLoginFailed }
func (r tokenRefusal) Unwrap() error        { return r.Refusal }

const errOtherUser oidc.Refusal = "the token is another user's"

// byToken returns an ErrLoginFailed, or another error if the token cannot be judged just now. It must be for a given user, unless that is empty.
func (g *Guard) byToken(ctx context.Context, token, onlyFor string, from audit.Actor) (*Session, error) {
	user, expires, err := g.config.Tokens.Verify(ctx, token)
	if err == nil && onlyFor != "" && user != onlyFor {
		from.Principal, err = userPrefix+user, errOtherUser
	}
	if err == nil {
		s := &Session{guard: g, who: userIdentity(user, from.Host)}
		s.tokenExpires.Store(&expires)
		return s, nil
	}
	g.config.Audit.Note(context.Background(), audit.FailedLogin(from, err.Error()))
	if refusal, is := errors.AsType[oidc.Refusal](err); is {
		err = tokenRefusal{refusal}
	}
	return nil, err
}

// bearerLogin follows RFC 7628, but fails at once instead of sending a challenge first. Some clients take that challenge for success.
func (g *Guard) bearerLogin(host string, renewed *Session) Login {
	return func(ctx context.Context, message []byte) ([]byte, *Session, error) {
		token, actAs := parseBearer(string(message))
		if renewed != nil {
			actAs = renewed.User()
		}
		session, err := g.byToken(ctx, token, actAs, audit.Actor{Host: host, Via: audit.ViaKafka})
		if err != nil || renewed == nil {
			return nil, session, err
		}
		renewed.tokenExpires.Store(session.tokenExpires.Load())
		return nil, renewed, nil
	}
}

var saslName = strings.NewReplacer("=2C", ",", "=3D", "=")

// parseBearer skips extensions (KIP-342). The token is empty if the message has none.
func parseBearer(message string) (token, actAs string) {
	fields := strings.Split(message, "\x01")
	header := strings.Split(fields[0], ",")
	if len(header) != 3 || header[0] != "n" && header[0] != "y" {
		return "", ""
	}
	for _, field := range fields[1:] {
		if value, is := strings.CutPrefix(field, "auth="); is {
			token, _ = bearerOf(value)
		}
	}
	return token, saslName.Replace(strings.TrimPrefix(header[1], "a="))
}

func bearerOf(authorization string) (token string, is bool) {
	if scheme, token, _ := strings.Cut(authorization, " "); strings.EqualFold(scheme, "Bearer") {
		return strings.TrimSpace(token), true
	}
	return "", false
}

// BeginRenewal is for a client that logs in again on its connection (KIP-368). It returns nil unless both logins are by token.
// The exchange ends in the same session, which then lasts as long as the new token.
func (s *Session) BeginRenewal(mechanism string) Login {
	if _, byToken := s.Lifetime(); !byToken || mechanism != OAuthBearer {
		return nil
	}
	return s.guard.bearerLogin(s.who.host, s)
}

// Lifetime is how long it is until the session's token expires.
func (s *Session) Lifetime() (left time.Duration, byToken bool) {
	if s == nil || s.tokenExpires.Load() == nil {
		return 0, false
	}
	return time.Until(*s.tokenExpires.Load()), true
}

// WhyUnjudged is for a login's error that is not [ErrLoginFailed].
func WhyUnjudged(err error) string {
	if errors.Is(err, oidc.ErrUnavailable) {
		return oidc.ErrUnavailable.Error()
	}
	return "too many logins"
}
