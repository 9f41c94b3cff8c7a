package catalog

import (
	"errors"
	"strconv"
	"testing"

	"driftlog/internal/format"
)

func setForCluster(name, value string) Plan {
	return ConfigureCluster(func(overrides map[string]string) { overrides[name] = value })
}

func firstUse(name string, placedSlots int64) Plan {
	return CreateOnFirstUse(name, format.NewNonce(), func(int) int64 { return placedSlots })
}

func wantRefusal(t *testing.T, c *Catalog, plan Plan, want error) {
	t.Helper()
	if err := c.Change(t.Context(), plan); !errors.Is(err, want) {
		t.Errorf("got %v, want %v", err, want)
	}
}

func TestFirstUseGoesByTheNewestSettingsOnANodeThatIsBehind(t *testing.T) {
	client := newClient()
	admin, behind := open(client, 1), open(client, 1)
	mustChange(t, behind, firstUse("first", 0))
	mustChange(t, admin, setForCluster("num.partitions", "3"))
	mustChange(t, behind, firstUse("second", 0))
	if s := behind.Snapshot(); s.TopicByName("first").Partitions() != 1 || s.TopicByName("second").Partitions() != 3 {
		t.Errorf("%+v", s.Topics())
	}
	mustChange(t, admin, setForCluster("auto.create.topics.enable", "FALSE"))
	wantRefusal(t, behind, firstUse("third", 0), ErrUnknownTopic)
	wantRefusal(t, behind, firstUse("second", 0), ErrTopicExists)
	for name, value := range map[string]string{"num.partitions": "0", "auto.create.topics.enable": "no", "log.retention.ms": "1"} {
		wantRefusal(t, admin, setForCluster(name, value), ErrBadSetting)
	}
}

func TestFirstUseWaitsForADeletedNameAndLeavesRoomForAdministrators(t *testing.T) {
	c := open(newClient(), 1)
	mustChange(t, c, firstUse("payments", 0))
	mustChange(t, c, Delete(1))
	wantRefusal(t, c, firstUse("payments", 1), ErrNameInUse)
	mustChange(t, c, setForCluster("num.partitions", strconv.Itoa(maxFirstUsePartitions)))
	mustChange(t, c, firstUse("payments", 2))
	mustChange(t, c, setForCluster("num.partitions", "1"))
	wantRefusal(t, c, firstUse("refunds", 2), ErrBadPartitions)
	mustChange(t, c, create("refunds", DefaultPartitions, 2))
}
