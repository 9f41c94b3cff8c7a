// ListGroups, v0 to v5. A node lists the groups for which FindCoordinator names it; clients ask every node.

package api

import (
	"context"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/coordinator/shard"
)

func (s *Server) weighGroups(*call, *kmsg.ListGroupsRequest) int {
	groups := s.config.Groups.ListExtent()
	return weightOf(groups.Items, groups.Bytes)
}

func (s *Server) listGroups(ctx context.Context, req *kmsg.ListGroupsRequest) kmsg.Response {
	listings, err := callOf(ctx).groups().List(ctx, callOf(ctx).repeater())
	if err != nil {
		if c := callOf(ctx).conn; c.client.MayIgnoreListingError() {
			c.Drop("groups cannot be listed")
		}
		// Clients retry a listing on this code, and not on NOT_COORDINATOR.
		return &kmsg.ListGroupsResponse{ErrorCode: kerr.CoordinatorLoadInProgress.Code}
	}
	resp := kmsg.NewPtrListGroupsResponse()
	caller := callerOf(ctx)
	for _, listing := range listings {
		visible := caller.Allows(auth.Describe, auth.Cluster) || caller.Allows(auth.Describe, auth.Group(listing.Group))
		if visible && passesFilter(req.StatesFilter, listing.State) && passesFilter(req.TypesFilter, listing.Type) {
			resp.Groups = append(resp.Groups, kmsg.ListGroupsResponseGroup{
				Group: listing.Group, ProtocolType: listing.ProtocolType, GroupState: listing.State, GroupType: listing.Type,
			})
		}
	}
	return resp
}

// repeater is for a [shard.Lister].
func (c *call) repeater() shard.Repeater {
	switch {
	case c.conn.client.AppendsListings():
		return shard.Repeater(c.conn.id) | shard.KeepsNames
	case c.conn.client.RepeatsListings():
		return shard.Repeater(c.conn.id) &^ shard.KeepsNames // the id is random
	}
	return 0
}

func passesFilter(filter []string, value string) bool {
	return len(filter) == 0 || slices.ContainsFunc(filter, func(wanted string) bool { return strings.EqualFold(wanted, value) })
}
