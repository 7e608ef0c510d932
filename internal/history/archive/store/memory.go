package store

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"sync"
	"sync/atomic"
	"time"
)

const memoryScheme = "memory://"

var (
	// memories has each Memory by its location, so that code which is given only a location finds it.
	memories    sync.Map
	memoryCount atomic.Uint64
)

// Memory is a store that fails on demand.
type Memory struct {
	location  string
	roundTrip atomic.Int64
	delay     atomic.Pointer[func(key string)]

	mu      sync.Mutex
	objects map[string][]byte
	fault   Fault
	// dates is nil unless they are kept.
	dates map[string]time.Time
}

// Fault is asked before each call, under the store's lock. A write that it fails still takes effect if lands is set, as when an answer is lost.
type Fault func(key string, writes bool) (lands bool, _ error)

// NewMemory returns an empty store, which Open finds at its location until it is released.
func NewMemory() (_ *Memory, release func()) {
	m := &Memory{location: fmt.Sprint(memoryScheme, memoryCount.Add(1)), objects: map[string][]byte{}}
	memories.Store(m.location, m)
	return m, func() { memories.Delete(m.location) }
}

// SetFault replaces the store's fault. It may be nil.
func (m *Memory) SetFault(fault Fault) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.fault = fault
}

// SetRoundTrip has each call take a time, as a distant bucket's does.
func (m *Memory) SetRoundTrip(d time.Duration) { m.roundTrip.Store(int64(d)) }

// SetDelay has each call wait for a function first, which holds up no other call.
func (m *Memory) SetDelay(wait func(key string)) { m.delay.Store(&wait) }

// KeepDates has the store read the clock at each write. Otherwise all its objects are old.
func (m *Memory) KeepDates() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.dates = map[string]time.Time{}
}

func (m *Memory) put(key string, data []byte) {
	if m.objects[key] = data; m.dates != nil {
		m.dates[key] = time.Now()
	}
}

// Objects returns what the store holds. Their bytes must not be changed.
func (m *Memory) Objects() map[string][]byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	return maps.Clone(m.objects)
}

// SetObjects replaces what the store holds, as when another folder is mounted.
func (m *Memory) SetObjects(objects map[string][]byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	clear(m.objects)
	maps.Copy(m.objects, objects)
}

func (m *Memory) call(key string, writes bool, act func()) error {
	time.Sleep(time.Duration(m.roundTrip.Load()))
	if wait := m.delay.Load(); wait != nil {
		(*wait)(key)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	var (
		lands bool
		err   error
	)
	if m.fault != nil {
		lands, err = m.fault(key, writes)
	}
	if err == nil || lands && writes {
		act()
	}
	return err
}

func (m *Memory) get(key string) (data []byte, err error) {
	found := false
	if err = m.call(key, false, func() { data, found = m.objects[key] }); err == nil && !found {
		err = missing(key)
	}
	return data, err
}

// Location implements Store.
func (m *Memory) Location() string { return m.location }

// Make implements Store.
func (m *Memory) Make(context.Context) error { return nil }

// Sync implements Store.
func (m *Memory) Sync(context.Context, string) error { return nil }

// Close implements Store.
func (m *Memory) Close() error { return nil }

// Read implements Store.
func (m *Memory) Read(_ context.Context, key string, to io.Writer) error {
	data, err := m.get(key)
	if err == nil {
		_, err = to.Write(data)
	}
	return err
}

// ReadRange implements Store.
func (m *Memory) ReadRange(_ context.Context, key string, offset, size uint64) ([]byte, error) {
	data, err := m.get(key)
	if err != nil {
		return nil, err
	} else if uint64(len(data)) < offset+size {
		return nil, missing(key)
	}
	return bytes.Clone(data[offset:][:size]), nil
}

// Create implements Store.
func (m *Memory) Create(_ context.Context, key string, data []byte) error {
	return m.call(key, true, func() {
		if _, exists := m.objects[key]; !exists {
			m.put(key, bytes.Clone(data))
		}
	})
}

// Write implements Store.
func (m *Memory) Write(_ context.Context, key string, fill func(io.Writer) error) error {
	var object bytes.Buffer
	if err := fill(&object); err != nil {
		return err
	}
	return m.call(key, true, func() { m.put(key, object.Bytes()) })
}
