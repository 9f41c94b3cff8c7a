package main

import (
	"cmp"
	"context"
	"crypto"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	franzscram "github.com/twmb/franz-go/pkg/sasl/scram"
	"github.com/xdg-go/scram"

	"driftlog/internal/tools/bench"
	"driftlog/internal/tools/localcluster"
)

const (
	loginUser, loginPassword = "scale", "of-no-use-elsewhere"
	// loginPatience is what Java's client allows for a connection, at the most.
	loginPatience = 30 * time.Second
)

// manyLogins has thousands of clients log in to a one-core owner at one instant, with TLS and SCRAM, while a few others append.
func manyLogins(ctx context.Context, r *rig) error {
	const nodes, calm = 3, 8 * time.Second
	logins := r.sizesOr(4000)[0]
	certificate, config, err := writeRSACertificate(r.logDir)
	if err != nil {
		return err
	}
	r.tls, r.hasUser = config, true
	if err := r.startPinned(ctx, nodes, 1, "--tls-cert", certificate, "--tls-key", certificate, "--sasl", "scram-sha-512", "--super-users", loginUser); err != nil {
		return err
	}
	// One for all derives the key once, as so many machines would each have done beforehand.
	user, err := scram.SHA512.NewClient(loginUser, loginPassword, "")
	if err != nil {
		return err
	}
	var stormed storm
	var takeovers, spells int
	target := bench.Target{Security: []kgo.Opt{kgo.DialTLSConfig(config), kgo.SASL(franzscram.Auth{User: loginUser, Pass: loginPassword}.AsSha512Mechanism())}}
	target.Disturb = func(window context.Context) error {
		sleep(window, calm)
		i := slices.IndexFunc(r.Nodes(), func(n *localcluster.Node) bool { return scrape(n).sum("driftlog_lanes_owned") > 0 })
		if i < 0 {
			return errors.New("no node owns a lane")
		}
		takeovers, spells = r.logged(takeoverLogged), r.logged(spellLogged)
		address := r.Nodes()[i].KafkaAddr
		if r.door {
			address = r.Seeds()[0]
		}
		stormed = logInAtOnce(address, config, user, logins)
		return nil
	}
	t, err := r.try(ctx, target, "rate=500", "producers=20", "partitions=16", "groups=1", fmt.Sprint("duration=", calm+loginPatience+2*time.Second))
	if err != nil {
		return err
	}
	takeovers, spells = r.logged(takeoverLogged)-takeovers, r.logged(spellLogged)-spells
	r.target(len(stormed.failures) == 0, "none", "%d logins took %v, and %d failed (%v)", logins, stormed.took, len(stormed.failures), cmp.Or(stormed.failures...))
	r.target(takeovers+spells == 0, "none", "%d takeovers and %d spells of being unfit", takeovers, spells)
	r.target(t.Ack.Max <= 500, "500 ms", "other clients' longest ack took %.0f ms, and their p99 was %.0f", t.Ack.Max, t.Ack.P99)
	return t.Err()
}

func (r *rig) setUser(ctx context.Context) error {
	cmd := exec.CommandContext(ctx, r.Nodes()[0].Binary, "user", "set", loginUser, "--password-stdin", "--store", r.StoreURL, "--s3-endpoint", r.StoreEndpoint)
	cmd.Env, cmd.Stdin = r.Environment("operator"), strings.NewReader(loginPassword)
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("user set: %w: %s", err, output)
	}
	return nil
}

// writeRSACertificate makes a file with a key of 2,048 bits, which costs a node far more than an ECDSA one, and its certificate.
func writeRSACertificate(dir string) (file string, trusting *tls.Config, err error) {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	if err != nil {
		return "", nil, err
	}
	return writeCertificate(filepath.Join(dir, "rsa.pem"), key)
}

func writeCertificate(file string, key crypto.Signer) (_ string, trusting *tls.Config, err error) {
	private, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return "", nil, err
	}
	template := &x509.Certificate{IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(24 * time.Hour)}
	signed, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return "", nil, err
	}
	both := slices.Concat(
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private}),
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: signed}))
	trusting = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "127.0.0.1"}
	trusting.RootCAs.AppendCertsFromPEM(both)
	return file, trusting, errors.Join(os.MkdirAll(filepath.Dir(file), 0o755), os.WriteFile(file, both, 0o600))
}

// A storm is how many logins at once went.
type storm struct {
	took     time.Duration
	failures []error
}

// logInAtOnce has every client make its TLS hello before any dials, and keeps all connected until the last is done.
func logInAtOnce(address string, config *tls.Config, user *scram.Client, clients int) (s storm) {
	var prepared, done sync.WaitGroup
	gate, conns, errs := make(chan struct{}), make([]gatedConn, clients), make([]error, clients)
	prepared.Add(clients)
	for i := range conns {
		conns[i].dial = func() (net.Conn, error) {
			prepared.Done()
			<-gate
			return net.DialTimeout("tcp", address, loginPatience)
		}
		done.Go(func() { errs[i] = logIn(tls.Client(&conns[i], config), user) })
	}
	prepared.Wait()
	began := time.Now()
	close(gate)
	done.Wait()
	s.took = time.Since(began).Round(time.Millisecond)
	for i, conn := range conns {
		if conn.Conn != nil {
			hangUp([]net.Conn{conn.Conn})
		}
		if errs[i] != nil {
			s.failures = append(s.failures, errs[i])
		}
	}
	return s
}

// A gatedConn dials at its first write.
type gatedConn struct {
	net.Conn
	dial func() (net.Conn, error)
}

func (g *gatedConn) Write(b []byte) (n int, err error) {
	if g.Conn == nil {
		if g.Conn, err = g.dial(); err != nil {
			return 0, err
		}
		g.SetDeadline(time.Now().Add(loginPatience))
	}
	return g.Conn.Write(b)
}

func logIn(conn net.Conn, user *scram.Client) error {
	if err := converse(conn, &kmsg.ApiVersionsRequest{}, &kmsg.ApiVersionsResponse{}); err != nil {
		return err
	}
	if err := converse(conn, &kmsg.SASLHandshakeRequest{Version: 1, Mechanism: "SCRAM-SHA-512"}, &kmsg.SASLHandshakeResponse{Version: 1}); err != nil {
		return err
	}
	for talk, answer := user.NewConversation(), (kmsg.SASLAuthenticateResponse{Version: 1}); ; {
		message, err := talk.Step(string(answer.SASLAuthBytes))
		if err != nil {
			return err
		} else if talk.Done() {
			return converse(conn, &kmsg.MetadataRequest{Version: 1}, &kmsg.MetadataResponse{Version: 1})
		}
		err = converse(conn, &kmsg.SASLAuthenticateRequest{Version: 1, SASLAuthBytes: []byte(message)}, &answer)
		if err = cmp.Or(err, kerr.ErrorForCode(answer.ErrorCode)); err != nil {
			return err
		}
	}
}

// converse makes one request, of any API but a flexible ApiVersions.
func converse(conn net.Conn, request kmsg.Request, response kmsg.Response) error {
	headerBytes := 4 // the correlation id
	if request.IsFlexible() {
		headerBytes++ // and no tags
	}
	var length uint32
	if _, err := conn.Write(new(kmsg.RequestFormatter).AppendRequest(nil, request, 0)); err != nil {
		return err
	} else if err := binary.Read(conn, binary.BigEndian, &length); err != nil {
		return err
	}
	frame := make([]byte, length)
	if _, err := io.ReadFull(conn, frame); err != nil {
		return err
	}
	return response.ReadFrom(frame[headerBytes:])
}
