package auth

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"driftlog/internal/audit"
)

// LoginTimeout is how long a client has to say who it is, with its TLS handshake and its wait for a turn to have its password hashed.
const LoginTimeout = 10 * time.Second

type sessionKey struct{}

// SessionOf is the client of a request that came through [Guard.Protect], and otherwise nil.
func SessionOf(ctx context.Context) *Session {
	session, _ := ctx.Value(sessionKey{}).(*Session)
	return session
}

// Protect lets through only requests with a user's password or token, or a client's certificate. Browsers
// send those unasked, so it also refuses changes that come from another site's page.
func (g *Guard) Protect(next http.Handler) http.Handler {
	return http.NewCrossOriginProtection().Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch session, err := g.byRequest(r); {
		case err == nil:
			if session != Unrestricted {
				session.via = audit.ViaHTTP
			}
			host, _, _ := net.SplitHostPort(r.RemoteAddr)
			ctx := audit.By(r.Context(), audit.Actor{Principal: session.Principal(), Host: host, Via: audit.ViaHTTP})
			next.ServeHTTP(w, r.WithContext(context.WithValue(ctx, sessionKey{}, session)))
		case errors.Is(err, ErrLoginFailed):
			w.Header().Set("WWW-Authenticate", `Basic realm="driftlog", charset="UTF-8"`)
			http.Error(w, err.Error(), http.StatusUnauthorized)
		default:
			http.Error(w, WhyUnjudged(err), http.StatusServiceUnavailable)
		}
	}))
}

// Require is Protect for a handler that needs one operation on one resource.
func (g *Guard) Require(op Operation, resource Resource, next http.Handler) http.Handler {
	return g.Protect(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if session := SessionOf(r.Context()); !session.Authorize(op, resource) {
			http.Error(w, fmt.Sprintf("%s needs %v on %v %s", session.Principal(), op, resource.Type, resource.Name), http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	}))
}

func (g *Guard) byRequest(r *http.Request) (*Session, error) {
	if g == nil {
		return Unrestricted, nil
	}
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	if session, err := g.byHeader(r, host); session != nil || err != nil {
		if err != nil && g.config.FailedOverHTTP != nil {
			g.config.FailedOverHTTP(host)
		}
		return session, err
	}
	if session := g.ByCertificate(r.TLS, host); session != nil && !session.Ended(time.Now()) {
		return session, nil
	}
	return nil, ErrLoginFailed
}

// byHeader returns nothing if the request has no password or token of a kind that the node takes.
func (g *Guard) byHeader(r *http.Request, host string) (session *Session, err error) {
	ctx, cancel := context.WithTimeout(r.Context(), LoginTimeout)
	defer cancel()
	if token, given := bearerOf(r.Header.Get("Authorization")); given && g.config.Tokens != nil {
		return g.byToken(ctx, token, "", audit.Actor{Host: host, Via: audit.ViaHTTP})
	}
	if user, password, given := r.BasicAuth(); given && TakesPasswords(g.Mechanisms()) {
		if session, err = g.ByPassword(ctx, user, password, host); err != nil {
			g.noteFailure(user, host, audit.ViaHTTP, err)
		}
	}
	return session, err
}
