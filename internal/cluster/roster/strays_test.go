package roster

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/store/driver"
)

func TestOthersObjectsAmongTheHeartbeatsAreKeptAndHideNoNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const self, dead, living = 1, 2, 0xf << 60
		bucket := driver.NewMemory()
		put := func(keys ...string) {
			for _, key := range keys {
				if err := bucket.Put(t.Context(), key, nil); err != nil {
					t.Fatal(err)
				}
			}
		}
		strays := []string{"members/alice.csv", "members/cluster", format.HeartbeatKey(dead) + "/cluster"}
		for slot := range int64(maxNodesListed) {
			strays = append(strays, format.HeartbeatsPrefix+format.CatalogKey(slot))
		}
		put(append(strays, format.HeartbeatKey(dead))...)
		time.Sleep(2 * deleteAfter)
		put(format.HeartbeatKey(living))

		client := &readers{Client: driver.NewDriver(bucket, driver.DriverOptions{})}
		roster := &Roster{
			Client: client, View: func() *routing.View { return &routing.View{Self: &format.Statement{ID: self}} },
			Update: func(func(Observer)) {}, Serving: func() bool { return false },
		}
		roster.Join(t.Context())
		if err := roster.clearDead(t.Context()); err != nil {
			t.Fatal(err)
		}
		if left, err := bucket.List(t.Context(), format.HeartbeatsPrefix, "", 2*maxNodesListed); len(left) != len(strays)+2 {
			t.Errorf("%d objects are left, of two heartbeats and %d others: %v", len(left), len(strays), err)
		}
		if !slices.Contains(client.keys, format.HeartbeatKey(living)) {
			t.Errorf("the heartbeats that were read are %q", client.keys)
		}
	})
}

// A copy of a bucket that gets no deletes has them.
func TestTheHeartbeatsOfAllNodesThatEverRanHideNoLivingNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const self, living, dead = 0xe << 60, 0xf << 60, 2*maxNodesListed + 1
		bucket := driver.NewMemory()
		beat := func(id format.NodeID) {
			if err := bucket.Put(t.Context(), format.HeartbeatKey(id), [][]byte{format.Heartbeat{Statement: &format.Statement{ID: id}}.Encode()}); err != nil {
				t.Fatal(err)
			}
		}
		for id := range format.NodeID(dead) {
			beat(id + 1)
		}
		time.Sleep(2 * deleteAfter)
		beat(living)

		client := &readers{Client: driver.NewDriver(bucket, driver.DriverOptions{})}
		if census, err := PreviewCensus(t.Context(), client.Client, time.Now); err != nil || len(census) != 1 {
			t.Errorf("the census has %d nodes: %v", len(census), err)
		}
		roster := &Roster{
			Client: client, View: func() *routing.View { return &routing.View{Self: &format.Statement{ID: self}} },
			Update: func(func(Observer)) {}, Serving: func() bool { return false },
		}
		roster.Join(t.Context())
		if !slices.Contains(client.keys, format.HeartbeatKey(living)) || len(*roster.dead.Load()) == 0 {
			t.Errorf("%d heartbeats were read, and %d keys are to be deleted", len(client.keys), len(*roster.dead.Load()))
		}
	})
}
