package driver

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"driftlog/internal/store"
)

// Memory is a Bucket in this process's memory, for tests. It answers at once and never fails.
type Memory struct {
	mu      sync.Mutex
	objects map[string]memoryObject
	keys    []string // those of objects, sorted
}

type memoryObject struct {
	data     []byte
	modified time.Time
}

// NewMemory returns an empty bucket.
func NewMemory() *Memory { return &Memory{objects: map[string]memoryObject{}} }

func (m *Memory) Put(_ context.Context, key string, body [][]byte) error {
	data := bytes.Join(body, nil)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.set(key, data)
	return nil
}

func (m *Memory) PutIfAbsent(ctx context.Context, key string, body [][]byte) error {
	if err := store.AwaitRelease(ctx); err != nil {
		return err
	}
	data := bytes.Join(body, nil)
	m.mu.Lock()
	defer m.mu.Unlock()
	if _, taken := m.objects[key]; taken {
		return store.ErrExists
	}
	m.set(key, data)
	return nil
}

func (m *Memory) set(key string, data []byte) {
	if i, found := slices.BinarySearch(m.keys, key); !found {
		m.keys = slices.Insert(m.keys, i, key)
	}
	m.objects[key] = memoryObject{data, time.Now()}
}

func (m *Memory) Get(_ context.Context, key string, r store.Range) ([]byte, error) {
	m.mu.Lock()
	object, found := m.objects[key]
	m.mu.Unlock()
	if !found {
		return nil, store.ErrNotFound
	}
	start, end := r.Within(int64(len(object.data)))
	return bytes.Clone(object.data[start:end]), nil
}

func (m *Memory) List(_ context.Context, prefix, after string, limit int) ([]store.Object, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	first, _ := slices.BinarySearch(m.keys, max(prefix, after+"\x00"))
	var listed []store.Object
	for _, key := range m.keys[first:] {
		if len(listed) >= limit || !strings.HasPrefix(key, prefix) {
			break
		}
		object := m.objects[key]
		listed = append(listed, store.Object{Key: key, Size: int64(len(object.data)), Modified: object.modified})
	}
	return listed, nil
}

func (m *Memory) Delete(_ context.Context, keys []string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, key := range keys {
		if i, found := slices.BinarySearch(m.keys, key); found {
			m.keys = slices.Delete(m.keys, i, i+1)
			delete(m.objects, key)
		}
	}
	return nil
}

// Time is this machine's clock, which is also the store's.
func (m *Memory) Time() time.Time { return time.Now() }
