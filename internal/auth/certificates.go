package auth

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"driftlog/internal/textio"
)

// reloadInterval is how often the files are read. Unlike watching them, that sees through the
// swapped symbolic links with which Kubernetes renews a secret.
const reloadInterval = time.Second

// CertificateFiles are in PEM. ClientCA may be empty.
type CertificateFiles struct{ Cert, Key, ClientCA string }

// Certificates are a listener's, as its files last made sense.
type Certificates struct {
	files   CertificateFiles
	current atomic.Pointer[loaded]
}

type loaded struct {
	*tls.Config
	clientCAs map[CAKey]bool
}

// A CAKey is the same for all of a CA's certificates, so that renewing one ends no session.
type CAKey [sha256.Size]byte

func keyOf(ca *x509.Certificate) CAKey { return sha256.Sum256(ca.RawSubjectPublicKeyInfo) }

// A chain is what a session keeps of one way from its certificate to a CA.
type chain struct {
	ca      CAKey
	expires time.Time
}

func chainsOf(verified [][]*x509.Certificate) (chains []chain) {
	for _, certificates := range verified {
		first := slices.MinFunc(certificates, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
		chains = append(chains, chain{keyOf(certificates[len(certificates)-1]), first.NotAfter})
	}
	return chains
}

// Trusts is for [Config.Trusts].
func (c *Certificates) Trusts(ca CAKey) bool { return c.current.Load().clientCAs[ca] }

func LoadCertificates(files CertificateFiles) (*Certificates, error) {
	config, err := files.load()
	c := &Certificates{files: files}
	c.current.Store(config)
	return c, err
}

func (f CertificateFiles) load() (*loaded, error) {
	pair, err := textio.LoadKeyPair(f.Cert, f.Key)
	if err != nil {
		return nil, err
	}
	// Sessions can be resumed. crypto/tls then checks the client's chain again, against the CAs that are trusted by then.
	config := &tls.Config{Certificates: []tls.Certificate{pair}, MinVersion: tls.VersionTLS12, DynamicRecordSizingDisabled: true}
	trusted := map[CAKey]bool{}
	if f.ClientCA != "" {
		config.ClientCAs, err = loadCAs(f.ClientCA, trusted)
	}
	return &loaded{config, trusted}, err
}

// LoadCAs reads a file of certificates to trust.
func LoadCAs(file string) (*x509.CertPool, error) { return loadCAs(file, map[CAKey]bool{}) }

// loadCAs also notes their keys. Like [x509.CertPool.AppendCertsFromPEM], it leaves out those that package x509 refuses.
func loadCAs(file string, keys map[CAKey]bool) (*x509.CertPool, error) {
	text, err := textio.ReadPEM(file)
	pool := x509.NewCertPool()
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if ca, err := x509.ParseCertificate(block.Bytes); err == nil && block.Type == "CERTIFICATE" {
			pool.AddCert(ca)
			keys[keyOf(ca)] = true
		}
	}
	if err == nil && len(keys) == 0 {
		err = fmt.Errorf("%s has no certificate in PEM", file)
	}
	return pool, err
}

// ServerConfig gives each handshake the newest certificates. If there is a CA for clients, it asks
// for their certificates, and may insist.
func (c *Certificates) ServerConfig(insist bool) *tls.Config {
	return &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		config := c.current.Load().Clone()
		if config.ClientCAs != nil && insist {
			config.ClientAuth = tls.RequireAndVerifyClientCert
		} else if config.ClientCAs != nil {
			config.ClientAuth = tls.VerifyClientCertIfGiven
		}
		return config, nil
	}}
}

// Follow reloads the files until the context ends. Open connections go on, unless their CA has gone.
func (c *Certificates) Follow(ctx context.Context, logger *slog.Logger) {
	for failing := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(reloadInterval):
		}
		config, err := c.files.load()
		if err != nil && !failing {
			logger.Warn("keeping the old TLS certificates", "err", err)
		}
		if failing = err != nil; failing {
			continue
		}
		old, pair := c.current.Swap(config), config.Certificates[0]
		if !slices.EqualFunc(pair.Certificate, old.Certificates[0].Certificate, bytes.Equal) || !config.ClientCAs.Equal(old.ClientCAs) {
			logger.Info("reloaded the TLS certificates", "subject", pair.Leaf.Subject.String(), "expires", pair.Leaf.NotAfter, "chain", len(pair.Certificate))
		}
	}
}
