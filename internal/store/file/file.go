// Package file keeps a bucket in a folder, which any number of processes may share.
package file

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

const (
	// draftsDir holds objects while they are written. No key has a tilde.
	draftsDir = "~drafts"
	// A draft this old was left by a process that died.
	staleDraftAge        = time.Hour
	fileWriteBufferBytes = 256 << 10
	// A Delete may remove an empty directory just as a put has made it, so the put makes it again.
	maxMkdirRaces = 16
	// maxWalks bounds how often one listing begins again. A link that leads nowhere looks deleted every time.
	maxWalks = 64
	// A call to a mount that hangs cannot be cancelled, and keeps its thread. The Go runtime ends a process that has 10,000.
	maxFileCalls = 512
)

// A bucket keeps each object in a file named by its key. Any number of processes may share it.
//
// An object is written and synced as a draft, then given its name by a hard link, which fails if
// the name is taken. The name is visible before its directory is synced, so the draft stays
// until then: whoever meets a file with a second link syncs the directories itself before it
// answers. Nobody ever learns of an object that a power cut could take back.
type bucket struct {
	root string
	// witness is in the root for as long as that is there.
	witness string
	calls   chan struct{} // a semaphore of maxFileCalls
}

func newBucket(dir string) *bucket {
	return &bucket{root: filepath.Clean(dir), witness: draftsDir, calls: make(chan struct{}, maxFileCalls)}
}

// enter waits until another call may be under way. If it returns nil, leave must follow.
func (b *bucket) enter(ctx context.Context) error {
	select {
	case b.calls <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (b *bucket) leave() { <-b.calls }

// Open makes the folder if need be.
func Open(dir string) (store.Bucket, error) {
	b := newBucket(dir)
	err := b.makeDrafts()
	if err == nil {
		err = syncDir(filepath.Dir(b.root))
	}
	if err != nil {
		return nil, store.Misconfigured("%v: name a directory that this user can write", err)
	}
	b.closeToOthers()
	b.removeStaleDrafts()
	return b, nil
}

// OpenExisting refuses a folder that is not there, and leaves one that is as it was found.
func OpenExisting(dir string) (store.Bucket, error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, store.Misconfigured("%v: check the path in --store", err)
	}
	b := newBucket(dir)
	if b.checkRoot() != nil && slices.ContainsFunc(entries, isCatalog) { // a copy that was made object by object has no drafts
		b.witness = format.CatalogPrefix
	}
	return b, nil
}

func isCatalog(entry fs.DirEntry) bool { return entry.Name()+"/" == format.CatalogPrefix }

// removeStaleDrafts only frees space, so it ignores errors.
func (b *bucket) removeStaleDrafts() {
	drafts, _ := os.ReadDir(b.path(draftsDir))
	for _, draft := range drafts {
		if info, err := draft.Info(); err == nil && time.Since(info.ModTime()) > staleDraftAge {
			_ = os.Remove(b.path(draftsDir + "/" + draft.Name()))
		}
	}
}

func (b *bucket) path(key string) string { return filepath.Join(b.root, key) }

func (b *bucket) Put(ctx context.Context, key string, body [][]byte) error {
	return b.put(ctx, key, body, func(draft, name string) error {
		// A rename uses up its source, and the draft has to stay.
		spare := draft + ".spare"
		if err := os.Link(draft, spare); err != nil {
			return err
		}
		defer os.Remove(spare)
		return os.Rename(spare, name)
	})
}

func (b *bucket) PutIfAbsent(ctx context.Context, key string, body [][]byte) error {
	return b.put(ctx, key, body, func(draft, name string) error {
		if err := store.AwaitRelease(ctx); err != nil {
			return err
		}
		return os.Link(draft, name)
	})
}

func (b *bucket) put(ctx context.Context, key string, body [][]byte, publish func(draft, name string) error) error {
	if err := b.enter(ctx); err != nil {
		return err
	}
	defer b.leave()
	if b.witness != draftsDir && b.checkRoot() == nil {
		_ = b.makeDir(draftsDir) // writing reports what matters
	}
	draft := b.path(draftsDir + "/" + rand.Text())
	if err := b.writeSynced(draft, body); err != nil {
		_ = os.Remove(draft)
		return err
	}
	err := publish(draft, b.path(key))
	for races := 0; errors.Is(err, fs.ErrNotExist) && races < maxMkdirRaces; races++ {
		_ = b.makeDir(path.Dir(key)) // publishing reports what matters
		err = publish(draft, b.path(key))
	}
	if syncErr := b.syncName(key); syncErr != nil {
		return syncErr // the draft stays, to warn readers
	}
	_ = os.Remove(draft)
	if errors.Is(err, fs.ErrExist) {
		return store.ErrExists
	}
	return err
}

func (b *bucket) writeSynced(name string, body [][]byte) error {
	f, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, fileMode)
	if err != nil {
		return err
	}
	w := bufio.NewWriterSize(f, int(min(store.BodyBytes(body), fileWriteBufferBytes)))
	for _, part := range body {
		_, _ = w.Write(part) // Flush reports the first error
	}
	return errors.Join(w.Flush(), b.giveToOwner(name), f.Sync(), f.Close())
}

