package main

import (
	"net"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/auth/localca"
)

// A security is what each process needs for TLS, from clients to nodes and from nodes to the store or from broker to broker. The zero value is plain text.
type security struct {
	storeFlags, nodeFlags, nodeEnv, benchFlags []string
	client                                     []kgo.Opt
	caFile, serverFile                         string
}

func newSecurity(dir string) (security, error) {
	ca, err := localca.New(dir)
	if err != nil {
		return security{}, err
	}
	server, err := ca.Issue("server")
	if err != nil {
		return security{}, err
	}
	free, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return security{}, err
	}
	store := free.Addr().String()
	return security{
		storeFlags: []string{"--tls-listen", store, "--tls-cert", server.File},
		nodeFlags:  []string{"--tls-cert", server.File, "--tls-key", server.File, "--s3-endpoint", "https://" + store},
		nodeEnv:    []string{"AWS_CA_BUNDLE=" + ca.File},
		benchFlags: []string{"--tls-ca", ca.File},
		client:     []kgo.Opt{kgo.DialTLSConfig(ca.ClientConfig())},
		caFile:     ca.File, serverFile: server.File,
	}, free.Close()
}
