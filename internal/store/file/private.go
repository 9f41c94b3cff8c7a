package file

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"syscall"

	"driftlog/internal/format"
)

// A bucket has events, password hashes and the nodes' key, so only its owner may read it.
const dirMode, fileMode fs.FileMode = 0o700, 0o600

// closeToOthers mends what an earlier build or a copying tool has made. It leaves the root alone, which may hold other things,
// and what is another user's, which it could not change.
func (b *bucket) closeToOthers() {
	checkpoints := format.CatalogCheckpointsPrefix
	for _, name := range append(format.LastingPrefixes[:], draftsDir, checkpoints, format.Mark("any").StoredPrefix(checkpoints)) {
		if info, err := os.Stat(b.path(name)); err == nil && info.Mode().Perm()&^dirMode != 0 {
			_ = os.Chmod(b.path(name), info.Mode().Perm()&dirMode)
		}
	}
}

// giveToOwner keeps what a command has written under sudo readable for the nodes.
func (b *bucket) giveToOwner(name string) error { return b.giveToOwnerOf(b.witness, name) }

func (b *bucket) giveToOwnerOf(key, name string) error {
	if os.Geteuid() != 0 {
		return nil
	}
	info, err := os.Stat(b.path(key))
	if err != nil {
		return err
	}
	if owner, known := info.Sys().(*syscall.Stat_t); known && owner.Uid != 0 {
		return os.Lchown(name, int(owner.Uid), int(owner.Gid))
	}
	return nil
}

// makeDir makes one below the root, and those on the way to it.
func (b *bucket) makeDir(dir string) error {
	if dir == path.Dir(dir) {
		return nil
	}
	err := b.makeDir(path.Dir(dir))
	if err == nil {
		err = os.Mkdir(b.path(dir), dirMode)
	}
	if err == nil {
		return b.giveToOwner(b.path(dir))
	} else if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

// makeDrafts gives the folder to the owner of a bucket that was restored without it.
func (b *bucket) makeDrafts() error {
	_, missing := os.Stat(b.path(draftsDir))
	if err := os.MkdirAll(b.path(draftsDir), dirMode); err != nil || missing == nil {
		return err
	}
	if err := b.giveToOwnerOf(format.CatalogPrefix, b.path(draftsDir)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
