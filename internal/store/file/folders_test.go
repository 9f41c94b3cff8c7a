package file

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/fstest"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// copiedFolder is what a tool makes that copies a bucket object by object.
func copiedFolder(t *testing.T) string {
	dir := t.TempDir()
	must(t, os.CopyFS(dir, fstest.MapFS{format.ClusterKey: {}, format.CatalogKey(0): {}}))
	return dir
}

func TestACopiedFolderIsABucketUntilItIsGone(t *testing.T) {
	dir := copiedFolder(t)
	b, err := OpenExisting(dir)
	must(t, err)
	if objects, err := b.List(t.Context(), "", "", 10); err != nil || len(objects) != 2 {
		t.Fatalf("it lists %v, %v", objects, err)
	}
	must(t, b.PutIfAbsent(t.Context(), format.CatalogKey(1), nil))
	must(t, errors.Join(os.RemoveAll(dir), os.Mkdir(dir, dirMode))) // as when it is unmounted
	if _, err := b.Get(t.Context(), format.ClusterKey, store.Range{}); err == nil || errors.Is(err, store.ErrNotFound) {
		t.Errorf("a get gives %v", err)
	}
	if b.Put(t.Context(), format.ClusterKey, nil) == nil {
		t.Error("a put succeeds")
	}
}

func TestOtherUsersCanReadNeitherOldObjectsNorNew(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0o022))
	dir := copiedFolder(t)
	b, err := Open(dir)
	must(t, err)
	must(t, b.Put(t.Context(), "packs/new", nil))
	for _, name := range []string{format.ClusterKey, format.CatalogPrefix, draftsDir, "packs", "packs/new"} {
		info, err := os.Stat(filepath.Join(dir, name))
		if must(t, err); info.Mode()&0o077 != 0 {
			t.Errorf("%s is %v", name, info.Mode())
		}
	}
}

func TestWhatIsWrittenBelongsToTheBucketsOwner(t *testing.T) {
	dir, owner := t.TempDir(), os.Geteuid()
	b, err := Open(dir)
	if must(t, err); owner == 0 && os.Chown(filepath.Join(dir, draftsDir), 1234, 1234) == nil {
		owner = 1234 // and this process is a command under sudo
	}
	must(t, b.Put(t.Context(), "packs/0/new", nil))
	must(t, filepath.Walk(filepath.Join(dir, "packs"), func(name string, info fs.FileInfo, err error) error {
		if err == nil && int(info.Sys().(*syscall.Stat_t).Uid) != owner {
			t.Errorf("%s is not user %d's", name, owner)
		}
		return err
	}))
}

func TestAListingOutlastsDeletions(t *testing.T) {
	const files, deleted = 1000, maxWalks / 2
	dir := t.TempDir()
	b, err := Open(dir)
	must(t, err)
	name := func(i int) string { return filepath.Join(dir, fmt.Sprintf("%04d", i)) }
	for i := range files {
		must(t, os.WriteFile(name(i), nil, fileMode))
	}
	done := make(chan error, 1)
	go func() {
		var err error
		for i := range deleted {
			time.Sleep(time.Millisecond)
			err = errors.Join(err, os.Remove(name(files-1-i)))
		}
		done <- err
	}()
	for len(done) == 0 {
		if objects, err := b.List(t.Context(), "", "", files); err != nil || len(objects) < files-deleted {
			t.Errorf("it lists %d objects: %v", len(objects), err)
		}
	}
	must(t, <-done)
}

func TestTheDraftsOfARestoredBucketBelongToItsOwner(t *testing.T) {
	dir, owner := t.TempDir(), os.Geteuid()
	must(t, os.Mkdir(filepath.Join(dir, "catalog"), dirMode))
	if owner == 0 && os.Chown(filepath.Join(dir, "catalog"), 1234, 1234) == nil {
		owner = 1234 // and this process is a command under sudo
	}
	_, err := Open(dir)
	must(t, err)
	info, err := os.Stat(filepath.Join(dir, draftsDir))
	if must(t, err); int(info.Sys().(*syscall.Stat_t).Uid) != owner {
		t.Errorf("they are not user %d's", owner)
	}
}
