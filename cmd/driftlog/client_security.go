package main

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"strings"
	"syscall"

	"github.com/spf13/pflag"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"driftlog/internal/auth"
	"driftlog/internal/textio"
	"driftlog/internal/tools/cli"
)

// securityFlags say how a client reaches a cluster that has TLS or authentication.
type securityFlags struct {
	tls                    bool
	ca, cert, key          string
	mechanism, user        string
	password, passwordFile string
}

func (f *securityFlags) add(flags *pflag.FlagSet) {
	flags.BoolVar(&f.tls, "tls", false, "connect with TLS, which --tls-ca and --client-cert imply")
	flags.StringVar(&f.ca, "tls-ca", "", "trust the CAs in this PEM file, and not the system's")
	flags.StringVar(&f.cert, "client-cert", "", "authenticate with this PEM certificate")
	flags.StringVar(&f.key, "client-key", "", "its key, if that is not in the same file")
	flags.StringVar(&f.user, "user", "", "authenticate with SASL, as this user")
	flags.StringVar(&f.password, "password", "", "the user's password; prefer DRIFTLOG_PASSWORD, which ps does not show")
	flags.StringVar(&f.passwordFile, "password-file", "", "a file that holds the password")
	flags.StringVar(&f.mechanism, "sasl-mechanism", "scram-sha-512", "scram-sha-512, scram-sha-256 or plain")
	cli.OneOf(flags, "password", "password-file")
}

func (f *securityFlags) options() (options []kgo.Opt, err error) {
	if f.key != "" && f.cert == "" {
		return nil, errors.New("--client-key needs --client-cert")
	}
	if f.tls || f.ca != "" || f.cert != "" {
		config, err := f.tlsConfig()
		if err != nil {
			return nil, err
		}
		options = append(options, kgo.DialTLSConfig(config))
	}
	if f.user != "" {
		mechanism, err := f.saslMechanism()
		if err != nil {
			return nil, err
		}
		options = append(options, kgo.SASL(mechanism))
	}
	return options, nil
}

func (f *securityFlags) tlsConfig() (config *tls.Config, err error) {
	config = &tls.Config{}
	if f.ca != "" {
		if config.RootCAs, err = auth.LoadCAs(f.ca); err != nil {
			return nil, fmt.Errorf("--tls-ca: %w", err)
		}
	}
	if f.cert != "" {
		pair, err := textio.LoadKeyPair(f.cert, cmp.Or(f.key, f.cert))
		if err != nil {
			return nil, fmt.Errorf("--client-cert: %w", err)
		}
		config.Certificates = []tls.Certificate{pair}
	}
	return config, nil
}

func (f *securityFlags) saslMechanism() (sasl.Mechanism, error) {
	mechanism, err := auth.ParseMechanism(f.mechanism)
	if err != nil {
		return nil, fmt.Errorf("--sasl-mechanism: %w", err)
	}
	password := f.password
	if f.passwordFile != "" {
		text, err := textio.ReadFile(f.passwordFile)
		if err != nil {
			return nil, err
		}
		password = firstLine(text)
	}
	switch {
	case password == "":
		return nil, errors.New("--user needs a password: set DRIFTLOG_PASSWORD, or pass --password-file")
	case mechanism == auth.Plain:
		return plain.Auth{User: f.user, Pass: password}.AsMechanism(), nil
	case mechanism == auth.ScramSHA256:
		return scram.Auth{User: f.user, Pass: password}.AsSha256Mechanism(), nil
	}
	return scram.Auth{User: f.user, Pass: password}.AsSha512Mechanism(), nil
}

func firstLine(text []byte) string {
	line, _, _ := strings.Cut(string(text), "\n")
	return strings.TrimSuffix(line, "\r")
}

// refusalAdvice explains an error that shows that something did answer. It returns nil for any other.
func refusalAdvice(err error) error {
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	switch {
	case untrusted:
		return fmt.Errorf("%w; name the cluster's CA with --tls-ca", err)
	case errors.Is(err, kerr.SaslAuthenticationFailed), errors.Is(err, kerr.UnsupportedSaslMechanism):
		return fmt.Errorf("%w; check --user, its password and --sasl-mechanism", err)
	case errors.Is(err, io.EOF), errors.Is(err, syscall.ECONNRESET):
		return errors.New("the cluster closed the connection; it may want --tls, --user or --client-cert")
	}
	return nil
}
