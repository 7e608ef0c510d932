package main

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"strconv"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
)

// chain folds the sum of each message's words into a number, which its one sender can work out too. Part 1 replies.
const chain = `
def main(args):
    total = 0
    while True:
        m = recv()
        if m.kind == "finish":
            return total
        if m.kind == "client":
            total = (total * 31 + int(words(m.value).sum())) % 1000000007
            send(pid(1, 0), total, tag = m.tag, origin = m.origin)
        else:
            reply(m.origin, m.value, tag = m.tag)
`

// conversation is what one sender has sent to one such job, and got back. Tags count from 1.
type conversation struct {
	job    uint64
	mu     sync.Mutex
	totals []int
	sent   []time.Time
}

func (r *run) converse(check string) *conversation {
	job, err := r.api.Submit(r.ctx, &reprisev1.SubmitRequest{Filename: "chain.star", Source: chain, Spec: &reprisev1.JobSpec{Parts: 2}})
	if !r.must(check, err) {
		return nil
	}
	return &conversation{job: job.Id, totals: []int{0}, sent: []time.Time{{}}}
}

func (c *conversation) next(size int) (tag int64, payload *reprisev1.Payload) {
	c.mu.Lock()
	defer c.mu.Unlock()
	raw, n, sum := make([]byte, size), len(c.totals), 0
	for at := 0; at < size; at += 8 {
		word := (n*7919 + at) * 104729 % 1000003
		binary.LittleEndian.PutUint64(raw[at:], uint64(word))
		sum += word
	}
	c.totals, c.sent = append(c.totals, (c.totals[n-1]*31+sum)%1000000007), append(c.sent, time.Now())
	return int64(n), &reprisev1.Payload{Value: &reprisev1.Payload_Raw{Raw: raw}}
}

func (r *run) checkReply(check string, c *conversation, reply *reprisev1.Reply) (sent time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !r.expect(check, reply.Job == c.job && reply.Tag > 0 && reply.Tag < int64(len(c.totals)), "a reply to nothing: %v", reply) {
		return time.Now()
	}
	r.expect(check, reply.Payload.GetJson() == strconv.Itoa(c.totals[reply.Tag]), "got %v, want %d", reply, c.totals[reply.Tag])
	return c.sent[reply.Tag]
}

func (r *run) finish(check string, c *conversation) {
	_, err := r.api.Finish(r.ctx, c.job)
	r.must(check, err)
	job, err := r.api.Wait(r.ctx, c.job)
	want := c.totals[len(c.totals)-1]
	r.expect(check, job.GetResult().GetJson() == strconv.Itoa(want), "job %d should return %d: %v, error %v", c.job, want, job, err)
}

// session demands each reply exactly once. It moves to a new job now and then, so that jobs are placed while lanes are heavy.
func (r *run) session(check string, size int, gap time.Duration, blocking bool) {
	for r.loading.Err() == nil {
		c := r.converse(check)
		if c == nil {
			return
		}
		var mu sync.Mutex
		replies := map[int64]int{}
		s, err := r.api.OpenSession(r.ctx, func(reply *reprisev1.Reply) {
			r.waited(check, r.checkReply(check, c, reply))
			mu.Lock()
			defer mu.Unlock()
			if *plant != check || reply.Tag != 7 {
				replies[reply.Tag]++
			}
		})
		if !r.must(check, err) {
			return
		}
		var unsaved sync.WaitGroup
		for began, n := time.Now(), 1; time.Since(began) < 13*time.Second+*calm && r.sleep(time.Until(began.Add(time.Duration(n)*gap))); n++ {
			m := client.Message{Job: c.job, WantReply: true}
			if m.Tag, m.Payload = c.next(size); blocking {
				r.must(check, s.Send(r.ctx, m))
				continue
			}
			unsaved.Add(1)
			sent := time.Now()
			if !r.must(check, s.Post(m, func(err error) { r.must(check+" saved", err); r.waited(check+" saved", sent); unsaved.Done() })) {
				unsaved.Done()
			}
		}
		unsaved.Wait()
		r.finish(check, c)
		await(func() bool { mu.Lock(); defer mu.Unlock(); return len(replies) == len(c.totals)-1 })
		ended := s.Err()
		s.Close()
		for tag := range int64(len(c.totals) - 1) {
			r.expect(check, replies[tag+1] == 1, "job %d: reply %d came %d times; the session's error is %v", c.job, tag+1, replies[tag+1], ended)
		}
	}
}

// await allows for the longest fault, and then some.
func await(done func() bool) {
	for began := time.Now(); !done() && time.Since(began) < 30*time.Second; {
		time.Sleep(20 * time.Millisecond)
	}
}

// stream listens at one node alone. Each message that is sent while its stream is open must be answered there, or the stream must end.
func (r *run) stream(endpoint int) {
	const check = "stream"
	config := r.api.Config()
	config.Endpoints, config.Pinned = config.Endpoints[endpoint:endpoint+1], true
	direct, err := client.New(config)
	c := r.converse(check)
	if !r.must(check, err) || c == nil {
		return
	}
	for name := rand.Text(); r.sleep(100 * time.Millisecond); {
		r.listen(direct.API(), name, c)
	}
	r.finish(check, c)
}

func (r *run) listen(api client.API, name string, c *conversation) {
	const check = "stream"
	open, end := context.WithCancel(r.ctx)
	defer end()
	stream, err := api.Replies(open, connect.NewRequest(&reprisev1.RepliesRequest{Session: name}))
	if err != nil || !stream.Receive() {
		return
	}
	var heard sync.Map
	go func() {
		defer end()
		for stream.Receive() {
			for _, reply := range stream.Msg().Replies {
				if r.checkReply(check, c, reply); *plant != check || reply.Tag != 7 {
					heard.Store(reply.Tag, true)
				}
			}
		}
	}()
	for open.Err() == nil && r.sleep(10*time.Millisecond) {
		tag, payload := c.next(8)
		request := &reprisev1.SendRequest{Session: name, Messages: []*reprisev1.ClientMessage{
			{Job: c.job, Seq: uint64(tag), Acknowledged: uint64(tag - 1), Tag: tag, WantReply: true, Payload: payload},
		}}
		_, err := client.Call(r.ctx, r.api, client.API.Send, request)
		r.must(check, err)
		answered := func() bool { _, came := heard.Load(tag); return came || open.Err() != nil }
		await(answered)
		r.expect(check, answered(), "job %d: reply %d is missing from a stream that is still open", c.job, tag)
	}
}
