package roster

import (
	"context"
	"crypto/rand"
	"fmt"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// Found returns the cluster's record, writing it if this is the first node.
func Found(ctx context.Context, client store.Client) (format.Cluster, error) {
	ours := format.Cluster{ID: format.NewNonce()}
	rand.Read(ours.PeerSecret[:])
	result := store.Do(ctx, client, store.Request{Op: store.Claim, Class: store.Flush, Key: format.ClusterKey, Body: [][]byte{ours.Encode()}})
	if result.Won || result.Err != nil {
		return ours, result.Err
	}
	theirs, err := format.DecodeCluster(result.Data)
	return theirs, format.InObject(format.ClusterKey, err)
}

// ClaimBrokerID returns the broker id of an advertised address. Clients take an id to mean one
// address for good, so it starts from a hash, and the store settles collisions.
func ClaimBrokerID(ctx context.Context, client store.Client, address string) (int32, error) {
	for attempt, ids := 0, uint32(10_000); ; attempt++ {
		// Ids are short until many addresses have been used.
		if attempt%2 == 0 && attempt > 0 && ids < 1_000_000_000 {
			ids *= 10
		}
		id := int32(format.Checksum(fmt.Appendf(nil, "%d %s", attempt, address)) % ids)
		claim := store.Request{Op: store.Claim, Class: store.Flush, Key: format.BrokerKey(id), Body: [][]byte{format.EncodeBroker(address)}}
		if result := store.Do(ctx, client, claim); result.Won || result.Err != nil {
			return id, result.Err
		}
	}
}
