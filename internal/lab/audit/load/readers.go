package load

import (
	"context"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
)

const (
	stuckReadersPerNode = 4
	glance              = 2 * time.Second
	usageEvery          = 250 * time.Millisecond
)

func (l *Load) startReaders(reading context.Context) {
	first := l.Recorder.Trace().FirstEpoch
	l.readers.Go(func() { l.follow(reading, l.API, "the grid's tail", 0, first, &l.followed[0]) })
	l.readers.Go(func() {
		l.follow(reading, l.owner(), "a job's tail", l.steady[len(l.steady)-1].ID, first, &l.followed[1])
	})
	l.readers.Go(func() {
		// Short reads of young jobs start on whichever node and cache there is at the time.
		for random := l.random("reader", 0); Sleep(reading, l.pace()); {
			if job := l.slots[random.IntN(len(l.slots))].Load(); job != nil {
				ctx, cancel := context.WithTimeout(reading, glance)
				l.follow(ctx, l.owner(), "a passing reader", job.ID, first, new(atomic.Uint64))
				cancel()
			}
		}
	})
	l.readers.Go(func() {
		err := l.owner().WatchJobs(reading, first, func(response *reprisev1.WatchJobsResponse) error {
			for _, job := range response.Jobs {
				l.sight(job, 0)
			}
			return nil
		})
		if reading.Err() == nil {
			l.Recorder.Must(trace.Recovery, "watching the jobs", err)
		}
	})
	l.readers.Go(func() { l.watchMemory(reading) })
	for _, direct := range l.Direct {
		for range stuckReadersPerNode {
			// These never read. Whether they open is no concern of a promise.
			_, _ = direct.API().Logs(reading, connect.NewRequest(&reprisev1.LogsRequest{FromEpoch: first, Follow: true}))
			if l.Sparing {
				return
			}
		}
	}
}

// logs leaves out the jobs of other users, whose records can be too many to keep.
func (l *Load) logs(ctx context.Context, api *client.Client, req *reprisev1.LogsRequest, yield func(*reprisev1.LogsResponse) error) error {
	return api.Logs(ctx, req, func(response *reprisev1.LogsResponse) error {
		var kept []*reprisev1.Block
		for _, block := range response.Blocks {
			ours, known := l.owned.Load(block.Job)
			if !known && block.Job != 0 {
				job, err := l.API.Job(ctx, block.Job)
				if err != nil {
					return err
				}
				ours, _ = l.owned.LoadOrStore(block.Job, job.Owner == l.name)
			}
			if ours != false {
				kept = append(kept, block)
			}
		}
		response.Blocks = kept
		return yield(response)
	})
}

// follow keeps the epoch that it has reached in through. Once its stream has ended, that is the highest there is.
func (l *Load) follow(ctx context.Context, api *client.Client, reader string, job, from uint64, through *atomic.Uint64) {
	defer through.Store(math.MaxUint64)
	view := &trace.View{Reader: reader, Job: job, From: from}
	err := l.logs(ctx, api, &reprisev1.LogsRequest{Job: job, FromEpoch: from, Follow: true}, func(response *reprisev1.LogsResponse) error {
		through.Store(response.ThroughEpoch)
		return view.See(response)
	})
	if err != nil && ctx.Err() == nil {
		view.Problem = err.Error()
	}
	l.Recorder.Edit(func(t *trace.Trace) { t.Views = append(t.Views, view) })
}

// AwaitTails waits until the readers that have followed all along reach an epoch. They may lag, but not stand still.
func (l *Load) AwaitTails(ctx context.Context, last uint64) (err error) {
	for i := range l.followed {
		for at := l.followed[i].Load(); at < last && err == nil; at = l.followed[i].Load() {
			err = Await(ctx, func() error {
				if l.followed[i].Load() == at {
					return fmt.Errorf("a tail of the logs is stuck at epoch %d of %d", at, last)
				}
				return nil
			})
		}
	}
	return err
}

func (l *Load) watchMemory(reading context.Context) {
	for Sleep(reading, usageEvery) {
		usage, _ := client.CallSlow(reading, l.API, time.Second, client.API.ListNodeUsage, &reprisev1.ListNodeUsageRequest{}) // Nodes are being failed.
		l.Recorder.Edit(func(t *trace.Trace) {
			for _, node := range usage.GetNodes() {
				t.PeakMemory[node.Node] = max(t.PeakMemory[node.Node], node.ResidentBytes)
			}
		})
	}
}

// ReadBack reads the finished log, and then has every node show it again by itself.
func (l *Load) ReadBack(ctx context.Context, first, last uint64) ([]trace.Entry, error) {
	var log []trace.Entry
	req := &reprisev1.LogsRequest{FromEpoch: first, ThroughEpoch: last}
	err := l.logs(ctx, l.API, req, func(response *reprisev1.LogsResponse) error {
		log = trace.Append(log, response)
		return nil
	})
	each(len(l.Direct), func(endpoint int) {
		view := &trace.View{Reader: fmt.Sprint("a reader of ", l.Direct[endpoint].Endpoints()[0]), From: first}
		if err := l.logs(ctx, l.Direct[endpoint], req, view.See); err != nil {
			view.Problem = err.Error()
		} else if len(view.Marks) == 0 || view.Marks[len(view.Marks)-1].Through < last {
			view.Problem = fmt.Sprint("the stream ended before epoch ", last)
		}
		l.Recorder.Edit(func(t *trace.Trace) { t.Views = append(t.Views, view) })
	})
	return log, err
}
