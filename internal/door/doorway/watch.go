package doorway

import (
	"net"
	"net/netip"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"driftlog/internal/door/protocol"
)

// A watch is one door's.
type watch struct {
	*Doorway
	conn net.Conn
	from netip.Addr
	// news has a token if the node's answers may have changed.
	news chan struct{}
	door atomic.Pointer[protocol.Door]
	// hasOthers says that its last ping was not [protocol.Ping.Cornered].
	hasOthers atomic.Bool

	// These are changed by whoever holds writing.
	writing                            sync.Mutex
	wantsView, toldOpen, toldStoreless atomic.Bool
	toldView                           *protocol.View
}

// run answers pings until the watch fails.
func (w *watch) run() {
	ended := make(chan struct{})
	var telling sync.WaitGroup
	defer telling.Wait()
	defer close(ended)
	defer w.conn.Close()
	telling.Go(func() { w.tell(ended) })
	for pings := protocol.NewReader[protocol.Ping](w.conn, protocol.MaxPingBytes); ; {
		_ = w.conn.SetDeadline(time.Now().Add(protocol.WatchPatience)) // fails only if it is closed, and then so does the read
		ping, err := pings.Read()
		if err != nil {
			return
		}
		if w.hasOthers.Store(!ping.Cornered); w.report(&ping) != nil {
			return
		}
		if ping.Door != nil {
			w.door.Store(ping.Door)
		}
		for _, moved := range ping.Move[:min(len(ping.Move), protocol.MaxMoves)] {
			w.Move(Client{w.from, moved})
		}
	}
}

func (w *watch) tell(ended <-chan struct{}) {
	for {
		select {
		case <-w.news:
			if w.report(nil) != nil {
				w.conn.Close()
			}
		case <-ended:
			return
		}
	}
}

// report answers a ping. Without one, it sends nothing unless there is news.
func (w *watch) report(ping *protocol.Ping) error {
	w.writing.Lock()
	defer w.writing.Unlock()
	report := protocol.Report{Node: w.ID.String(), Open: w.Node.Open(), Storeless: w.Node.StoreSilent()}
	if ping != nil {
		report.Ping = ping.Number
		w.wantsView.Store(ping.WantsView)
	}
	if !w.wantsView.Load() {
		w.toldView = nil
	} else if view := w.Node.View(); view != w.toldView {
		if !reflect.DeepEqual(view, w.toldView) {
			report.View = view
		}
		w.toldView = view
	}
	if ping == nil && report.View == nil && w.knows(report.Open, report.Storeless) {
		return nil
	}
	w.toldOpen.Store(report.Open)
	w.toldStoreless.Store(report.Storeless)
	return protocol.Write(w.conn, report)
}

func (w *watch) knows(open, storeless bool) bool {
	return open == w.toldOpen.Load() && storeless == w.toldStoreless.Load()
}
