package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// A busy client streams its calls through a pipe, which is one request without an end. A call whose pipe breaks is made again without it.
const (
	pipePath = "/reprise.v1.Pipe"
	// A pipe is opened after busyCalls within pipeIdle, and closed once it has had none for that long.
	busyCalls, pipeIdle = 16, 5 * time.Second
	// A proxy may not carry one. After one that never worked, the next is tried only after pipeRetry.
	pipeRetry = 10 * time.Second
)

// pipes keeps up to one pipe to a node.
type pipes struct {
	cluster *cluster
	url     string
	// heard is called at each response.
	heard func()

	mu      sync.Mutex
	present *pipe
	// There have been so many calls without one since that time, which may lie ahead.
	calls int
	since time.Time
}

// use returns the pipe for a call, or nil if there is none in the call's history.
func (all *pipes) use(call *reprisev1.JobCall, recovery recoveryNumber) *pipe {
	all.mu.Lock()
	defer all.mu.Unlock()
	if p := all.present; p != nil && p.ctx.Err() == nil {
		if !p.works || p.recovery != recovery {
			return nil
		}
		return p
	}
	if time.Since(all.since) > pipeIdle {
		all.calls, all.since = 0, time.Now()
	}
	if all.calls++; all.calls >= busyCalls && recovery != "" && time.Since(all.since) > 0 {
		p := &pipe{recovery: recovery, queued: make(chan struct{}, 1), open: map[uint32]*pipedCalls{}, activeAt: time.Now()}
		p.ctx, p.close = context.WithCancel(context.Background())
		all.present, all.calls, all.since = p, 0, time.Now().Add(pipeRetry)
		all.cluster.openPipes.Store(p, nil)
		go all.run(p, call.Authorization, call.User)
	}
	return nil
}

func (all *pipes) run(p *pipe, authorization, user string) {
	defer all.cluster.openPipes.Delete(p)
	defer p.close()
	go p.watch()
	request, err := http.NewRequestWithContext(p.ctx, http.MethodPost, all.url+pipePath, p)
	if err != nil {
		return
	}
	if request.Header = (http.Header{"Authorization": {authorization}, recoveryHeader: {string(p.recovery)}}); user != "" {
		request.Header.Set(UserHeader, user)
	}
	response, err := authorizer{all.cluster, all.cluster.plainTransport, nil}.RoundTrip(request)
	if err != nil {
		return
	}
	defer response.Body.Close()
	p.write(new(reprisev1.ChangeJobsRequest), nil)
	for body, frames := bufio.NewReader(response.Body), (protodelim.UnmarshalOptions{MaxSize: -1}); response.StatusCode == http.StatusOK && recoveryOf(response) == p.recovery; {
		var results reprisev1.ChangeJobsResponse
		if frames.UnmarshalFrom(body, &results) != nil {
			return
		} else if !p.works {
			all.mu.Lock()
			p.works, all.since = true, time.Now()
			all.mu.Unlock()
		}
		all.heard()
		p.take(results.Results)
	}
}

type pipe struct {
	recovery recoveryNumber
	ctx      context.Context
	close    context.CancelFunc
	// works says that a request has been answered. The lock of pipes guards it.
	works bool
	// queued has a value once there is more to write.
	queued chan struct{}

	mu        sync.Mutex
	unwritten bytes.Buffer
	numbered  uint32
	open      map[uint32]*pipedCalls
	// activeAt is when it last had a response, or began to wait for one.
	activeAt time.Time
}

// pipedCalls are those of one request.
type pipedCalls struct {
	first  uint32
	left   int
	answer func(call int, result *reprisev1.JobCallResult)
	done   chan struct{}
}

// call returns once answer has had every result, or the pipe or the context has ended. answer must not block, and may yet be called after that.
func (p *pipe) call(ctx context.Context, request *reprisev1.ChangeJobsRequest, answer func(int, *reprisev1.JobCallResult)) {
	if calls := (&pipedCalls{left: len(request.Calls), answer: answer, done: make(chan struct{})}); p.write(request, calls) {
		select {
		case <-calls.done:
		case <-p.ctx.Done():
		case <-ctx.Done():
		}
	}
}

// write reports whether the request could be encoded.
func (p *pipe) write(request *reprisev1.ChangeJobsRequest, calls *pipedCalls) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if _, err := protodelim.MarshalTo(&p.unwritten, request); err != nil {
		return false
	} else if len(p.open) == 0 {
		p.activeAt = time.Now()
	}
	for i := range uint32(len(request.Calls)) {
		calls.first, p.open[p.numbered+i] = p.numbered, calls
	}
	p.numbered += uint32(len(request.Calls))
	select {
	case p.queued <- struct{}{}:
	default:
	}
	return true
}

// Read gives the transport the body of the request.
func (p *pipe) Read(into []byte) (int, error) {
	for {
		p.mu.Lock()
		n, _ := p.unwritten.Read(into)
		if p.mu.Unlock(); n > 0 {
			return n, nil
		}
		select {
		case <-p.queued:
		case <-p.ctx.Done():
			return 0, p.ctx.Err()
		}
	}
}

func (p *pipe) take(results []*reprisev1.JobCallResult) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.activeAt = time.Now()
	for _, result := range results {
		if calls := p.open[result.Call]; calls != nil {
			delete(p.open, result.Call)
			calls.answer(int(result.Call-calls.first), result)
			if calls.left--; calls.left == 0 {
				close(calls.done)
			}
		}
	}
}

func (p *pipe) watch() {
	for ticks := time.Tick(plainPatience / 4); p.ctx.Err() == nil; p.closeIfIdle(pipeIdle) {
		select {
		case <-ticks:
		case <-p.ctx.Done():
		}
	}
}

// closeIfIdle also closes one that is silent, since HTTP/1.1 cannot tell a slow answer from a dead connection.
func (p *pipe) closeIfIdle(limit time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.open) > 0 {
		limit = plainPatience
	}
	if time.Since(p.activeAt) >= limit {
		p.close()
	}
}

// piping is an endpoint's API, whose Send takes a pipe if there is one.
type piping struct {
	API
	pipes *pipes
}

func (a piping) Send(ctx context.Context, r *connect.Request[reprisev1.SendRequest]) (*connect.Response[reprisev1.SendResponse], error) {
	call := withHeaders(&reprisev1.JobCall{Kind: &reprisev1.JobCall_Send{Send: r.Msg}}, r.Header())
	recovery, _ := historyOf(ctx).known()
	if p := a.pipes.use(call, recovery); p != nil {
		results := make(chan *reprisev1.JobCallResult, 1)
		p.call(ctx, &reprisev1.ChangeJobsRequest{Calls: []*reprisev1.JobCall{call}}, func(_ int, result *reprisev1.JobCallResult) { results <- result })
		if len(results) > 0 {
			result := <-results
			return connect.NewResponse(cmp.Or(result.Sent, new(reprisev1.SendResponse))), failureOf(result)
		}
	}
	return a.API.Send(ctx, r)
}
