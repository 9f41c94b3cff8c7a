package localstore

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	shardCount = 64
	// maxEscapedName leaves room for three numbers within the 255 bytes of a file's name.
	maxEscapedName = 200
	unfinished     = "unfinished-"
)

// A disk keeps each version of an object in a file that never changes:
//
//	DIR/objects/SHARD/SERIAL_MODIFIED_SIZE_bucket%2Fkey
//
// The file's name says all that a listing needs, so a restart reads directories and opens no file.
// An object's name that is too long for that is left out, and follows the bytes in the file instead.
// Directories do not mirror keys, because "a" and "a/b" may both exist.
type disk struct {
	lock   *os.File
	shards [shardCount]*os.File
}

// openDisk returns the objects that dir holds, in order.
func openDisk(dir string) (*disk, []*object, error) {
	root := filepath.Join(dir, "objects")
	lock, err := lockDirectory(root)
	if err != nil {
		return nil, nil, err
	}
	// Objects hold events, password hashes and the nodes' key. Some mounts have no modes to change.
	_ = lock.Chmod(0o700)
	d := &disk{lock: lock}
	var found [shardCount][]*object
	var scans errgroup.Group
	for i := range d.shards {
		scans.Go(func() (err error) {
			if d.shards[i], err = openDirectory(filepath.Join(root, fmt.Sprintf("%02x", i))); err == nil {
				found[i], err = d.scan(d.shards[i])
			}
			return err
		})
	}
	if err := errors.Join(scans.Wait(), lock.Sync()); err != nil {
		return nil, nil, errors.Join(err, d.close(nil))
	}
	all := slices.Concat(found[:]...)
	slices.SortFunc(all, byNameThenNewest)
	return d, all, nil
}

func lockDirectory(path string) (*os.File, error) {
	dir, err := openDirectory(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(dir.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		dir.Close()
		return nil, fmt.Errorf("another store is using %s (%w); stop it, or choose another --dir", filepath.Dir(path), err)
	}
	return dir, nil
}

// openDirectory first makes the directory and its parents, durably, if they are missing.
func openDirectory(path string) (*os.File, error) {
	dir, err := os.Open(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return dir, err
	}
	parent, err := openDirectory(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	defer parent.Close()
	if err := os.Mkdir(path, 0o755); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	if err := parent.Sync(); err != nil {
		return nil, err
	}
	return os.Open(path)
}

// scan returns a shard's objects, and clears away what a crash left half done.
func (d *disk) scan(shard *os.File) ([]*object, error) {
	files, err := shard.Readdirnames(-1)
	if err != nil {
		return nil, err
	}
	versions := make([]*object, 0, len(files))
	for _, file := range files {
		if strings.HasPrefix(file, unfinished) {
			err = os.Remove(filepath.Join(shard.Name(), file))
		} else if o, ours := parseFileName(file); ours {
			versions = append(versions, o)
			if o.name == "" {
				o.name, err = readLongName(filepath.Join(shard.Name(), file), o.size)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	slices.SortFunc(versions, byNameThenNewest)
	newest := versions[:0]
	for _, o := range versions {
		if len(newest) == 0 || newest[len(newest)-1].name != o.name {
			newest = append(newest, o)
		} else if err := os.Remove(filepath.Join(shard.Name(), fileName(o))); err != nil {
			return nil, err
		}
	}
	// A killed store may have renamed a file and not synced it. It is about to become visible.
	return newest, shard.Sync()
}

func byNameThenNewest(a, b *object) int {
	return cmp.Or(strings.Compare(a.name, b.name), cmp.Compare(b.serial, a.serial))
}

func escapeName(name string) (escaped string, fits bool) {
	if escaped = url.PathEscape(name); len(escaped) > maxEscapedName {
		return "", false
	}
	return escaped, true
}

func fileName(o *object) string {
	escaped, _ := escapeName(o.name)
	return fmt.Sprintf("%d_%d_%d_%s", o.serial, o.modifiedMs, o.size, escaped)
}

func parseFileName(file string) (o *object, ours bool) {
	o = &object{}
	var err error
	for _, number := range []*int64{&o.serial, &o.modifiedMs, &o.size} {
		var field string
		if field, file, ours = strings.Cut(file, "_"); !ours {
			return nil, false
		}
		if *number, err = strconv.ParseInt(field, 10, 64); err != nil || *number < 0 {
			return nil, false
		}
	}
	o.name, err = url.PathUnescape(file)
	return o, err == nil
}

func readLongName(path string, at int64) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	name, err := io.ReadAll(io.NewSectionReader(file, at, maxBucketBytes+1+maxKeyBytes))
	return string(name), err
}

func (d *disk) place(o *object) (shard *os.File, path string) {
	shard = d.shards[crc32.ChecksumIEEE([]byte(o.name))%shardCount]
	return shard, filepath.Join(shard.Name(), fileName(o))
}

// save gives a file its name only once its bytes are synced, so a power cut leaves no torn object.
func (d *disk) save(o *object, p *payload) error {
	shard, path := d.place(o)
	draft := filepath.Join(shard.Name(), unfinished+strconv.FormatInt(o.serial, 10))
	err := writeSynced(draft, o, p)
	if err == nil {
		err = os.Rename(draft, path)
	}
	if err == nil {
		err = shard.Sync()
	}
	if err != nil {
		os.Remove(draft)
		os.Remove(path)
	}
	return err
}

func writeSynced(path string, o *object, p *payload) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	err = p.writeRange(file, 0, o.size)
	if _, fits := escapeName(o.name); !fits && err == nil {
		_, err = file.WriteString(o.name)
	}
	return errors.Join(err, file.Sync(), file.Close())
}

func (d *disk) open(o *object) (content, error) {
	_, path := d.place(o)
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, errNoSuchKey // removed by hand
	}
	return fileContent{file}, err
}

func (d *disk) remove(o *object) error {
	shard, path := d.place(o)
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return shard.Sync()
}

func (d *disk) close([]*object) (err error) {
	for _, shard := range d.shards {
		if shard != nil {
			err = errors.Join(err, shard.Close())
		}
	}
	return errors.Join(err, d.lock.Close())
}

type fileContent struct{ file *os.File }

func (c fileContent) writeRange(w io.Writer, offset, length int64) error {
	if _, err := c.file.Seek(offset, io.SeekStart); err != nil {
		return err
	}
	_, err := io.CopyN(w, c.file, length) // a LimitedReader of a file goes out by sendfile
	return err
}

func (c fileContent) free() { c.file.Close() }
