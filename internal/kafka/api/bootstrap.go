package api

import (
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/kafka/compat"
)

// Some clients forget their seeds once they have Metadata, and never find a cluster whose nodes have all been replaced.
// They are told of the address that outlives the nodes, as one more broker, which leads nothing. Others are not, since
// a tool that asks every broker for its groups would count one node twice.

// bootstrapID is between the ids that nodes have in practice and those of wide maps.
const bootstrapID = firstWideID - 1

// bootstrapBrokers has that broker, if the client needs it.
func (c *call) bootstrapBrokers(req *kmsg.MetadataRequest) []kmsg.MetadataResponseBroker {
	config := &c.conn.server.config
	needs := c.mayBeAiokafka(req)
	if c.conn.gets(compat.ListBootstrap) {
		needs = len(req.Topics) > 0 || !c.conn.inNoRow() // kafka-python's tools ask every broker, and Java's drop repeats
	}
	if !needs || config.BootstrapHost == "" {
		return nil
	}
	return []kmsg.MetadataResponseBroker{{NodeID: bootstrapID, Host: config.BootstrapHost, Port: config.BootstrapPort}}
}
