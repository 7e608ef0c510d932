package trace

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"
)

// Recorder lets many goroutines add to a trace.
type Recorder struct {
	mu          sync.Mutex
	trace       *Trace
	interrupted <-chan struct{}
}

// NewRecorder starts a trace and its clock.
func NewRecorder(scenario string, seed uint64) *Recorder {
	return &Recorder{trace: &Trace{
		Scenario: scenario, Seed: seed, Began: time.Now(), Listed: map[string][]uint64{}, PeakMemory: map[string]uint64{},
		Warned: map[string][]time.Duration{},
	}}
}

// Until has the recorder take no experiment once a channel is closed, since calls that are cut short say nothing about the cluster.
func (r *Recorder) Until(interrupted <-chan struct{}) *Recorder {
	r.interrupted = interrupted
	return r
}

// Now reads the trace's clock.
func (r *Recorder) Now() time.Duration { return time.Since(r.trace.Began) }

// Edit gives a function the trace, and all that it points to, to itself.
func (r *Recorder) Edit(edit func(*Trace)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	edit(r.trace)
}

// Trace returns the trace, once nothing else records.
func (r *Recorder) Trace() *Trace { return r.trace }

// Try records an experiment. Both outcomes are compared as printed.
func (r *Recorder) Try(check Check, what string, want, got any) {
	select {
	case <-r.interrupted:
	default:
		r.Edit(func(t *Trace) { t.Trials = append(t.Trials, Trial{check, what, fmt.Sprint(want), fmt.Sprint(got)}) })
	}
}

// Must records an action that has to succeed, and reports whether it did.
func (r *Recorder) Must(check Check, what string, err error) bool {
	got := "success"
	if err != nil {
		got = err.Error()
	}
	r.Try(check, what, "success", got)
	return err == nil
}

// Save writes the trace as gzipped JSON.
func (t *Trace) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	zipped := gzip.NewWriter(file)
	return errors.Join(json.NewEncoder(zipped).Encode(t), zipped.Close(), file.Close())
}

// Load reads what Save wrote.
func Load(path string) (*Trace, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	t := new(Trace)
	zipped, err := gzip.NewReader(file)
	if err == nil {
		err = json.NewDecoder(zipped).Decode(t)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not a history that `reprise audit` wrote: %w", path, err)
	}
	return t, nil
}
