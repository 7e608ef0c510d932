package e2e

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/node/local"
)

// tally has part 0 pass each client message's tag to part 1, which emits it.
const tally = `
def main(args):
    while True:
        m = recv()
        if m.kind == "finish":
            return
        if m.kind == "client":
            send(pid(1, 0), m.tag)
            reply(m.origin, None, tag=m.tag)
        else:
            emit_each("tag", ints([m.value]))
`

// shot needs an agent to hear of a reservation, take a command from a worker, and save its result.
const shot = `
def main(args):
    def measure():
        r = book("quantum", 1.0)
        o = run(r, 'OPENQASM 2.0; include "qelib1.inc"; qreg q[1]; creg c[1]; x q[0]; measure q -> c;', shots=8)
        release(r)
        send(pid(0, 0), o.ok)
    spawn(measure, domain="quantum")
    return recv().value
`

// load keeps one client busy for as long as an operator works on the cluster.
// It is never given the cluster's configuration again.
type load struct {
	user
	api     *client.Client
	tally   uint64
	stop    context.CancelFunc
	running sync.WaitGroup

	acknowledged atomic.Int64
	longestWait  time.Duration
	// answered counts the replies, and misplaced those that did not come once and in order.
	answered, misplaced atomic.Int64
	// sentAt has each message's time until its reply comes. longestRoute is the most between the two.
	sentAt       sync.Map
	longestRoute atomic.Int64
	// lanes holds those on which a short job has run.
	lanes sync.Map
	jobs  atomic.Int64
}

func (u user) cluster() *local.Cluster {
	u.Helper()
	cluster, err := local.Open(filepath.Join(u.dir, ".reprise"))
	if err != nil {
		u.Fatal(err)
	}
	// A node started from the default, this process, would run these tests again.
	cluster.Binary = reprise
	return cluster
}

func (u user) startLoad() *load {
	api, err := u.cluster().Client()
	if err != nil {
		u.Fatal(err)
	}
	ctx, stop := context.WithCancel(context.Background())
	l := &load{user: u, api: api.RetryingFor(commandLimit), stop: stop}
	u.Cleanup(func() {
		stop()
		l.running.Wait()
		api.Close()
	})
	job, err := l.api.Submit(u.Context(), &reprisev1.SubmitRequest{Filename: "tally.star", Source: tally, Spec: &reprisev1.JobSpec{Parts: 2}})
	if err != nil {
		u.Fatal(err)
	}
	l.tally = job.Id
	l.running.Go(func() { l.sendMessages(ctx) })
	l.running.Go(func() {
		for ctx.Err() == nil && l.runJob("def main(args):\n    sleep(0.02)\n    return True\n") {
		}
	})
	return l
}

func (l *load) sendMessages(ctx context.Context) {
	session, err := l.api.OpenSession(l.Context(), func(reply *reprisev1.Reply) {
		if sent, known := l.sentAt.LoadAndDelete(reply.Tag); known {
			l.longestRoute.Store(max(l.longestRoute.Load(), int64(time.Since(sent.(time.Time)))))
		}
		if l.answered.Add(1) != reply.Tag {
			l.misplaced.Add(1)
		}
	})
	if err != nil {
		l.Error(err)
		return
	}
	context.AfterFunc(l.Context(), func() { session.Close() })
	for tag := int64(1); ctx.Err() == nil; tag++ {
		began := time.Now()
		l.sentAt.Store(tag, began)
		if err := session.Send(l.Context(), client.Message{Job: l.tally, Tag: tag, WantReply: true}); err != nil {
			l.Errorf("message %d: %v", tag, err)
			return
		}
		l.acknowledged.Store(tag)
		l.longestWait = max(l.longestWait, time.Since(began))
		time.Sleep(2 * time.Millisecond)
	}
}

// takeLongestRoute returns the longest wait for a reply since the last call.
func (l *load) takeLongestRoute() time.Duration { return time.Duration(l.longestRoute.Swap(0)) }

// runJob runs a program that must return True.
func (l *load) runJob(source string) bool {
	ctx, cancel := context.WithTimeout(l.Context(), commandLimit)
	defer cancel()
	job, err := l.api.Submit(ctx, &reprisev1.SubmitRequest{Filename: "job.star", Source: source})
	if err == nil {
		job, err = l.api.Wait(ctx, job.Id)
	}
	if err != nil || job.State != reprisev1.JobState_JOB_STATE_SUCCEEDED || job.Result.GetJson() != "true" {
		l.Errorf("got job %v, error %v", job, err)
		return false
	}
	l.lanes.Store(model.CellOf(model.JobID(job.Id), 0, int(job.Lanes)).Lane(), true)
	l.jobs.Add(1)
	return true
}

// verify ends the load. Every acknowledged message must have reached the tally's
// second part, once and in order, and the whole history must replay.
func (l *load) verify() { l.verifyAs(l.user) }

func (l *load) verifyAs(operator user) {
	l.Helper()
	before := l.acknowledged.Load()
	l.eventually("more messages are saved", func() bool { return l.acknowledged.Load() > before || l.Failed() })
	l.stop()
	l.running.Wait()
	l.runJob(shot)
	job := fmt.Sprint(l.tally)
	l.ok("finish", job)
	if _, err := l.api.Wait(l.Context(), l.tally); err != nil {
		l.Fatal(err)
	}
	var seen int64
	request := &reprisev1.LogsRequest{Job: l.tally, Follow: true, Kinds: []string{"telemetry"}}
	err := l.api.Logs(l.Context(), request, func(response *reprisev1.LogsResponse) error {
		for _, block := range response.Blocks {
			for _, record := range block.Records {
				if seen++; !slices.Equal(record.GetTelemetry().GetInts(), []int64{seen}) {
					return fmt.Errorf("record %d is %v", seen, record)
				}
			}
		}
		return nil
	})
	if err != nil || seen != l.acknowledged.Load() {
		l.Fatalf("%d messages were acknowledged, and %d delivered; error %v", l.acknowledged.Load(), seen, err)
	}
	operator.ok("replay", job)
	l.Logf("%d messages, the longest wait %v; %d jobs; %s", seen, l.longestWait, l.jobs.Load(), operator.ok("replay"))
}

// wantEveryReply follows verify.
func (l *load) wantEveryReply() {
	l.Helper()
	l.eventually("every message has had its reply", func() bool { return l.answered.Load() >= l.acknowledged.Load() || l.misplaced.Load() > 0 })
	if n := l.misplaced.Load(); n > 0 {
		l.Errorf("%d of %d replies to %d messages are out of place", n, l.answered.Load(), l.acknowledged.Load())
	}
}
