package load

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
)

const (
	sessions      = 3
	sessionPrefix = "session-"
	// About one job in three gets the two crashes that escalate.
	crashEvery = 2 * time.Second
	sendEvery  = 10 * time.Millisecond

	probeEvery   = 50 * time.Millisecond
	probeTimeout = 4 * time.Second
)

func (l *Load) startSessions(sending context.Context) error {
	for n := range sessions {
		session, err := l.owner().OpenSession(sending, func(r *reprisev1.Reply) { l.noteReply(r.Tag, r.Payload) })
		if err != nil {
			return err
		}
		l.sessions = append(l.sessions, session)
		l.senders.Go(func() { l.send(sending, n, session) })
	}
	return nil
}

// send posts at a steady rate whatever the cluster does, so that a stall cannot hide.
func (l *Load) send(sending context.Context, n int, session *client.Session) {
	random, began, sent := l.random("session", n), time.Now(), 0
	for Sleep(sending, sendEvery) {
		for ; float64(sent) < time.Since(began).Seconds()*float64(l.Messages)/sessions; sent++ {
			job, op := l.draw(random)
			in := l.offer(&trace.Input{Tag: l.newTag(op), Job: job.ID, Part: uint32(random.IntN(job.Parts)), Sender: fmt.Sprint(sessionPrefix, n)})
			m := client.Message{Job: in.Job, Part: in.Part, Tag: in.Tag, WantReply: true, Payload: payloadOf(in.Tag)}
			if op == trace.Crash {
				m.Key = 1
			}
			err := session.Post(m, func(err error) {
				if err == nil {
					l.acknowledge(in)
				}
			})
			if err != nil {
				l.Recorder.Must(trace.Recovery, "posting a message", err)
				return
			}
		}
	}
}

func (l *Load) draw(random *rand.Rand) (*trace.Job, trace.Op) {
	job := l.slots[random.IntN(len(l.slots))].Load()
	if job == nil || random.IntN(10) == 0 {
		return l.steady[random.IntN(len(l.steady))], trace.Plain
	}
	if random.Float64()*crashEvery.Seconds()*float64(l.Messages) < float64(l.Slots)/2 {
		return job, trace.Crash
	}
	op := trace.Op(random.IntN(int(trace.Crash)))
	if op == trace.Call && job.Service == 0 {
		op = trace.Plain
	}
	return job, op
}

// probe makes one request to one node.
func (l *Load) probe(ctx context.Context, endpoint int, write bool, request func(context.Context, client.API) error) error {
	attempt, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	p := trace.Probe{Endpoint: endpoint, Write: write, Asked: l.Recorder.Now()}
	err := request(attempt, l.Direct[endpoint].As(l.name).API())
	if p.Answered = l.Recorder.Now(); err != nil {
		p.Error = connect.CodeOf(err).String()
	}
	l.Recorder.Edit(func(t *trace.Trace) { t.Probes = append(t.Probes, p) })
	return err
}

// probeWrites offers messages to one node. One that it refuses is repeated through
// any node, so that each probe is of a message that no node can have saved before.
func (l *Load) probeWrites(ctx, sending context.Context, endpoint int) {
	for n := 0; Sleep(sending, l.pace()); n++ {
		in := l.offer(&trace.Input{Tag: l.newTag(trace.Plain), Job: l.steady[0].ID, Sender: fmt.Sprint("probe-", endpoint, "-", n)})
		req := &reprisev1.SendRequest{Session: in.Sender, Messages: []*reprisev1.ClientMessage{
			{Job: in.Job, Seq: 1, Tag: in.Tag, Payload: payloadOf(in.Tag)},
		}}
		err := l.probe(ctx, endpoint, true, func(ctx context.Context, api client.API) error {
			_, err := api.Send(ctx, connect.NewRequest(req))
			return err
		})
		if err == nil {
			l.acknowledge(in)
			continue
		}
		l.senders.Go(func() {
			if _, err := client.Call(ctx, l.owner(), client.API.Send, req); err == nil {
				l.acknowledge(in)
			}
		})
	}
}

// probeReads asks one node about the job that changed last, in turn by its id and from the list of jobs.
func (l *Load) probeReads(sending context.Context, endpoint int) {
	for n := 0; Sleep(sending, l.pace()); n++ {
		id, asked, read := l.sighted.Load(), l.Recorder.Now(), getJob
		if n%2 == 1 {
			read = listJob
		}
		_ = l.probe(sending, endpoint, false, func(ctx context.Context, api client.API) error {
			job, err := read(ctx, api, id)
			if err == nil {
				l.sight(cmp.Or(job, &reprisev1.Job{Id: id}), asked)
			}
			return err
		})
	}
}

// getJob and listJob return nil for a job that the node does not know.
func getJob(ctx context.Context, api client.API, id uint64) (*reprisev1.Job, error) {
	answer, err := api.GetJob(ctx, connect.NewRequest(&reprisev1.GetJobRequest{Job: id}))
	switch {
	case connect.CodeOf(err) == connect.CodeNotFound:
		return nil, nil
	case err != nil:
		return nil, err
	}
	return answer.Msg.Job, nil
}

func listJob(ctx context.Context, api client.API, id uint64) (*reprisev1.Job, error) {
	answer, err := api.ListJobs(ctx, connect.NewRequest(&reprisev1.ListJobsRequest{Before: id + 1, Limit: 1}))
	if err != nil || len(answer.Msg.Jobs) == 0 || answer.Msg.Jobs[0].Id != id {
		return nil, err
	}
	return answer.Msg.Jobs[0], nil
}
