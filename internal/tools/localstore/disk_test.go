package localstore

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

func objectFiles(t *testing.T, dir string) []string {
	files, err := filepath.Glob(filepath.Join(dir, "objects", "*", "*"))
	must(t, err)
	return files
}

func TestARestartedStoreHasItsObjects(t *testing.T) {
	config := Config{Dir: filepath.Join(t.TempDir(), "not", "there", "yet")}
	f := start(t, config)
	for _, key := range append(awkwardKeys, "deleted") {
		f.put(key, []byte("overwritten"))
		f.put(key, []byte(key))
	}
	_, err := f.s3.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: bucket, Key: aws.String("deleted")})
	must(t, err)
	before := *f.objects.head(DefaultBucket + "/a")
	f.stop()

	f = start(t, config)
	if got := f.list(&s3.ListObjectsV2Input{}); !slices.Equal(got, slices.Sorted(slices.Values(awkwardKeys))) {
		t.Fatalf("it lists %q", got)
	}
	for _, key := range awkwardKeys {
		f.wantObject(key, []byte(key))
	}
	if after := *f.objects.head(before.name); after != before {
		t.Fatalf("%+v became %+v", before, after)
	}
}

func TestWhatACrashLeftHalfDoneIsClearedAway(t *testing.T) {
	config := Config{Dir: t.TempDir()}
	f := start(t, config)
	f.put("key", []byte("old"))
	oldVersion := objectFiles(t, config.Dir)[0]
	f.put("key", []byte("new"))
	f.stop()
	must(t, os.WriteFile(oldVersion, []byte("old"), 0o644))
	must(t, os.WriteFile(filepath.Join(filepath.Dir(oldVersion), unfinished+"1"), []byte("to"), 0o644))

	start(t, config).wantObject("key", []byte("new"))
	if files := objectFiles(t, config.Dir); len(files) != 1 {
		t.Fatalf("left: %q", files)
	}
}

func TestTwoStoresCannotShareADirectory(t *testing.T) {
	config := Config{Dir: t.TempDir()}
	start(t, config)
	if _, err := New(config); err == nil || !strings.Contains(err.Error(), "another store is using") {
		t.Fatalf("got %v", err)
	}
}

// slowMedium announces each save, and finishes it when it is told with what result.
type slowMedium struct {
	memory
	saving chan struct{}
	result chan error
}

func (m slowMedium) save(o *object, p *payload) error {
	m.saving <- struct{}{}
	if err := <-m.result; err != nil {
		return err
	}
	return m.memory.save(o, p)
}

func TestAnObjectIsInvisibleUntilItIsDurable(t *testing.T) {
	medium := slowMedium{saving: make(chan struct{}), result: make(chan error)}
	f := start(t, Config{})
	f.objects = newObjects(medium, nil)
	for _, result := range []error{os.ErrPermission, nil} {
		answered := make(chan error)
		go func() { answered <- f.putIfAbsent("key", nil) }()
		<-medium.saving
		if listed := f.list(&s3.ListObjectsV2Input{}); len(listed) > 0 {
			t.Errorf("%q is listed while it is being saved", listed)
		}
		medium.result <- result
		if err := <-answered; (err == nil) != (result == nil) {
			t.Fatalf("the disk said %v, and the client heard %v", result, err)
		}
	}
	f.wantObject("key", nil)
}

func TestOtherUsersCannotReadTheObjects(t *testing.T) {
	dir := t.TempDir()
	objects := filepath.Join(dir, "objects")
	if err := os.Mkdir(objects, 0o755); err != nil { // as an earlier build left it
		t.Fatal(err)
	}
	d, _, err := openDisk(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer d.close(nil)
	if info, err := os.Stat(objects); err != nil || info.Mode()&0o077 != 0 {
		t.Errorf("the objects' directory is %v: %v", info, err)
	}
}
