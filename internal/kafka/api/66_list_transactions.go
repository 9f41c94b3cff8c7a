// ListTransactions, v0 to v2. A node lists the ids for which FindCoordinator names it; clients ask every node.
// A door's broker lists a fixed share of the shards.

package api

import (
	"context"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/coordinator/group"
	"driftlog/internal/coordinator/transaction"
)

const durationFilterVersion = 1

func (s *Server) weighTransactions(*call, *kmsg.ListTransactionsRequest) int {
	ids := s.config.Transactions.ListExtent()
	return weightOf(ids.Items, ids.Bytes)
}

func (s *Server) listTransactions(ctx context.Context, req *kmsg.ListTransactionsRequest) kmsg.Response {
	resp := kmsg.NewPtrListTransactionsResponse()
	slices.Sort(req.ProducerIDFilters)
	list := transaction.ListRequest{ProducerIDs: slices.Compact(req.ProducerIDFilters)}
	for _, state := range withoutRepeats(req.StateFilters, func(state string) string { return state }) {
		if slices.Contains(transaction.States, state) {
			list.States = append(list.States, state)
		} else {
			resp.UnknownStateFilters = append(resp.UnknownStateFilters, state)
		}
	}
	if len(list.States) == 0 && len(resp.UnknownStateFilters) > 0 {
		return resp
	}

	listings, err := callOf(ctx).transactionListings(ctx, list)
	if err != nil {
		// Clients retry a listing on this code, and not on NOT_COORDINATOR.
		return &kmsg.ListTransactionsResponse{ErrorCode: kerr.CoordinatorLoadInProgress.Code}
	}
	anyAge := req.Version < durationFilterVersion || req.DurationFilterMillis < 0
	listings = slices.DeleteFunc(listings, func(l transaction.Listing) bool {
		old := anyAge || l.Began >= 0 && l.Age.Milliseconds() >= req.DurationFilterMillis
		return !old || !callerOf(ctx).Allows(auth.Describe, auth.TransactionalID(l.ID))
	})
	if pattern := orEmpty(req.TransactionalIDPattern); pattern != "" {
		if listings, resp.ErrorCode = matchingIDs(pattern, listings); resp.ErrorCode != 0 {
			return resp
		}
	}
	elsewhere := func(l transaction.Listing) bool { return s.coordinatedElsewhere(ctx, l.ID) }
	if code := connOf(ctx).client.RepeatedIDsCode(); code != 0 && slices.ContainsFunc(listings, elsewhere) {
		return &kmsg.ListTransactionsResponse{ErrorCode: code}
	}
	for _, l := range listings {
		resp.TransactionStates = append(resp.TransactionStates, kmsg.ListTransactionsResponseTransactionState{
			TransactionalID: l.ID, ProducerID: l.Epoch.ProducerID, TransactionState: l.State,
		})
	}
	return resp
}

// matchingIDs takes listings that are in order.
func matchingIDs(pattern string, listings []transaction.Listing) (matching []transaction.Listing, code int16) {
	ids := make([]string, len(listings))
	for i, l := range listings {
		ids[i] = l.ID
	}
	ids, ok := group.Matching(pattern, ids)
	if !ok {
		return nil, kerr.InvalidRegularExpression.Code
	}
	return slices.DeleteFunc(listings, func(l transaction.Listing) bool {
		_, matches := slices.BinarySearch(ids, l.ID)
		return !matches
	}), 0
}

func (c *call) transactionListings(ctx context.Context, list transaction.ListRequest) ([]transaction.Listing, error) {
	if share := c.conn.route.Share(); share != nil {
		c.conn.server.backend.Routes.AwaitOwners(ctx)
		return c.transactions().ListShards(ctx, share.Shards(), list)
	}
	return c.transactions().List(ctx, c.repeater(), list)
}
