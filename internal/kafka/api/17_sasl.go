// SaslHandshake, v0 and v1, and SaslAuthenticate, v0 to v2. After a v0 handshake the exchange is
// in bare frames, with no header and no way to tell of an error.
//
// Only a token gives a session a lifetime, and lets it be renewed (KIP-368). The check of deadlines ends any other when its password is gone.

package api

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/kafka/transport"
	"driftlog/internal/oidc"
)

const (
	// A stranger is a client that has not yet proved who it is. Its frames fit the inbox, but for a token.
	maxStrangerFrameBytes = transport.InboxBytes / 2
)

var (
	errOutOfTurn = errors.New("a SASL request out of turn")
	errLapsed    = errors.New("its token has expired, and it has not logged in again")
)

// A login is how far a connection has come with SASL. It is the reader's own.
type login struct {
	begun bool
	bare  bool
	step  auth.Login // nil unless the exchange is under way
	// byToken says that its message may be large.
	byToken bool
}

func (l login) maxFrameBytes() int {
	if l.byToken {
		return maxStrangerFrameBytes + oidc.MaxTokenBytes
	}
	return maxStrangerFrameBytes
}

// screenLapsed lets a connection whose token has expired do nothing but bring another.
func (c *conn) screenLapsed(key kmsg.Key) error {
	if left, byToken := c.caller.Load().Lifetime(); byToken && left <= 0 && key != kmsg.SASLHandshake && key != kmsg.SASLAuthenticate {
		return errLapsed
	}
	return nil
}

// screenStranger decides whether to read a frame from a connection that has no session.
func (c *conn) screenStranger(key kmsg.Key, frameBytes int) error {
	if c.server.nodes.HasLedAway() {
		return errors.New("this node has lost the store and its peers, and so cannot know who has been shut out")
	}
	if secured := c.TLS(); secured != nil && !c.login.begun {
		if session := c.server.config.Guard.ByCertificate(secured, c.Host()); session != nil {
			c.admit(session)
			return nil
		}
	}
	switch {
	case key != kmsg.ApiVersions && key != kmsg.SASLHandshake && key != kmsg.SASLAuthenticate:
		c.noteFailedLogin("a request before any login")
		return fmt.Errorf("%s before authentication; is the client set up for SASL?", key.Name())
	case frameBytes > c.login.maxFrameBytes(), frameBytes > maxStrangerFrameBytes && key != kmsg.SASLAuthenticate:
		return fmt.Errorf("a frame of %d bytes before authentication", frameBytes)
	}
	return nil
}

// admit gives the connection its session. A door that is not trusted cannot win its client a right, but its word is enough to deny one.
func (c *conn) admit(session *auth.Session) {
	if session != c.caller.Load() { // a renewal ends in the same one
		session.AlsoDenyAt(c.client.Machine())
		c.caller.Store(session)
	}
}

// settleCaller rules SASL out once a certificate has let a request in. So a request has one caller from its start to its answer.
func (c *conn) settleCaller(key kmsg.Key) {
	if c.server.config.Guard != nil && c.caller.Load() != nil && key != kmsg.ApiVersions && key != kmsg.SASLHandshake {
		c.login.begun = true
	}
}

// loggingIn is inOrder for a stranger, who must not hold the server's memory while it waits.
func loggingIn[Request kmsg.Request](handle func(*Server, *call, Request)) handler {
	h := decoding(func(s *Server, c *call, req Request) {
		c.LowerCharge(transport.CallBytes)
		handle(s, c, req)
	})
	// A token does not fit the inbox, and so has its memory for as long as a stranger takes to send it. The worst of decoding is over in a moment.
	h.cost = func(frameBytes int) int {
		if maxStrangerFrameBytes < frameBytes && frameBytes <= (login{byToken: true}).maxFrameBytes() {
			return goroutineBytes + 2*transport.FrameCost(frameBytes)
		}
		return decodedCost(frameBytes)
	}
	return h
}

