package mesh

import (
	"crypto/tls"
	"net"
	"testing"
)

// greets reports whether each end takes the other for a peer.
func greets(t *testing.T, listening, dialling *tls.Config) (accepted, answered bool) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	outcome := make(chan error)
	go func() {
		conn, err := listener.Accept()
		if err == nil {
			defer conn.Close()
			_, err = (&Mesh{config: Config{Self: 1}}).greet(tls.Server(conn, listening))
		}
		outcome <- err
	}()
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	_, err = (&Mesh{config: Config{Self: 2}}).greet(tls.Client(conn, dialling))
	return <-outcome == nil, err == nil
}

func TestOnlyAHolderOfTheBucketsSecretIsAPeer(t *testing.T) {
	ours, _ := peerTLS([32]byte{1})
	theirs, _ := peerTLS([32]byte{2})
	if accepted, answered := greets(t, ours, ours); !accepted || !answered {
		t.Fatal("two nodes of one cluster refuse each other")
	}
	// Anyone who connects is shown our certificate.
	copied := tls.Certificate{Certificate: ours.Certificates[0].Certificate, PrivateKey: theirs.Certificates[0].PrivateKey}
	for name, certificates := range map[string][]tls.Certificate{
		"no certificate": nil, "another cluster's key": theirs.Certificates, "our certificate but not its key": {copied},
	} {
		stranger := theirs.Clone()
		stranger.Certificates, stranger.VerifyConnection = certificates, nil
		if accepted, _ := greets(t, ours, stranger); accepted {
			t.Errorf("accepted a caller with %s", name)
		}
		if _, answered := greets(t, stranger, ours); answered {
			t.Errorf("trusted a listener with %s", name)
		}
	}
}
