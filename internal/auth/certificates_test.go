package auth

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/asn1"
	"encoding/pem"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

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

func TestASessionEndsWhenItsCAIsRemovedOrAnyOfItsChainExpires(t *testing.T) {
	ca, _ := localca.New(t.TempDir())
	otherCA, _ := localca.New(t.TempDir())
	user, _ := ca.Issue("user")
	certificates, err := LoadCertificates(CertificateFiles{user.File, user.File, ca.File})
	if err != nil {
		t.Fatal(err)
	}
	config := certificates.current.Load()
	chains, err := config.Certificates[0].Leaf.Verify(x509.VerifyOptions{Roots: config.ClientCAs})
	if err != nil {
		t.Fatal(err)
	}
	guard, now := NewGuard(Config{Policy: func() *Policy { return EmptyPolicy }, Trusts: certificates.Trusts}), time.Now()
	direct := guard.ByCertificate(&tls.ConnectionState{VerifiedChains: chains}, host)
	chains[0] = slices.Insert(chains[0], 1, &x509.Certificate{NotAfter: now.Add(time.Second)})
	indirect := guard.ByCertificate(&tls.ConnectionState{VerifiedChains: chains}, host)
	if later := now.Add(time.Minute); indirect.Ended(now) || direct.Ended(later) || !indirect.Ended(later) {
		t.Error("a session does not last just as long as its intermediate")
	}

	distrusting, _ := CertificateFiles{user.File, user.File, otherCA.File}.load()
	if certificates.current.Store(distrusting); !direct.Ended(now) {
		t.Error("a session outlives its CA")
	}
}

func TestAFileThatIsCutShortAfterItsFirstCertificateIsRefused(t *testing.T) {
	ca, err := localca.New(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	node, err := ca.Issue("node")
	if err != nil {
		t.Fatal(err)
	}
	first, _ := os.ReadFile(node.File)
	second, _ := os.ReadFile(ca.File)
	second = bytes.TrimSpace(second)
	file := filepath.Join(t.TempDir(), "chain.pem")
	for _, kept := range []int{1, 8, 30, len(second) / 2, len(second) - 1, len(second)} {
		os.WriteFile(file, slices.Concat(first, []byte("\n--- its issuer ---\n# -----BEGIN of a comment\n"), second[:kept]), 0o600)
		for _, files := range []CertificateFiles{{file, node.File, ca.File}, {node.File, node.File, file}} {
			if _, err := files.load(); (err == nil) != (kept == len(second)) {
				t.Errorf("with %d bytes of %d, %+v gives %v", kept, len(second), files, err)
			}
		}
	}
	lineLost := slices.Delete(bytes.SplitAfter(second, []byte("\n")), 3, 4)
	os.WriteFile(file, slices.Concat(first, slices.Concat(lineLost...)), 0o600)
	if _, err := (CertificateFiles{file, node.File, ca.File}).load(); err == nil {
		t.Error("a certificate that has lost a line is taken")
	}
}

func TestAChainWithACertificateThatOnlyOtherLibrariesReadIsTaken(t *testing.T) {
	ca, _ := localca.New(t.TempDir())
	node, _ := ca.Issue("node")
	first, _ := os.ReadFile(node.File)
	second, _ := os.ReadFile(ca.File)
	block, _ := pem.Decode(second)
	p256, _ := asn1.Marshal(asn1.ObjectIdentifier{1, 2, 840, 10045, 3, 1, 7})
	otherCurve, _ := asn1.Marshal(asn1.ObjectIdentifier{1, 2, 840, 10045, 3, 1, 4})
	block.Bytes = bytes.Replace(block.Bytes, p256, otherCurve, 1)
	if _, err := x509.ParseCertificate(block.Bytes); err == nil {
		t.Fatal("package x509 reads it")
	}
	os.WriteFile(node.File, slices.Concat(first, pem.EncodeToMemory(block)), 0o600)
	if _, err := (CertificateFiles{Cert: node.File, Key: node.File}).load(); err != nil {
		t.Error(err)
	}
}

func TestAChainWhoseSecondCertificateIsGarbledIsRefused(t *testing.T) {
	ca, err := localca.New(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	node, err := ca.Issue("node")
	if err != nil {
		t.Fatal(err)
	}
	first, _ := os.ReadFile(node.File)
	second, _ := os.ReadFile(ca.File)
	lines, file := bytes.SplitAfter(second, []byte("\n")), filepath.Join(t.TempDir(), "chain.pem")
	for at := 1; at < len(lines)-3; at++ {
		os.WriteFile(file, slices.Concat(first, slices.Concat(slices.Insert(slices.Clone(lines), at, lines[at])...)), 0o600)
		for _, files := range []CertificateFiles{{file, node.File, ca.File}, {node.File, node.File, file}} {
			if _, err := files.load(); err == nil {
				t.Errorf("with line %d twice, %+v is taken", at, files)
			}
		}
		swapped := slices.Clone(lines)
		swapped[at], swapped[at+1] = swapped[at+1], swapped[at]
		os.WriteFile(file, slices.Concat(first, slices.Concat(swapped...)), 0o600)
		if _, err := (CertificateFiles{file, node.File, ca.File}).load(); err == nil {
			t.Errorf("a chain is taken with line %d behind the next", at)
		}
	}
}
