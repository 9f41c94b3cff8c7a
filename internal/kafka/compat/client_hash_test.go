package compat

import (
	"hash/crc64"
	"testing"
)

// Nodes of different releases must agree on a client's key.
func TestAClientsKeyIsTheCRC64OfItsHostAndID(t *testing.T) {
	want := crc64.Checksum([]byte("10.0.0.7 caissière"), clientHash)
	if got := ClientOf("10.0.0.7", "caissière").Key; got != want {
		t.Errorf("got %x, want %x", got, want)
	}
	if got, want := hashClient(want, "User:a"), crc64.Update(want, clientHash, []byte("User:a")); got != want {
		t.Errorf("with a principal: got %x, want %x", got, want)
	}
}