// syncName makes durable every directory entry on the way to key.
func (b *bucket) syncName(key string) error {
	for dir := key; dir != "."; {
		dir = path.Dir(dir)
		if err := syncDir(b.path(dir)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func syncDir(name string) error {
	dir, err := os.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// settle makes sure that a file which is about to be reported is durable.
func (b *bucket) settle(key string, info fs.FileInfo) error {
	if stat, ok := info.Sys().(*syscall.Stat_t); ok && stat.Nlink == 1 {
		return nil
	}
	return b.syncName(key)
}

// checkRoot keeps a directory that was removed or unmounted from looking like an empty bucket.
func (b *bucket) checkRoot() error {
	if _, err := os.Stat(b.path(b.witness)); err != nil {
		return fmt.Errorf("the store's directory is gone: %w", err)
	}
	return nil
}

func (b *bucket) Get(ctx context.Context, key string, r store.Range) ([]byte, error) {
	if err := b.enter(ctx); err != nil {
		return nil, err
	}
	defer b.leave()
	f, err := os.Open(b.path(key))
	if errors.Is(err, fs.ErrNotExist) {
		if err = b.checkRoot(); err == nil {
			err = store.ErrNotFound
		}
	}
	if err != nil {
		return nil, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	start, end := r.Within(info.Size())
	data := make([]byte, end-start)
	if _, err := f.ReadAt(data, start); err != nil {
		return nil, err
	}
	return data, b.settle(key, info)
}

func (b *bucket) List(ctx context.Context, prefix, after string, limit int) ([]store.Object, error) {
	if err := b.enter(ctx); err != nil {
		return nil, err
	}
	defer b.leave()
	dir, _ := path.Split(prefix)
	for walks := 1; ; walks++ {
		l := fileListing{bucket: b, prefix: prefix, after: after, limit: limit}
		if err := l.walk(dir); err == nil {
			return l.objects, b.checkRoot()
		} else if !errors.Is(err, errDeletedMeanwhile) || walks == maxWalks {
			return nil, err
		}
	}
}

// errDeletedMeanwhile begins a listing again. Skipping the file would not do: a checkpoint is deleted
// after a newer one is written, and a listing that missed both would show a lane without any.
var errDeletedMeanwhile = errors.New("an object was deleted while it was being listed")

// A fileListing walks only the directories that can hold its keys, and stops once it has enough.
type fileListing struct {
	bucket        *bucket
	prefix, after string
	limit         int
	objects       []store.Object
}

func (l *fileListing) walk(dir string) error {
	keys, err := l.candidates(dir)
	for _, key := range keys {
		if err != nil || len(l.objects) >= l.limit {
			break
		}
		if strings.HasSuffix(key, "/") {
			err = l.walk(key)
		} else {
			err = l.add(key)
		}
	}
	return err
}

// candidates names directories with their final slash, which sorts them where their keys sort.
func (l *fileListing) candidates(dir string) ([]string, error) {
	entries, err := os.ReadDir(l.bucket.path(dir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var keys []string
	for _, entry := range entries {
		key := dir + entry.Name()
		holdsAfter := false
		if entry.IsDir() {
			key += "/"
			holdsAfter = strings.HasPrefix(l.after, key)
		}
		if key != draftsDir+"/" && strings.HasPrefix(key, l.prefix) && (key > l.after || holdsAfter) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys, err
}

func (l *fileListing) add(key string) error {
	info, err := os.Stat(l.bucket.path(key))
	if errors.Is(err, fs.ErrNotExist) {
		return errDeletedMeanwhile
	}
	if err != nil {
		return err
	}
	l.objects = append(l.objects, store.Object{Key: key, Size: info.Size(), Modified: info.ModTime()})
	return l.bucket.settle(key, info)
}

func (b *bucket) Delete(ctx context.Context, keys []string) error {
	if err := b.enter(ctx); err != nil {
		return err
	}
	defer b.leave()
	oneKeyByDir := map[string]string{}
	for _, key := range keys {
		if err := os.Remove(b.path(key)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		oneKeyByDir[path.Dir(key)] = key
	}
	for dir, key := range oneKeyByDir {
		// Empty directories would slow listings for ever. Rmdir refuses any other.
		for dir != "." && syscall.Rmdir(b.path(dir)) == nil {
			dir = path.Dir(dir)
		}
		if err := b.syncName(key); err != nil {
			return err
		}
	}
	return nil
}

// Rename gives an object another key in one step, which no other kind of bucket can. An object that has that key stays instead.
// It is no error if another call has been first.
func (b *bucket) Rename(ctx context.Context, from, to string) error {
	if err := b.enter(ctx); err != nil {
		return err
	}
	defer b.leave()
	_, err := os.Lstat(b.path(to))
	if err == nil {
		err = os.Remove(b.path(from))
	} else if errors.Is(err, fs.ErrNotExist) {
		err = os.Rename(b.path(from), b.path(to))
	}
	for races := 0; errors.Is(err, fs.ErrNotExist) && races < maxMkdirRaces; races++ {
		if _, missing := os.Lstat(b.path(from)); errors.Is(missing, fs.ErrNotExist) {
			err = b.checkRoot()
			break
		}
		_ = b.makeDir(path.Dir(to)) // renaming reports what matters
		err = os.Rename(b.path(from), b.path(to))
	}
	if err != nil {
		return err
	}
	return errors.Join(b.syncName(to), b.syncName(from))
}

// Time is this machine's clock, which is also the store's.
func (b *bucket) Time() time.Time { return time.Now() }
