package chaos

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/test/chaos/history"
)

func TestALostSessionNamesTheDialWhoseErrorEndedIt(t *testing.T) {
	dir := t.TempDir()
	s, err := beginSession(Load{Dir: dir}, 0, 0)
	if err != nil {
		t.Fatal(err)
	}
	s.advertisers.Store("dead:9092", "node-1")
	watch, refusal := dialWatch{s, "member"}, &net.OpError{Op: "dial", Err: os.NewSyscallError("connect", syscall.ECONNREFUSED)}
	client, err := kgo.NewClient(kgo.SeedBrokers("dead:9092"), kgo.WithHooks(watch),
		kgo.Dialer(watch.numbering(func(context.Context, string, string) (net.Conn, error) { return nil, refusal })))
	if err != nil {
		t.Fatal(err)
	}
	_, err = client.SeedBrokers()[0].Request(t.Context(), &kmsg.FindCoordinatorRequest{})
	recordError(s.Recorder, history.Entry{Client: "member"}, &kgo.ErrGroupSession{Err: err})
	client.Close()
	if err := s.Close(); err != nil {
		t.Fatal(err)
	}
	dials, named := map[int64]history.Entry{}, history.Entry{}
	for e := range history.Entries(filepath.Join(dir, HistoryFile)) {
		switch e.Kind {
		case history.DialFailed:
			dials[e.ID] = e
		case history.Dropped:
			named = dials[e.ID]
		case history.LookupSent:
			t.Error("a lookup that was refused is said to be sent")
		}
	}
	if named.Client != "member" || named.Node != "node-1" || named.Value >= 0 {
		t.Errorf("it names %+v, and not its seed's refusal", named)
	}
}
