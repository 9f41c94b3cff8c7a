package api

import "sync"

// After an abort before KIP-890, a partition's owner refuses the producer's batches on the connections that it had. A client that
// notices when an idle connection closes is spared that error: its connections are closed while it waits for AddPartitionsToTxn.

// transactors are the connections of such clients, by the producer id of their last transactional batch.
type transactors struct {
	mu   sync.Mutex
	byID map[int64]map[*conn]bool
}

// A transactor is guarded by transactors.mu. Only its connection's reader changes id and joined, so that reads them freely.
type transactor struct {
	id                       int64
	joined, hungUpOn, closed bool
}

// HangUpOn closes a producer's connections, once what they have in flight is answered. It does not wait.
func (s *Server) HangUpOn(producerID int64) {
	ts := &s.transactors
	ts.mu.Lock()
	conns := ts.byID[producerID]
	delete(ts.byID, producerID)
	for c := range conns {
		c.transactor.hungUpOn = true
	}
	ts.mu.Unlock()
	for c := range conns {
		go c.Finish() // closing a TLS connection writes to it
	}
}

func (ts *transactors) join(c *conn, producerID int64) {
	if c.transactor.joined && c.transactor.id == producerID {
		return
	}
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if c.transactor.closed {
		return
	}
	ts.removeLocked(c)
	if ts.byID[producerID] == nil {
		ts.byID[producerID] = map[*conn]bool{}
	}
	ts.byID[producerID][c], c.transactor.id, c.transactor.joined = true, producerID, true
}

func (ts *transactors) leave(c *conn) (hungUpOn bool) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	c.transactor.closed = true
	ts.removeLocked(c)
	return c.transactor.hungUpOn
}

func (ts *transactors) removeLocked(c *conn) {
	conns := ts.byID[c.transactor.id]
	if delete(conns, c); len(conns) == 0 {
		delete(ts.byID, c.transactor.id)
	}
}
