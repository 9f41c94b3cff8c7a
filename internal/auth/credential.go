package auth

import (
	"crypto/hmac"
	"crypto/pbkdf2"
	"crypto/rand"
	"fmt"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/xdg-go/scram"

	"driftlog/internal/format"
)

// Kafka's numbers for the kinds of credential.
const SHA256, SHA512 int8 = 1, 2

const (
	// These are Kafka's limits. The upper one also bounds what checking a password costs.
	minIterations, maxIterations = 4096, 16384
	// saltBytes is for the salts that we choose.
	saltBytes = 24
)

var hashes = map[int8]scram.HashGeneratorFcn{SHA256: scram.SHA256, SHA512: scram.SHA512}

// SetPassword is a request that gives a user both kinds of credential.
func SetPassword(user, password string) (*kmsg.AlterUserSCRAMCredentialsRequest, error) {
	req := kmsg.NewPtrAlterUserSCRAMCredentialsRequest()
	for _, mechanism := range []int8{SHA256, SHA512} {
		salt := make([]byte, saltBytes)
		rand.Read(salt)
		salted, err := saltPassword(mechanism, password, salt, minIterations)
		if err != nil {
			return nil, err
		}
		req.Upsertions = append(req.Upsertions, kmsg.AlterUserSCRAMCredentialsRequestUpsertion{
			Name: user, Mechanism: mechanism, Iterations: minIterations, Salt: salt, SaltedPassword: salted,
		})
	}
	return req, nil
}

// saltPassword is the slow step of SCRAM, and what Kafka's admin API takes in place of a password.
// Like Kafka, it does not normalise the password.
func saltPassword(mechanism int8, password string, salt []byte, iterations int32) ([]byte, error) {
	hash := hashes[mechanism]
	return pbkdf2.Key(hash, password, salt, int(iterations), hash().Size())
}

// keysOf derives what a server keeps (RFC 5802, section 3).
func keysOf(mechanism int8, saltedPassword []byte) (storedKey, serverKey []byte) {
	hash := hashes[mechanism]
	return digestOf(hash, sign(hash, saltedPassword, "Client Key")), sign(hash, saltedPassword, "Server Key")
}

func digestOf(hash scram.HashGeneratorFcn, data []byte) []byte {
	h := hash()
	h.Write(data)
	return h.Sum(nil)
}

func sign(hash scram.HashGeneratorFcn, key []byte, message string) []byte {
	mac := hmac.New(hash, key)
	mac.Write([]byte(message))
	return mac.Sum(nil)
}

var errUnknownHash = Refusal{kerr.UnsupportedSaslMechanism, "credentials are for SCRAM-SHA-256 or SCRAM-SHA-512"}

func checkCredential(c format.Credential) error {
	switch hash := hashes[c.Mechanism]; {
	case hash == nil:
		return errUnknownHash
	case c.User == "" || c.User == Wildcard || len(c.User) > maxNameBytes:
		return unacceptable(fmt.Sprintf("a user's name has 1 to %d bytes, and is not %s", maxNameBytes, Wildcard))
	case c.Iterations < minIterations || c.Iterations > maxIterations:
		return unacceptable(fmt.Sprintf("a credential has %d to %d iterations", minIterations, maxIterations))
	case len(c.Salt) == 0 || len(c.Salt) > maxNameBytes || len(c.StoredKey) != hash().Size() || len(c.ServerKey) != hash().Size():
		return unacceptable("the salt or the salted password has the wrong length")
	}
	return nil
}

func unacceptable(reason string) error { return Refusal{kerr.UnacceptableCredential, reason} }
