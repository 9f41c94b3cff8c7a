package auth

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"
)

// LoginTimeout is how long a client has to say who it is, with its TLS handshake and its wait for a turn to have its password hashed.
const LoginTimeout = 10 * time.Second

type sessionKey struct{}

// SessionOf is the client of a request that came through [Guard.Protect], and otherwise nil.
func SessionOf(ctx context.Context) *Session {
	session, _ := ctx.Value(sessionKey{}).(*Session)
	return session
}

// Protect lets through only requests with a user's password or a client's certificate. Browsers
// send those unasked, so it also refuses changes that come from another site's page.
func (g *Guard) Protect(next http.Handler) http.Handler {
	return http.NewCrossOriginProtection().Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch session, err := g.byRequest(r); {
		case err == nil:
			next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), sessionKey{}, session)))
		case errors.Is(err, ErrLoginFailed):
			w.Header().Set("WWW-Authenticate", `Basic realm="driftlog", charset="UTF-8"`)
			http.Error(w, err.Error(), http.StatusUnauthorized)
		default:
			http.Error(w, "too many clients are logging in", http.StatusServiceUnavailable)
		}
	}))
}

// Require is Protect for a handler that needs one operation on one resource.
func (g *Guard) Require(op Operation, resource Resource, next http.Handler) http.Handler {
	return g.Protect(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if session := SessionOf(r.Context()); !session.Allows(op, resource) {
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
	if user, password, given := r.BasicAuth(); given && len(g.Mechanisms()) > 0 {
		ctx, cancel := context.WithTimeout(r.Context(), LoginTimeout)
		defer cancel()
		session, err := g.ByPassword(ctx, user, password, host)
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
