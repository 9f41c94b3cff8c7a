package textio

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"errors"
	"fmt"
	"regexp"
	"slices"
)

// blockStart also finds the first line of a block, cut short at the file's end.
var blockStart = regexp.MustCompile(`(?m)^(-----BEGIN|(-{1,5}|-----B|-----BE|-----BEG|-----BEGI)\z)`)

// An outline is the structure of any certificate. Package x509 refuses some that clients take, as for a negative serial number or a Brainpool key.
type outline struct {
	Signed struct {
		Version   int `asn1:"optional,explicit,tag:0"`
		Serial    asn1.RawValue
		Algorithm pkix.AlgorithmIdentifier
		Issuer    []partsSET
		Validity  struct{ NotBefore, NotAfter asn1.RawValue }
		Subject   []partsSET
		Key       struct {
			Algorithm pkix.AlgorithmIdentifier
			Bits      asn1.BitString
		}
		IssuerID   asn1.BitString `asn1:"optional,tag:1"`
		SubjectID  asn1.BitString `asn1:"optional,tag:2"`
		Extensions []pair         `asn1:"optional,explicit,tag:3"`
	}
	Algorithm pkix.AlgorithmIdentifier
	Signature asn1.BitString
}

// A pair is a part of a name, or the start of an extension.
type pair struct{ Type, Value asn1.RawValue }

// The name of this type tells package asn1 that it is a set.
type partsSET []pair

// ReadPEM refuses a file with a block that is cut short or damaged. Packages tls and x509 would skip that, and use the rest.
func ReadPEM(file string) ([]byte, error) {
	text, err := ReadFile(file)
	text = bytes.ReplaceAll(text, []byte("\ufeff"), nil) // files that have been joined each bring their own mark
	whole := 0
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if extra, err := asn1.Unmarshal(block.Bytes, new(outline)); err == nil && len(extra) == 0 || block.Type != "CERTIFICATE" {
			whole++
		}
	}
	if begun := len(blockStart.FindAllIndex(text, -1)); begun > whole {
		return nil, fmt.Errorf("%s is cut short or damaged: only %d of its %d PEM blocks can be read", file, whole, begun)
	}
	return text, err
}

// LoadKeyPair reads a certificate's chain and its key from PEM files, which may be the same file.
func LoadKeyPair(certFile, keyFile string) (tls.Certificate, error) {
	cert, err := ReadPEM(certFile)
	if err != nil {
		return tls.Certificate{}, err
	}
	key, err := ReadPEM(keyFile)
	if err != nil {
		return tls.Certificate{}, err
	}
	pair, err := tls.X509KeyPair(cert, key)
	if err != nil {
		return tls.Certificate{}, err
	}
	if err := checkChain(pair.Certificate); err != nil {
		return tls.Certificate{}, fmt.Errorf("%s is damaged: %w", certFile, err)
	}
	return pair, nil
}

// checkChain checks each signature whose issuer is in the chain. Package tls reads only the first certificate.
func checkChain(encoded [][]byte) error {
	var chain []*x509.Certificate
	for _, der := range encoded {
		if c, err := x509.ParseCertificate(der); err == nil {
			chain = append(chain, c)
		}
	}
	for _, c := range chain {
		issuers := slices.DeleteFunc(slices.Clone(chain), func(issuer *x509.Certificate) bool {
			return !issuer.IsCA || !bytes.Equal(issuer.RawSubject, c.RawIssuer) ||
				len(c.AuthorityKeyId) > 0 && !bytes.Equal(issuer.SubjectKeyId, c.AuthorityKeyId)
		})
		if len(issuers) > 0 && !slices.ContainsFunc(issuers, func(issuer *x509.Certificate) bool { return mayHaveSigned(issuer, c) }) {
			return fmt.Errorf("the signature of %q does not fit its issuer's key", c.Subject)
		}
	}
	return nil
}

func mayHaveSigned(issuer, c *x509.Certificate) bool {
	err := issuer.CheckSignature(c.SignatureAlgorithm, c.RawTBSCertificate, c.Signature)
	return err == nil || errors.Is(err, x509.ErrUnsupportedAlgorithm) || errors.As(err, new(x509.InsecureAlgorithmError))
}
