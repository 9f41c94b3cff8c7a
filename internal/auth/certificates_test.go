package auth

import (
	"crypto/tls"
	"io"
	"net"
	"testing"

	"driftlog/internal/auth/localca"
)

func TestATLSSessionIsResumedOnlyWhileItsClientsCAIsTrusted(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ca, err := localca.New(t.TempDir())
	check(err)
	otherCA, err := localca.New(t.TempDir())
	check(err)
	node, err := ca.Issue("node")
	check(err)
	user, err := ca.Issue("user")
	check(err)

	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		certificates, err := LoadCertificates(CertificateFiles{node.File, node.File, ca.File})
		check(err)
		listener, err := tls.Listen("tcp", "127.0.0.1:0", certificates.ServerConfig(true))
		check(err)
		defer listener.Close()
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				if secured := conn.(*tls.Conn); secured.Handshake() == nil {
					io.WriteString(conn, secured.ConnectionState().VerifiedChains[0][0].Subject.CommonName)
				}
				conn.Close()
			}
		}()
		client := ca.ClientConfig(user.Certificate)
		client.ServerName, client.MaxVersion, client.ClientSessionCache = "localhost", version, tls.NewLRUClientSessionCache(1)
		visit := func() (name string, resumed bool) {
			conn, err := net.Dial("tcp", listener.Addr().String())
			check(err)
			defer conn.Close()
			secured := tls.Client(conn, client)
			said, _ := io.ReadAll(secured)
			return string(said), secured.ConnectionState().DidResume
		}

		visit()
		if name, resumed := visit(); name != "user" || !resumed {
			t.Errorf("%s: the second visit was by %q, and resumed: %v", tls.VersionName(version), name, resumed)
		}
		distrusting, err := CertificateFiles{node.File, node.File, otherCA.File}.load()
		check(err)
		certificates.current.Store(distrusting)
		if name, _ := visit(); name != "" {
			t.Errorf("%s: %s got in once its CA was no longer trusted", tls.VersionName(version), name)
		}
	}
}
