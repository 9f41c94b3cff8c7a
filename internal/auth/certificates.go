package auth

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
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
	current atomic.Pointer[tls.Config]
}

func LoadCertificates(files CertificateFiles) (*Certificates, error) {
	config, err := files.load()
	c := &Certificates{files: files}
	c.current.Store(config)
	return c, err
}

func (f CertificateFiles) load() (*tls.Config, error) {
	pair, err := textio.LoadKeyPair(f.Cert, f.Key)
	if err != nil {
		return nil, err
	}
	// Sessions can be resumed. crypto/tls then checks the client's chain again, against the CAs that are trusted by then.
	config := &tls.Config{Certificates: []tls.Certificate{pair}, MinVersion: tls.VersionTLS12, DynamicRecordSizingDisabled: true}
	if f.ClientCA != "" {
		config.ClientCAs, err = LoadCAs(f.ClientCA)
	}
	return config, err
}

// LoadCAs reads a file of certificates to trust.
func LoadCAs(file string) (*x509.CertPool, error) {
	text, err := textio.ReadPEM(file)
	pool := x509.NewCertPool()
	if err == nil && !pool.AppendCertsFromPEM(text) {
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

// Follow reloads the files until the context ends. Open connections are not disturbed.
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
