//go:build clients

package clients

import (
	"testing"
)

var behindTwoDoors shape = func(r *rig) { r.door, r.twoDoors = true, true }

// Its fetches and its group's requests come through different doors.
func TestLibrdkafkaCommitsNothingUnreadWhenItClosesBehindTwoDoors(t *testing.T) {
	for _, how := range []string{"classic", "assign"} {
		t.Run(how, func(t *testing.T) {
			forEachOf(t, []Client{Librdkafka}, func(t *testing.T, client Client) {
				r := newRig(t, 1, behindTwoDoors, func(r *rig) { r.firstNodes = 1 }) // a young cluster may move its coordinator
				r.endTransactions("read", "unread", "unread")
				r.runPython(client, readAndClose, how, "one")
				if commit := r.firstCommit(); commit != 1 && commit != 2 { // the event, and its marker
					t.Errorf("it read offset 0, and committed %d", commit)
				}
			})
		})
	}
}
