package feed

import (
	"testing"
	"time"

	"driftlog/internal/log/lane"
)

const ms = time.Millisecond

func TestAnOwnerFeedsNoMoreThanItsBudget(t *testing.T) {
	const bodyBytes, seconds = 2 << 20, 10
	var budget Budget
	sent := 0
	for now := time.Duration(0); now < seconds*time.Second; now += ms {
		if budget.spend(now, bodyBytes) {
			sent += bodyBytes
		}
	}
	if rate := sent / seconds; rate < BudgetBytes || rate > BudgetBytes*105/100 {
		t.Errorf("it feeds %d bytes a second", rate)
	}
}

func TestASlowFeedGetsHeadsAndIsDroppedWhenThosePileUp(t *testing.T) {
	var supply Supply
	var budget Budget
	body, sent := make([]byte, 4<<20), 0
	supply.Asked(Ask{MaxBodyBytes: len(body)}, 0)
	for i := range time.Duration(20) {
		if !supply.Committed(i*20*ms, lane.Commit{Body: body}, &budget) {
			sent++
		}
	}
	if sent != shortQueueBytes/len(body) {
		t.Errorf("%d bodies are queued", sent)
	}
	for range maxQueuedMessages + 1 {
		supply.Committed(time.Second, lane.Commit{Body: body[:1]}, &budget)
	}
	if !supply.Over() {
		t.Error("it is still fed")
	}
}
