package main

import (
	"cmp"
	"context"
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
	"github.com/twmb/franz-go/pkg/sasl/oauth"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"driftlog/internal/auth"
	"driftlog/internal/textio"
	"driftlog/internal/tools/cli"
)

// securityFlags say how a client reaches a cluster that has TLS or authentication.
type securityFlags struct {
	// prefix begins the flags' names, in a command that reaches two clusters.
	prefix                 string
	tls                    bool
	ca, cert, key          string
	mechanism, user        string
	password, passwordFile string
	tokenFile              string
}

func (f *securityFlags) add(flags *pflag.FlagSet) {
	flags.BoolVar(&f.tls, f.prefix+"tls", false, f.named("connect with TLS, which --tls-ca and --client-cert imply"))
	flags.StringVar(&f.ca, f.prefix+"tls-ca", "", "trust the CAs in this PEM file, and not the system's")
	flags.StringVar(&f.cert, f.prefix+"client-cert", "", "authenticate with this PEM certificate")
	flags.StringVar(&f.key, f.prefix+"client-key", "", "its key, if that is not in the same file")
	flags.StringVar(&f.user, f.prefix+"user", "", "authenticate with SASL, as this user")
	flags.StringVar(&f.password, f.prefix+"password", "", f.named("the user's password; prefer DRIFTLOG_PASSWORD, which ps does not show"))
	flags.StringVar(&f.passwordFile, f.prefix+"password-file", "", "a file that holds the password")
	flags.StringVar(&f.tokenFile, f.prefix+"token-file", "", "authenticate with the OAuth token in this file, which is read again for each login")
	flags.StringVar(&f.mechanism, f.prefix+"sasl-mechanism", "scram-sha-512", "scram-sha-512, scram-sha-256 or plain")
	cli.OneOf(flags, f.prefix+"password", f.prefix+"password-file")
	cli.Together(flags, f.prefix+"user", f.prefix+"token-file")
}

// named puts the prefix into the flags and variables that a text mentions.
func (f *securityFlags) named(text string) string {
	return strings.NewReplacer("--", "--"+f.prefix, "DRIFTLOG_", "DRIFTLOG_"+strings.ToUpper(strings.ReplaceAll(f.prefix, "-", "_"))).Replace(text)
}

func (f *securityFlags) options() (options []kgo.Opt, err error) {
	if f.key != "" && f.cert == "" {
		return nil, errors.New(f.named("--client-key needs --client-cert"))
	}
	if f.tls || f.ca != "" || f.cert != "" {
		config, err := f.tlsConfig()
		if err != nil {
			return nil, err
		}
		options = append(options, kgo.DialTLSConfig(config))
	}
	if f.user != "" || f.tokenFile != "" || strings.EqualFold(f.mechanism, auth.OAuthBearer) {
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
			return nil, fmt.Errorf("--%stls-ca: %w", f.prefix, err)
		}
	}
	if f.cert != "" {
		pair, err := textio.LoadKeyPair(f.cert, cmp.Or(f.key, f.cert))
		if err != nil {
			return nil, fmt.Errorf("--%sclient-cert: %w", f.prefix, err)
		}
		config.Certificates = []tls.Certificate{pair}
	}
	return config, nil
}

func (f *securityFlags) saslMechanism() (sasl.Mechanism, error) {
	mechanism, err := auth.ParseMechanism(f.mechanism)
	if err != nil {
		return nil, fmt.Errorf("--%ssasl-mechanism: %w", f.prefix, err)
	}
	if f.tokenFile != "" || mechanism == auth.OAuthBearer {
		return f.bearer()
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
		return nil, errors.New(f.named("--user needs a password: set DRIFTLOG_PASSWORD, or pass --password-file"))
	case mechanism == auth.Plain:
		return plain.Auth{User: f.user, Pass: password}.AsMechanism(), nil
	case mechanism == auth.ScramSHA256:
		return scram.Auth{User: f.user, Pass: password}.AsSha256Mechanism(), nil
	}
	return scram.Auth{User: f.user, Pass: password}.AsSha512Mechanism(), nil
}

func (f *securityFlags) bearer() (sasl.Mechanism, error) {
	if f.tokenFile == "" || f.user != "" {
		return nil, errors.New(f.named("to log in with a token, pass --token-file and no --user"))
	}
	read := func(context.Context) (oauth.Auth, error) {
		text, err := textio.ReadFile(f.tokenFile)
		token := strings.TrimSpace(string(text))
		if err == nil && token == "" {
			err = fmt.Errorf("--%stoken-file: %s is empty", f.prefix, f.tokenFile)
		}
		return oauth.Auth{Token: token}, err
	}
	_, err := read(context.Background())
	return oauth.Oauth(read), err
}

func firstLine(text []byte) string {
	line, _, _ := strings.Cut(string(text), "\n")
	return strings.TrimSuffix(line, "\r")
}

// refusalAdvice explains an error that shows that something did answer. It returns nil for any other.
func (f *securityFlags) refusalAdvice(err error) error {
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	switch {
	case untrusted:
		return fmt.Errorf("%w; name the cluster's CA with --%stls-ca", err, f.prefix)
	case f.tokenFile != "" && errors.Is(err, kerr.SaslAuthenticationFailed):
		return fmt.Errorf("%w; %s", err, f.named("check --token-file"))
	case errors.Is(err, kerr.SaslAuthenticationFailed), errors.Is(err, kerr.UnsupportedSaslMechanism):
		return fmt.Errorf("%w; %s", err, f.named("check --user, its password and --sasl-mechanism"))
	case errors.Is(err, io.EOF), errors.Is(err, syscall.ECONNRESET):
		return errors.New(f.named("the cluster closed the connection; it may want --tls, --user, --token-file or --client-cert"))
	}
	return nil
}
