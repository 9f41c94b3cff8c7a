package localstore

import (
	"maps"
	"time"
)

// A keyLimit enforces [Faults.KeyWriteRate]. It is as strict as Google's could be: it allows no burst, and counts a put whose condition then fails.
type keyLimit struct {
	lastWrite map[string]time.Time
	sweptAt   time.Time
}

// allow counts the write, if it is allowed. A rate of 0 is no limit.
func (l *keyLimit) allow(name string, perSecond float64, now time.Time) bool {
	if perSecond == 0 {
		return true
	}
	over := func(since time.Time) bool { return now.Sub(since).Seconds()*perSecond >= 1 }
	if l.lastWrite == nil {
		l.lastWrite = map[string]time.Time{}
	} else if over(l.sweptAt) {
		maps.DeleteFunc(l.lastWrite, func(_ string, at time.Time) bool { return over(at) })
		l.sweptAt = now
	}
	if at, written := l.lastWrite[name]; written && !over(at) {
		return false
	}
	l.lastWrite[name] = now
	return true
}

// mayDelete is for each key of a bulk delete.
func (in *injector) mayDelete(req *request, key string) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, active := range in.covering(req) {
		if !active.written.allow(req.bucket+"/"+key, active.KeyWriteRate, time.Now()) {
			return false
		}
	}
	return true
}
