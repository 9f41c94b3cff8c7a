package lane

import "sync"

// A Signal wakes everyone who waits for something to change. The zero value is ready to use.
type Signal struct {
	mu      sync.Mutex
	changed chan struct{}
	// Also, if it is set before the first use, is raised with it.
	Also *Signal
}

// Next returns a channel that the next Raise closes. Take it before looking at what may change.
func (s *Signal) Next() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.changed == nil {
		s.changed = make(chan struct{})
	}
	return s.changed
}

func (s *Signal) Raise() {
	if s.Also != nil {
		s.Also.Raise()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.changed != nil {
		close(s.changed)
		s.changed = nil
	}
}
