// ApiVersions, v0 to v5. A newer request is answered in v0, with the versions to try instead.

package api

import (
	"time"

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
		c.noteSoftware(req.ClientSoftwareName, req.ClientSoftwareVersion)
		if c.request().Recognize(req); c.caller() != nil {
			// Once it has an answer, such a client never greets this broker again, even if the node restarts.
			s.config.AwaitGreeter(s.ctx, c.request().NoteLogin())
		}
		c.conn.awaitUse(c.request().Client())
		resp.ThrottleMillis = int32(c.conn.pause.Greet(c.request()).Milliseconds())
	}
	c.request().Greeted(req.ClientSoftwareName, time.Now())
	c.conn.dateByGreeting()
	resp.ApiKeys = s.apiKeys
	if s.config.WriteVersion != nil {
		tellVersions(resp, s.config.WriteVersion())
		if c.request().MayHaveOwnEpochs(req.Version) {
			tellOwnEpochs(resp)
		}
	}
	c.reply(resp)
}

// keys are the same in every reply, which shares them.
func (t *apiTable) keys() (keys []kmsg.ApiVersionsResponseApiKey) {
	for _, a := range t {
		if a != nil {
			keys = append(keys, kmsg.ApiVersionsResponseApiKey{ApiKey: a.key.Int16(), MinVersion: a.minVersion, MaxVersion: a.maxVersion})
		}
	}
	return keys
}

// tellVersions uses the write version as the epoch too, since it only rises.
func tellVersions(resp *kmsg.ApiVersionsResponse, write format.Version) {
	resp.SupportedFeatures = []kmsg.ApiVersionsResponseSupportedFeature{{Name: format.KafkaFeature, MinVersion: int16(format.OldestServed), MaxVersion: int16(format.Newest)}}
	resp.FinalizedFeatures = []kmsg.ApiVersionsResponseFinalizedFeature{{Name: format.KafkaFeature, MinVersionLevel: int16(write), MaxVersionLevel: int16(write)}}
	resp.FinalizedFeaturesEpoch = int64(write)
}

// tellOwnEpochs makes clients give each transaction an epoch of its own (KIP-890).
func tellOwnEpochs(resp *kmsg.ApiVersionsResponse) {
	const feature, level = "transaction.version", 2
	resp.SupportedFeatures = append(resp.SupportedFeatures, kmsg.ApiVersionsResponseSupportedFeature{Name: feature, MinVersion: level, MaxVersion: level})
	resp.FinalizedFeatures = append(resp.FinalizedFeatures, kmsg.ApiVersionsResponseFinalizedFeature{Name: feature, MinVersionLevel: level, MaxVersionLevel: level})
}

// checkIdentity tells a client whose metadata has led it to the wrong cluster to start afresh (KIP-1242). Any node may be
// another's alias, even of one that it never knew, and a client that starts afresh may pick a frozen seed.
func (s *Server) checkIdentity(req *kmsg.ApiVersionsRequest) int16 {
	switch {
	case (req.ClusterID == nil) != (req.NodeID == -1):
		return kerr.InvalidRequest.Code
	case req.ClusterID != nil && *req.ClusterID != s.backend.Routes.ClusterID():
		return kerr.RebootstrapRequired.Code
	}
	return 0
}
