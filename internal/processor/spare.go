// Package processor tells how much processor the process has: what it may use, what it has used, and when it has some to spare.
package processor

import (
	"os"
	"runtime"
	"runtime/metrics"
	"syscall"
	"time"
)

// mostYielded is how much of each processor's time goes to other work before a wait ends anyway, so that nothing starves the waiter.
const mostYielded = 10 * time.Millisecond

// A Spare finds the moments at which the process has a processor to spare. Go's scheduler has no priorities, but it polls the network
// only when it has nothing else to run, or every 10 ms. So a goroutine that waits for a pipe which is ready already runs after all others.
// The zero Spare is ready for use, by one goroutine.
type Spare struct {
	reader, writer *os.File
	// usedAt is the process's time at the end of the last wait.
	usedAt time.Duration
}

// Await returns when fewer goroutines wait for a processor than there are processors.
func (s *Spare) Await() {
	processors := runtime.GOMAXPROCS(0)
	for {
		if s.goLast() != nil { // out of files, most likely
			runtime.Gosched()
		}
		if used := Used(); runnable() < processors || used-s.usedAt >= time.Duration(processors)*mostYielded {
			s.usedAt = used
			return
		}
	}
}

func runnable() int {
	sample := [...]metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(sample[:])
	return int(sample[0].Value.Uint64())
}

func (s *Spare) goLast() (err error) {
	if s.reader == nil {
		if s.reader, s.writer, err = os.Pipe(); err != nil {
			return err
		}
	}
	raw, err := s.reader.SyscallConn()
	if err != nil {
		return err
	}
	var token [1]byte
	written := false
	// The token is written inside the read, since Go forgets an earlier readiness when a read begins.
	if waitErr := raw.Read(func(fd uintptr) (done bool) {
		if written {
			_, err = syscall.Read(int(fd), token[:])
			return err != syscall.EAGAIN
		}
		_, err = s.writer.Write(token[:])
		written = true
		return err != nil
	}); waitErr != nil {
		return waitErr
	}
	return err
}

// Used is the processor time that the process has had.
func Used() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
