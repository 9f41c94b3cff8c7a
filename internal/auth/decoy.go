package auth

import (
	"bytes"
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"
	"maps"
	"math/big"
	"regexp"
	"slices"

	"driftlog/internal/format"
)

// Kafka's tools make a salt by writing so many random bits in base 36.
const kafkaSaltBits = 130

var kafkaSalt = regexp.MustCompile(`^[0-9a-z]{20,26}$`)

// A shape is what a stranger can tell of a credential, besides the random part of its salt.
type shape struct {
	iterations int32
	// saltBytes is 0 for a salt of Kafka's tools.
	saltBytes int
}

// findShapes returns at least one, in no order.
func (p *Policy) findShapes() []shape {
	found := map[shape]bool{}
	p.credentials.Scan(func(c format.Credential) bool {
		s := shape{c.Iterations, len(c.Salt)}
		if kafkaSalt.Match(c.Salt) {
			s.saltBytes = 0
		}
		found[s] = true
		return true
	})
	if len(found) == 0 {
		return []shape{{minIterations, saltBytes}}
	}
	return slices.Collect(maps.Keys(found))
}

// decoy is a credential for a user who has none, so that the exchange fails only at the proof, as it does for a wrong password.
// It has the shape of some real one, and is the same every time. A new shape changes only the decoys that take it.
func (g *Guard) decoy(policy *Policy, user string, mechanism int8) format.Credential {
	derive := func(purpose string, length int) []byte {
		derived, err := hkdf.Key(sha256.New, g.config.Secret(), nil, "decoy "+purpose+" "+user, length)
		if err != nil {
			panic("auth: a stored salt is too long: " + err.Error())
		}
		return derived
	}
	rank := func(s shape) []byte { return derive(fmt.Sprint("shape ", s), 8) }
	model := slices.MaxFunc(policy.shapes(), func(a, b shape) int { return bytes.Compare(rank(a), rank(b)) })

	var salt []byte
	if purpose := fmt.Sprint("salt ", mechanism); model.saltBytes > 0 {
		salt = derive(purpose, model.saltBytes)
	} else {
		bits := new(big.Int).SetBytes(derive(purpose, sha256.Size))
		salt = bits.Rsh(bits, 8*sha256.Size-kafkaSaltBits).Append(nil, 36)
	}
	noKey := make([]byte, hashes[mechanism]().Size())
	return format.Credential{Iterations: model.iterations, Salt: salt, StoredKey: noKey, ServerKey: noKey}
}
