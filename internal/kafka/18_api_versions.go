// ApiVersions, v0 to v5. A newer request is answered in v0, with the versions to try instead.

package kafka

import (
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func (s *Server) apiVersions(c *call, req *kmsg.ApiVersionsRequest) {
	resp := kmsg.NewPtrApiVersionsResponse()
	if c.version > c.api.maxVersion {
		c.version, resp.ErrorCode = 0, kerr.UnsupportedVersion.Code
	} else {
		resp.ErrorCode = s.checkIdentity(req)
		c.conn.homing.Store(int32(homingOf(req.ClientSoftwareName, req.ClientSoftwareVersion)))
		c.conn.bareRoutes.Store(rejoinsWhenRacksChange(req.ClientSoftwareName, req.ClientSoftwareVersion))
		librdkafka := isLibrdkafka(req.ClientSoftwareName, req.ClientSoftwareVersion)
		c.conn.barePositions.Store(librdkafka)
		c.conn.slowToSettle.Store(librdkafka)
		c.conn.heedsNudges.Store(gainsFromNudges(req.ClientSoftwareName, req.ClientSoftwareVersion))
	}
	for _, a := range s.apis {
		if a != nil {
			resp.ApiKeys = append(resp.ApiKeys,
				kmsg.ApiVersionsResponseApiKey{ApiKey: a.key.Int16(), MinVersion: a.minVersion, MaxVersion: a.maxVersion})
		}
	}
	c.reply(resp)
}

// checkIdentity tells a client whose metadata has led it to the wrong node to start afresh (KIP-1242).
func (s *Server) checkIdentity(req *kmsg.ApiVersionsRequest) int16 {
	switch {
	case (req.ClusterID == nil) != (req.NodeID == -1):
		return kerr.InvalidRequest.Code
	case req.ClusterID != nil && (*req.ClusterID != s.backend.ClusterID() || req.NodeID != s.backend.Self().ID):
		return kerr.RebootstrapRequired.Code
	}
	return 0
}
