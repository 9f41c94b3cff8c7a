package api

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// All other changes of a node wait meanwhile. It takes a tenth of a second, and minutes if each pair of items is compared.
func TestAppendingOneLongListToAnotherIsQuick(t *testing.T) {
	const name, items = "leader.replication.throttled.replicas", 300_000
	overrides, began := map[string]string{}, time.Now()
	for broker := range 2 {
		var list strings.Builder
		for partition := range items {
			fmt.Fprintf(&list, "%06d:%d,", partition, broker)
		}
		applyChange(overrides, settingChange{Name: name, Op: kmsg.IncrementalAlterConfigOpAppend, Value: new(list.String())})
	}
	if got, took := len(splitList(overrides[name])), time.Since(began); got != 2*items || took > time.Minute {
		t.Errorf("%d items took %v", got, took)
	}
}
