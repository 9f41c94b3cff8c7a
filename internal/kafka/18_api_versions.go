// ApiVersions, v0 to v5. A newer request is answered in v0, with the versions to try instead.

package kafka

import (
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/format"
)

func (s *Server) apiVersions(c *call, req *kmsg.ApiVersionsRequest) {
	resp := kmsg.NewPtrApiVersionsResponse()
	if c.version > c.api.maxVersion {
		c.version, resp.ErrorCode = 0, kerr.UnsupportedVersion.Code
	} else {
		resp.ErrorCode = s.checkIdentity(req)
		c.conn.discovered.Store(req.ClusterID != nil)
		c.conn.workarounds.Store(uint32(s.recognizer.Recognize(req.ClientSoftwareName, req.ClientSoftwareVersion)))
	}
	for _, a := range s.apis {
		if a != nil {
			resp.ApiKeys = append(resp.ApiKeys,
				kmsg.ApiVersionsResponseApiKey{ApiKey: a.key.Int16(), MinVersion: a.minVersion, MaxVersion: a.maxVersion})
		}
	}
	if s.config.WriteVersion != nil {
		tellVersions(resp, s.config.WriteVersion())
	}
	c.reply(resp)
}

// tellVersions uses the write version as the epoch too, since it only rises.
func tellVersions(resp *kmsg.ApiVersionsResponse, write format.Version) {
	resp.SupportedFeatures = []kmsg.ApiVersionsResponseSupportedFeature{{Name: format.KafkaFeature, MinVersion: int16(format.Oldest), MaxVersion: int16(format.Newest)}}
	resp.FinalizedFeatures = []kmsg.ApiVersionsResponseFinalizedFeature{{Name: format.KafkaFeature, MinVersionLevel: int16(write), MaxVersionLevel: int16(write)}}
	resp.FinalizedFeaturesEpoch = int64(write)
}

// checkIdentity tells a client whose metadata has led it to the wrong node to start afresh (KIP-1242).
func (s *Server) checkIdentity(req *kmsg.ApiVersionsRequest) int16 {
	switch {
	case (req.ClusterID == nil) != (req.NodeID == -1):
		return kerr.InvalidRequest.Code
	case req.ClusterID != nil && (*req.ClusterID != s.backend.ClusterID() || !s.answersFor(req.NodeID)):
		return kerr.RebootstrapRequired.Code
	}
	return 0
}
