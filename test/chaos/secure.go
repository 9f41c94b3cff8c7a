package chaos

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"net"
	"net/url"
	"os/exec"
	"strings"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/sasl"
	"github.com/xdg-go/scram"

	"driftlog/internal/auth"
	"driftlog/internal/auth/localca"
	"driftlog/test/chaos/history"
	"driftlog/test/clients"
)

// secureUser is no super user, so that every request is held to the ACLs.
const secureUser = "chaos"

// security is what a run's clients need for TLS and SCRAM. With a nil one they use neither.
type security struct {
	ca       *localca.CA
	node     localca.Issued
	password string
	user     *scram.Client
}

func newSecurity(dir string) (s *security, nodeFlags []string, err error) {
	ca, err := localca.New(dir)
	if err != nil {
		return nil, nil, err
	}
	node, err := ca.Issue("node")
	if err != nil {
		return nil, nil, err
	}
	password := rand.Text()
	user, err := scram.SHA512.NewClient(secureUser, password, "")
	return &security{ca, node, password, user}, []string{"--tls-cert", node.File, "--tls-key", node.File, "--sasl", auth.ScramSHA512}, err
}

// admitClients puts the user and its ACLs in the bucket, before any node starts.
func (r *rig) admitClients() error {
	if r.security == nil {
		return nil
	}
	commands := [][]string{
		{"user", "set", secureUser, "--password-stdin"},
		{"acl", "allow", secureUser, "--prefixed", "--topic", r.nameOf(""), "--group", r.nameOf(""), "--operation", "all"},
		{"acl", "allow", secureUser, "--cluster", "--operation", "describe"},
	}
	if r.has(history.Transactions) {
		commands = append(commands, []string{"acl", "allow", secureUser, "--prefixed", "--transactional-id", r.nameOf(""), "--operation", "all"})
	}
	for _, args := range commands {
		cmd := exec.CommandContext(r.life, cmp.Or(r.config.OlderBinary, r.Store.Binary), append(args, "--store", r.StoreURL, "--s3-endpoint", r.StoreEndpoint)...)
		cmd.Env, cmd.Stdin = r.Environment("operator"), strings.NewReader(r.security.password)
		if output, err := cmd.CombinedOutput(); err != nil {
			return fmt.Errorf("%v: %w: %s", args, err, output)
		}
	}
	return nil
}

func (s *security) encrypt(conn net.Conn) net.Conn {
	if s == nil {
		return conn
	}
	config := s.ca.ClientConfig()
	config.ServerName = "localhost"
	return tls.Client(conn, config)
}

// decrypt lets a proxy pass for its node, since it must read what other people's clients commit.
func (s *security) decrypt(conn net.Conn) net.Conn {
	if s == nil {
		return conn
	}
	return tls.Server(conn, &tls.Config{Certificates: []tls.Certificate{s.node.Certificate}})
}

// A login derives its key from the password once for all connections. franz-go's does so for each, which was a quarter of the rig's work.
type login struct{ user *scram.Client }

func (login) Name() string { return auth.ScramSHA512 }

func (l login) Authenticate(context.Context, string) (sasl.Session, []byte, error) {
	talk := loginTalk{l.user.NewConversation()}
	_, first, err := talk.Challenge(nil)
	return talk, first, err
}

type loginTalk struct{ *scram.ClientConversation }

func (t loginTalk) Challenge(challenge []byte) (done bool, answer []byte, err error) {
	text, err := t.Step(string(challenge))
	return t.Done(), []byte(text), err
}

func (s *security) options() []kgo.Opt {
	if s == nil {
		return nil
	}
	return []kgo.Opt{kgo.SASL(login{s.user})}
}

func (s *security) settings(client clients.Client) clients.Settings {
	if s == nil {
		return clients.Settings{}
	}
	return client.WithPassword(s.ca.File, auth.ScramSHA512, secureUser, s.password)
}

func (s *security) httpURL(address, path string) string {
	page := url.URL{Scheme: "http", Host: address, Path: path}
	if s != nil {
		page.User = url.UserPassword(secureUser, s.password)
	}
	return page.String()
}

// logIn authenticates a probe's connection.
func (s *security) logIn(ctx context.Context, conn net.Conn) error {
	if s == nil {
		return nil
	}
	talk, message, err := login{s.user}.Authenticate(ctx, "")
	if err == nil {
		_, err = roundTrip(conn, &kmsg.SASLHandshakeRequest{Version: 1, Mechanism: auth.ScramSHA512})
	}
	for done := false; err == nil && !done; {
		var response kmsg.Response
		if response, err = roundTrip(conn, &kmsg.SASLAuthenticateRequest{Version: 2, SASLAuthBytes: message}); err != nil {
			return err
		}
		answer := response.(*kmsg.SASLAuthenticateResponse)
		if err = kerr.ErrorForCode(answer.ErrorCode); err == nil {
			done, message, err = talk.Challenge(answer.SASLAuthBytes)
		}
	}
	return err
}

func roundTrip(conn net.Conn, request kmsg.Request) (kmsg.Response, error) {
	if _, err := conn.Write(kmsg.NewRequestFormatter().AppendRequest(nil, request, 0)); err != nil {
		return nil, err
	}
	return readResponse(conn, request)
}
