// Package localca is a throwaway certificate authority, for tests and fault runs on one machine.
package localca

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"os"
	"path/filepath"
	"time"
)

const lifetime = 30 * 24 * time.Hour

// A CA keeps its files in one folder.
type CA struct {
	// File has its certificate.
	File string
	dir  string
	root tls.Certificate
}

// Issued is a certificate and its key, which are both in File.
type Issued struct {
	File string
	tls.Certificate
}

func New(dir string) (*CA, error) {
	ca := &CA{dir: dir, File: filepath.Join(dir, "ca.pem")}
	var err error
	ca.root, err = ca.sign(&x509.Certificate{
		Subject: pkix.Name{CommonName: "local CA"}, IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	})
	if err != nil {
		return nil, err
	}
	return ca, os.WriteFile(ca.File, certificatePEM(ca.root), 0o600)
}

// Issue makes a certificate for CN=name, good for a client and for a server on loopback.
func (ca *CA) Issue(name string) (Issued, error) {
	pair, err := ca.sign(&x509.Certificate{
		Subject: pkix.Name{CommonName: name}, DNSNames: []string{"localhost"}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	})
	if err != nil {
		return Issued{}, err
	}
	key, err := x509.MarshalPKCS8PrivateKey(pair.PrivateKey)
	if err != nil {
		return Issued{}, err
	}
	issued := Issued{filepath.Join(ca.dir, name+".pem"), pair}
	both := append(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), certificatePEM(pair)...)
	return issued, os.WriteFile(issued.File, both, 0o600)
}

// ClientConfig trusts this CA alone, and offers the certificates.
func (ca *CA) ClientConfig(certificates ...tls.Certificate) *tls.Config {
	roots := x509.NewCertPool()
	roots.AddCert(ca.root.Leaf)
	return &tls.Config{RootCAs: roots, Certificates: certificates}
}

func (ca *CA) sign(template *x509.Certificate) (tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return tls.Certificate{}, err
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-time.Hour), time.Now().Add(lifetime)
	signer := ca.root
	if template.IsCA {
		signer = tls.Certificate{Leaf: template, PrivateKey: key}
	}
	signed, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
	if err != nil {
		return tls.Certificate{}, err
	}
	leaf, err := x509.ParseCertificate(signed)
	return tls.Certificate{Certificate: [][]byte{signed}, PrivateKey: key, Leaf: leaf}, err
}

func certificatePEM(pair tls.Certificate) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: pair.Certificate[0]})
}
