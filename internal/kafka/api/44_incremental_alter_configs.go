// IncrementalAlterConfigs, v0 to v1.

package api

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/kafka/compat"
)

type settingChange = kmsg.IncrementalAlterConfigsRequestResourceConfig

// listSettings are those that can be appended to and subtracted from, with their defaults.
var listSettings = map[string]string{
	"cleanup.policy": "delete",
	"follower.replication.throttled.replicas": "",
	"leader.replication.throttled.replicas":   "",
}

// weighAlteredConfigs is for the overrides that there are already, since a change is stored with all of them.
func (s *Server) weighAlteredConfigs(_ *call, req *kmsg.IncrementalAlterConfigsRequest) (bytes int) {
	for _, asked := range req.Resources {
		bytes += s.weighSettings(resourceKey{asked.ResourceType, asked.ResourceName})
	}
	return s.upToRoom(bytes)
}

func (s *Server) incrementalAlterConfigs(ctx context.Context, req *kmsg.IncrementalAlterConfigsRequest) kmsg.Response {
	resp := kmsg.NewPtrIncrementalAlterConfigsResponse()
	keyOf := func(r kmsg.IncrementalAlterConfigsRequestResource) resourceKey {
		return resourceKey{r.ResourceType, r.ResourceName}
	}
	altering := s.newAlteration(ctx, repeats(req.Resources, keyOf), req.ValidateOnly)
	resp.Resources = sideBySide(req.Resources, func(asked kmsg.IncrementalAlterConfigsRequestResource) kmsg.IncrementalAlterConfigsResponseResource {
		err := checkChanges(asked.Configs)
		if err == nil {
			err = altering.configure(keyOf(asked), func(overrides map[string]string) {
				for _, change := range asked.Configs {
					applyChange(overrides, change)
				}
			})
		}
		outcome := kmsg.IncrementalAlterConfigsResponseResource{ResourceType: asked.ResourceType, ResourceName: asked.ResourceName}
		outcome.ErrorCode, outcome.ErrorMessage = adminOutcome(err)
		return outcome
	})
	return resp
}

func checkChanges(changes []settingChange) error {
	repeated := repeats(changes, func(c settingChange) string { return c.Name })
	for _, change := range changes {
		_, isList := listSettings[change.Name]
		switch {
		case repeated[change.Name]:
			return errRepeated
		case change.Op < kmsg.IncrementalAlterConfigOpSet || change.Op > kmsg.IncrementalAlterConfigOpSubtract:
			return compat.Refuse(kerr.InvalidRequest.Code, fmt.Sprintf("operation %d is not known", change.Op))
		case change.Op != kmsg.IncrementalAlterConfigOpDelete && change.Value == nil:
			return errNullSetting
		case change.Op >= kmsg.IncrementalAlterConfigOpAppend && !isList:
			return compat.Refuse(kerr.InvalidConfig.Code, change.Name+" is not a list")
		}
	}
	return nil
}

func applyChange(overrides map[string]string, change settingChange) {
	switch change.Op {
	case kmsg.IncrementalAlterConfigOpSet:
		overrides[change.Name] = *change.Value
	case kmsg.IncrementalAlterConfigOpDelete:
		delete(overrides, change.Name)
	default:
		old, overridden := overrides[change.Name]
		if !overridden {
			old = listSettings[change.Name]
		}
		given, isGiven := splitList(*change.Value), map[string]bool{}
		for _, item := range given {
			isGiven[item] = true
		}
		items := slices.DeleteFunc(splitList(old), func(item string) bool { return isGiven[item] })
		if change.Op == kmsg.IncrementalAlterConfigOpAppend {
			items = append(items, given...)
		}
		overrides[change.Name] = strings.Join(items, ",")
	}
}

func splitList(list string) []string {
	return strings.FieldsFunc(list, func(r rune) bool { return r == ',' || r == ' ' })
}
