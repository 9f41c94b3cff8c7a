package routing

import (
	"testing"

	"driftlog/internal/format"
)

func TestMapsSendACrowdedMembersShareOfClientsToItsMates(t *testing.T) {
	const clients = 6000
	picks := func(crowding ...uint8) (brokers []int32) {
		v := &View{BusyLanes: ClientConnections, Lanes: []Route{{}}}
		for i, level := range crowding {
			v.Lanes[0].Crew = append(v.Lanes[0].Crew, &format.Statement{Broker: int32(i), Crowding: level})
		}
		for key := range uint64(clients) {
			brokers = append(brokers, v.Map(Client{Key: format.Mix(key, key)}).Pick(0, format.Partition{}).Broker)
		}
		return brokers
	}
	usual := picks(0, 0, 0)
	for _, test := range []struct {
		crowding    []uint8
		least, most int // that move
	}{
		{[]uint8{format.MaxCrowding / 4, 0, 0}, clients / 15, clients / 10},
		{[]uint8{format.MaxCrowding, 0, 0}, clients * 3 / 10, clients * 4 / 10},
		{[]uint8{format.MaxCrowding, format.MaxCrowding, format.MaxCrowding}, 0, 0},
	} {
		moved := 0
		for i, broker := range picks(test.crowding...) {
			if broker != usual[i] && usual[i] != 0 || broker == 0 && test.crowding[0]-test.crowding[1] == format.MaxCrowding {
				t.Fatalf("with %v a client of node %d is sent to node %d", test.crowding, usual[i], broker)
			} else if broker != usual[i] {
				moved++
			}
		}
		if moved < test.least || moved > test.most {
			t.Errorf("with %v, %d of %d clients move", test.crowding, moved, clients)
		}
	}
}
