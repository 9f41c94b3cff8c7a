package localstore

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// A witness is a medium that also leaves a copy of some objects in a directory, so that a test can tell
// what the store held, and since when, without believing its clients.
//
// The copy comes first: a store that is killed between the two must not come back with an object that has none.
type witness struct {
	medium
	dir, keyContains string
}

func (w witness) save(o *object, p *payload) error {
	if strings.Contains(o.name, w.keyContains) {
		if err := w.leaveCopy(o, p); err != nil {
			return err
		}
	}
	return w.medium.save(o, p)
}

func (w witness) leaveCopy(o *object, p *payload) error {
	file, err := os.Create(filepath.Join(w.dir, fmt.Sprint("partial-", o.serial)))
	if err != nil {
		return err
	}
	if err := cmp.Or(p.writeRange(file, 0, o.size), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), filepath.Join(w.dir, fmt.Sprintf("%d-%d", int64(MachineClock()), o.serial)))
}

// MachineClock reads a clock that all processes of a machine share, and that nobody can set.
func MachineClock() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // fails only for an unknown clock
	return time.Duration(now.Nano())
}

// TakeCopies removes the copies that are in a Config.CopyDir. It passes on each, with the [MachineClock] just before its object was stored.
func TakeCopies(dir string, take func(at time.Duration, object []byte)) error {
	files, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	for _, file := range files {
		var at, serial int64
		if _, err := fmt.Sscanf(file.Name(), "%d-%d", &at, &serial); err != nil {
			continue // it is being written
		}
		path := filepath.Join(dir, file.Name())
		object, err := os.ReadFile(path)
		if err := cmp.Or(err, os.Remove(path)); err != nil {
			return err
		}
		take(time.Duration(at), object)
	}
	return nil
}