func (s *Server) saslHandshake(c *call, req *kmsg.SASLHandshakeRequest) {
	conn, resp := c.conn, &kmsg.SASLHandshakeResponse{SupportedMechanisms: s.config.Guard.Mechanisms()}
	switch step, renewal := s.config.Guard.BeginLogin(req.Mechanism, conn.Host()), c.caller().BeginRenewal(req.Mechanism); {
	case renewal != nil && req.Version > 0:
		conn.login.step = renewal
	case conn.login.begun:
		resp.ErrorCode = kerr.IllegalSaslState.Code
	case step == nil:
		conn.noteFailedLogin("the mechanism is not on offer")
		resp.ErrorCode = kerr.UnsupportedSaslMechanism.Code
	default:
		conn.login = login{begun: true, bare: req.Version == 0, step: step, byToken: req.Mechanism == auth.OAuthBearer}
		conn.caller.Store(nil) // as in Kafka, SASL counts and a certificate then does not
	}
	c.reply(resp)
}

func (s *Server) saslAuthenticate(c *call, req *kmsg.SASLAuthenticateRequest) {
	conn, resp := c.conn, kmsg.NewPtrSASLAuthenticateResponse()
	var err error
	switch resp.SASLAuthBytes, err = conn.stepLogin(req.SASLAuthBytes); {
	case errors.Is(err, errOutOfTurn):
		resp.ErrorCode, resp.ErrorMessage = kerr.IllegalSaslState.Code, new(err.Error())
	case errors.Is(err, oidc.ErrExpired) && c.caller() != nil: // a client that has stood still is about to have a new one
		conn.Drop("renewed with an expired token")
	case errors.Is(err, auth.ErrLoginFailed):
		resp.ErrorCode, resp.ErrorMessage = kerr.SaslAuthenticationFailed.Code, new(err.Error())
	case errors.Is(err, errInDoubt):
		conn.Drop(reasonInDoubt)
	case err != nil:
		// Clients give up on any error code here, but try again after a closed connection.
		conn.Drop(auth.WhyUnjudged(err))
	case c.caller() != nil:
		c.request().NoteLogin()
		if left, byToken := c.caller().Lifetime(); byToken {
			resp.SessionLifetimeMillis = min(max(left.Milliseconds(), 1), math.MaxInt32) // clients work it out in nanoseconds
		}
	}
	c.reply(resp)
	if err != nil && (conn.caller.Load() == nil || err != errOutOfTurn) {
		conn.Finish()
	}
}

// stepLogin holds the connection back, so that no request is read before the outcome is known.
func (c *conn) stepLogin(message []byte) ([]byte, error) {
	s := c.server
	if c.login.step == nil {
		return nil, errOutOfTurn
	}
	patience := auth.LoginTimeout
	if c.caller.Load() == nil {
		patience -= s.now() - c.accepted
	}
	ctx, cancel := context.WithTimeout(s.ctx, patience)
	defer cancel()
	reply, session, err := c.login.step(ctx, message)
	if session != nil || err != nil {
		c.login = login{begun: true}
	}
	if session != nil { // a renewal that fails leaves the requests in flight their caller
		c.admit(session)
		c.countForUser()
	}
	if errors.Is(err, auth.ErrLoginFailed) {
		if s.backend.Access.InDoubt() { // the password may be a new one, and clients give up when they are told that it is wrong
			err = errInDoubt
		}
		// The name is left out, since people type passwords into it.
		s.transport.CountDropped("authentication failed")
		s.transport.Warn("a client failed to authenticate", "client", c.Host())
	}
	return reply, err
}

func (l login) planBare(frameBytes int) (transport.Plan, error) {
	if frameBytes > l.maxFrameBytes() {
		return transport.Plan{}, errors.New("a SASL message is too large")
	}
	return transport.Plan{Cost: transport.CallBytes + transport.FrameCost(frameBytes)}, nil
}

// stepBareLogin answers one bare frame.
func (c *call) stepBareLogin() {
	message := bytes.Clone(c.Frame())
	c.FreeFrame()
	c.LowerCharge(transport.CallBytes)
	if reply, err := c.conn.stepLogin(message); err != nil {
		c.conn.Close()
	} else {
		c.EndReply(append(c.BeginReply(), reply...), nil)
	}
	c.Answer()
}
