package driver

import (
	"context"
	"slices"
	"strconv"
	"sync"
	"time"

	"driftlog/internal/store"
)

// VersionedMemory is a [Memory] with versioning, for tests. Its clock dates each change.
type VersionedMemory struct {
	*Memory
	now func() time.Time

	mu sync.Mutex
	// kept has every key that there has been, and bodies every version, by its id.
	kept      *Memory
	histories map[string]store.KeyHistory
	bodies    [][]byte
}

func NewVersionedMemory(now func() time.Time) *VersionedMemory {
	return &VersionedMemory{Memory: NewMemory(), now: now, kept: NewMemory(), histories: map[string]store.KeyHistory{}}
}

func (m *VersionedMemory) Put(ctx context.Context, key string, body [][]byte) error {
	return m.write(ctx, m.Memory.Put, key, body)
}

func (m *VersionedMemory) PutIfAbsent(ctx context.Context, key string, body [][]byte) error {
	if err := store.AwaitRelease(ctx); err != nil {
		return err
	}
	return m.write(ctx, m.Memory.PutIfAbsent, key, body)
}

func (m *VersionedMemory) write(ctx context.Context, put func(context.Context, string, [][]byte) error, key string, body [][]byte) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := put(ctx, key, body); err != nil {
		return err
	}
	version := store.Version{Object: store.Object{Key: key, Size: store.BodyBytes(body), Modified: m.now()}, ID: strconv.Itoa(len(m.bodies))}
	m.bodies = append(m.bodies, slices.Concat(body...))
	m.histories[key] = store.KeyHistory{Versions: append([]store.Version{version}, m.histories[key].Versions...)}
	return m.kept.Put(ctx, key, nil)
}

func (m *VersionedMemory) Delete(ctx context.Context, keys []string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, key := range keys {
		if h, known := m.histories[key]; known {
			m.histories[key] = store.KeyHistory{Versions: h.Versions, Deleted: m.now()}
		}
	}
	return m.Memory.Delete(ctx, keys)
}

func (m *VersionedMemory) List(ctx context.Context, prefix, after string, limit int) ([]store.Object, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	listed, err := m.Memory.List(ctx, prefix, after, limit)
	for i, object := range listed {
		listed[i] = m.histories[object.Key].Versions[0].Object
	}
	return listed, err
}

// ListVersions has short pages, so that tests turn them.
func (m *VersionedMemory) ListVersions(ctx context.Context, prefix, after string) (keys []store.KeyHistory, more bool, err error) {
	const page = 100
	m.mu.Lock()
	defer m.mu.Unlock()
	listed, err := m.kept.List(ctx, prefix, after, page)
	for _, object := range listed {
		keys = append(keys, m.histories[object.Key])
	}
	return keys, len(keys) == page, err
}

func (m *VersionedMemory) GetVersion(_ context.Context, _, id string, r store.Range) ([]byte, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	number, err := strconv.Atoi(id)
	if err != nil {
		return nil, err
	}
	start, end := r.Within(int64(len(m.bodies[number])))
	return slices.Clone(m.bodies[number][start:end]), nil
}

func (m *VersionedMemory) Time() time.Time { return m.now() }
