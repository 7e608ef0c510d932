// Package load plays a cluster's researchers and device providers, through the
// public API and the agent protocol alone, and records all that they send and see.
package load

import (
	"context"
	"crypto/rand"
	_ "embed"
	"encoding/binary"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
)

//go:embed tally.star
var program string

// Patience is how long anything may take before the cluster counts as stuck.
const Patience = 90 * time.Second

// Size says how much load there is.
type Size struct {
	// Slots is how many ordinary jobs live at once. Each is replaced after a few seconds.
	Slots int
	// Messages and Results are rates per second, in all and for each device.
	Messages, Results int
	// Holders are jobs that each hold Windows on the first provider, and have Idlers processes.
	Holders, Windows, Idlers int
	// Bulk is telemetry records per second, besides those of the tallies.
	Bulk int
	// Sparing has a tenth of the probes and passing readers, and one stuck reader in all. They would otherwise outweigh a light load.
	Sparing bool
}

// pace returns the time between two probes, or two passing readers.
func (s Size) pace() time.Duration {
	if s.Sparing {
		return 10 * probeEvery
	}
	return probeEvery
}

// Config connects a load to a cluster.
type Config struct {
	Size
	Seed     uint64
	Recorder *trace.Recorder
	// API is an operator's client. Direct has one for each journal node alone, past any network fault.
	API    *client.Client
	Direct []*client.Client
	// StartAgent connects a provider to the cluster, as a new incarnation if it ran before.
	StartAgent StartAgent
	// Simulated names a quantum device of the cluster's own agents, if it has one.
	Simulated string
}

// Load is a running load.
type Load struct {
	Config
	// Providers are the two that the load brings.
	Providers []*Provider

	// name keeps this run's users, providers and service apart from any other's.
	name     string
	ordinals atomic.Int64
	service  *trace.Job
	// steady holds the jobs that live as long as the run, and slots those that are replaced.
	steady []*trace.Job
	slots  []atomic.Pointer[trace.Job]
	// sighted is the job of the latest change, which a stale node would not know.
	sighted  atomic.Uint64
	sessions []*client.Session
	// owned says of each job in the logs whether it is this run's.
	owned sync.Map
	// followed holds how far the tail of the grid, and that of a job, have come.
	followed [2]atomic.Uint64

	stopSending, stopAll context.CancelFunc
	senders, readers     sync.WaitGroup
}

// Start starts the providers and the first jobs, and then keeps the load up until Stop.
func Start(ctx context.Context, config Config) (*Load, error) {
	l := &Load{Config: config, name: "audit-" + strings.ToLower(rand.Text()[:8]), slots: make([]atomic.Pointer[trace.Job], config.Slots)}
	var sending context.Context
	ctx, l.stopAll = context.WithCancel(ctx)
	sending, l.stopSending = context.WithCancel(ctx)
	err := l.startProviders(ctx)
	if err == nil {
		err = l.submitSteady(ctx)
	}
	if err == nil {
		err = l.startSessions(sending)
	}
	if err != nil {
		l.Close()
		return nil, err
	}
	for slot := range l.slots {
		l.senders.Go(func() { l.churn(ctx, sending, slot) })
	}
	for endpoint := range l.Direct {
		l.senders.Go(func() { l.probeWrites(ctx, sending, endpoint) })
		l.senders.Go(func() { l.probeReads(sending, endpoint) })
	}
	l.startReaders(ctx)
	return l, nil
}

// Stop waits for every input to be acknowledged, and ends every job.
func (l *Load) Stop(ctx context.Context) {
	l.stopSending()
	for _, p := range l.Providers {
		p.quiet.Store(true)
	}
	l.senders.Wait()
	// The judge names the inputs that are still open after this.
	_ = l.awaitInputs(ctx, func(in *trace.Input) bool { return !in.Excused })
	each(len(l.steady), func(i int) { l.end(ctx, l.steady[i], false) })
	l.end(ctx, l.service, false)
	l.list(ctx)
}

// AwaitMessages waits until the sessions' messages that were sent before a time are acknowledged.
func (l *Load) AwaitMessages(ctx context.Context, before time.Duration) error {
	return l.awaitInputs(ctx, func(in *trace.Input) bool { return in.Sent < before && strings.HasPrefix(in.Sender, sessionPrefix) })
}

func (l *Load) awaitInputs(ctx context.Context, matters func(*trace.Input) bool) error {
	return Await(ctx, func() (err error) {
		l.Recorder.Edit(func(t *trace.Trace) {
			if open := slices.IndexFunc(t.Inputs, func(in *trace.Input) bool { return in.Acknowledged == 0 && matters(in) }); open >= 0 {
				err = fmt.Errorf("input %d to job %d is not acknowledged", t.Inputs[open].Tag, t.Inputs[open].Job)
			}
		})
		return err
	})
}

// Close disconnects everything.
func (l *Load) Close() {
	l.stopAll()
	l.senders.Wait()
	l.readers.Wait()
	for _, session := range l.sessions {
		session.Close()
	}
	for _, p := range l.Providers {
		p.Kill()
	}
}

// Await repeats an attempt until it succeeds, or returns its last error after Patience.
func Await(ctx context.Context, attempt func() error) error {
	for began := time.Now(); ; {
		err := attempt()
		if err == nil || time.Since(began) > Patience || !Sleep(ctx, 50*time.Millisecond) {
			return err
		}
	}
}

// Sleep reports whether the time passed before the context ended.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

// each calls a function for 0 to n-1, some at a time.
func each(n int, do func(int)) {
	var tasks sync.WaitGroup
	const lanes = 32
	for first := range min(n, lanes) {
		tasks.Go(func() {
			for i := first; i < n; i += lanes {
				do(i)
			}
		})
	}
	tasks.Wait()
}

func (l *Load) random(purpose string, n int) *mathrand.Rand {
	var seed [32]byte
	copy(seed[binary.PutUvarint(seed[:], l.Seed):], fmt.Sprint(purpose, n))
	return mathrand.New(mathrand.NewChaCha8(seed))
}

// newTag returns a tag above all before it. The start time keeps runs on one cluster apart.
func (l *Load) newTag(op trace.Op) int64 {
	return (l.Recorder.Trace().Began.UnixMicro()+l.ordinals.Add(1))*int64(trace.Ops) + int64(op)
}

func (l *Load) offer(in *trace.Input) *trace.Input {
	in.Sent = l.Recorder.Now()
	l.Recorder.Edit(func(t *trace.Trace) { t.Inputs = append(t.Inputs, in) })
	return in
}

func (l *Load) acknowledge(inputs ...*trace.Input) {
	l.Recorder.Edit(func(*trace.Trace) {
		for _, in := range inputs {
			in.Acknowledged = l.Recorder.Now()
		}
	})
}

func (l *Load) noteReply(tag int64, payload *reprisev1.Payload) {
	reply := trace.Reply{Tag: tag, At: l.Recorder.Now()}
	if raw := payload.GetRaw(); len(raw) > 0 {
		_, _ = binary.Decode(raw, binary.LittleEndian, &reply.State) // The judge rejects a state that stays empty.
	}
	l.Recorder.Edit(func(t *trace.Trace) { t.Replies = append(t.Replies, reply) })
}

func raw(bytes []byte) *reprisev1.Payload {
	return &reprisev1.Payload{Value: &reprisev1.Payload_Raw{Raw: bytes}}
}

func payloadOf(tag int64) *reprisev1.Payload {
	bytes, _ := trace.Payload(tag)
	return raw(bytes)
}
