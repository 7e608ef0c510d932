// Package devicepipe lends the provider kit to a process in another language, over a pair of pipes.
//
// Each line is one JSON object. The other process first sends {"devices": [...]}, with "pings" if it answers those.
// From then on it answers calls: each has an id, and ends with a line that has the same id and "done".
package devicepipe

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/device/runner"
	"github.com/reprise-grid/reprise/internal/node"
	"github.com/reprise-grid/reprise/provider"
)

const parentPoll = 200 * time.Millisecond

type declared struct {
	Name    string `json:"name"`
	Domain  string `json:"domain"`
	Size    int    `json:"size"`
	Streams bool   `json:"streams"`
	// Together is how many circuits it takes in one run.
	Together int `json:"together"`
}

// call is a line to the other process. Call is "run", "check", "ping", or for a run with that id, "cancel".
type call struct {
	ID     uint64 `json:"id"`
	Call   string `json:"call"`
	Device string `json:"device,omitempty"`
	*command
	// Others are to run with that command.
	Others []*command `json:"others,omitempty"`
}

// command holds researchers' JSON as text, so that however deep it is, only its own command fails.
type command struct {
	Command string             `json:"command"`
	Program string             `json:"program"`
	Shots   int                `json:"shots"`
	Inputs  map[string]float64 `json:"inputs"`
	Stream  bool               `json:"stream"`
	Fence   uint64             `json:"fence"`
	Seed    uint64             `json:"seed"`
	// Deadline is in seconds since 1970.
	Deadline float64 `json:"deadline"`
	// LongestShot is in seconds.
	LongestShot  float64 `json:"longest_shot"`
	Circuit      string  `json:"circuit,omitempty"`
	CircuitError string  `json:"circuit_error,omitempty"`
}

// answer is a line from the other process.
type answer struct {
	ID   uint64                     `json:"id"`
	Shot map[string]json.RawMessage `json:"shot"`
	// Returned says that the device has given results, which the next lines pass on.
	Returned bool `json:"returned"`
	Done     bool `json:"done"`
	// A run ends with one of these.
	Error       string          `json:"error"`
	ShotSeconds float64         `json:"shot_seconds"`
	Sampled     []string        `json:"sampled"`
	Outcome     json.RawMessage `json:"outcome"`
	// Results has one of those for each command that ran, if there were others. An error in its place is that of them all.
	Results []answer `json:"results"`
	// A check that passes gives these. One that it leaves out stays as it was.
	Target   json.RawMessage `json:"target"`
	Settings json.RawMessage `json:"settings"`
}

// pipe matches answers with calls.
type pipe struct {
	// The agent is stopping, and the other process has closed its end.
	stopping, closed <-chan struct{}

	writing sync.Mutex
	out     *json.Encoder

	mu     sync.Mutex
	lastID uint64
	open   map[uint64]*awaited
}

// awaited takes the answers to one call.
type awaited struct {
	each    chan answer
	givenUp chan struct{}
}

// ServeParent is Serve for the process that started this one, and also ends with that.
// Its end of the pipes may stay open, in a child that it has forked.
func ServeParent(ctx context.Context, config provider.Config, in io.Reader, out io.Writer) error {
	lines, relay := io.Pipe()
	defer lines.Close()
	go func() {
		_, err := io.Copy(relay, in)
		relay.CloseWithError(err)
	}()
	served := make(chan struct{})
	defer close(served)
	go func(parent int) {
		for os.Getppid() == parent {
			select {
			case <-served:
				return
			case <-time.After(parentPoll):
			}
		}
		relay.CloseWithError(io.EOF)
	}(os.Getppid())
	return Serve(ctx, config, lines, out)
}

// Serve runs an agent until the context ends, it fails, or the other process closes its end.
func Serve(ctx context.Context, config provider.Config, in io.Reader, out io.Writer) error {
	lines := json.NewDecoder(in)
	var hello struct {
		Devices []declared `json:"devices"`
		Pings   bool       `json:"pings"`
	}
	if err := lines.Decode(&hello); err != nil {
		return fmt.Errorf(`standard input must begin with {"devices": [...]}: %w`, err)
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	closed := make(chan struct{})
	p := &pipe{stopping: ctx.Done(), closed: closed, out: json.NewEncoder(out), open: map[uint64]*awaited{}}
	broken := make(chan error, 1)
	go func() {
		broken <- p.read(lines)
		stop(node.ErrDevicesLost)
		close(closed)
	}()
	var devices []provider.Device
	for _, d := range hello.Devices {
		r := &remote{pipe: p, declared: d, pings: hello.Pings, domain: reprisev1.Domain(reprisev1.Domain_value["DOMAIN_"+strings.ToUpper(d.Domain)])}
		devices = append(devices, provider.Device{Name: d.Name, Domain: r.domain, Size: d.Size, Streams: d.Streams, Run: r.run, Check: r.check,
			Together: d.Together, RunTogether: r.runTogether})
	}
	err := provider.Serve(ctx, config, devices...)
	select {
	case cause := <-broken:
		return cmp.Or(err, cause)
	default:
		return err
	}
}

func (p *pipe) read(lines *json.Decoder) error {
	for {
		var a answer
		if err := lines.Decode(&a); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("reading from the devices' process: %w", err)
		}
		p.mu.Lock()
		answers, ended := p.open[a.ID], a.ID != 0 && a.ID <= p.lastID
		if a.Done {
			delete(p.open, a.ID)
		}
		p.mu.Unlock()
		if answers == nil && ended {
			continue // Equipment that calls back can report a shot after its run has returned.
		} else if answers == nil {
			return fmt.Errorf("the devices' process answered call %d, which was never made", a.ID)
		}
		select {
		case answers.each <- a:
		case <-answers.givenUp:
		}
	}
}

// send loses the line if the other process has ended, which the reader then notices.
func (p *pipe) send(c call) {
	p.writing.Lock()
	defer p.writing.Unlock()
	_ = p.out.Encode(c)
}

// ask returns a call's last answer. It waits for that even after the context ends, since until then the device is busy, unless the agent is stopping.
// A run is given up only once the agent has left, or it would hand over a device that is at work.
func (p *pipe) ask(ctx context.Context, c call, progress func(answer)) (answer, error) {
	answers := &awaited{make(chan answer, 64), make(chan struct{})}
	defer close(answers.givenUp)
	p.mu.Lock()
	p.lastID++
	c.ID, p.open[p.lastID] = p.lastID, answers
	p.mu.Unlock()
	sent := make(chan struct{})
	go func() { // A process that is paused takes nothing from a full pipe.
		defer close(sent)
		p.send(c)
	}()
	cancel := func() {
		<-sent
		p.send(call{ID: c.ID, Call: "cancel"})
	}
	spare := context.AfterFunc(ctx, cancel)
	defer func() { spare() }()
	ended, stopping := ctx.Done(), (<-chan struct{})(nil)
	if c.command != nil {
		ended = runner.Closing(ctx)
	}
	for {
		select {
		case <-ended:
			ended, stopping = nil, p.stopping
		case <-stopping:
			return answer{}, node.ErrDevicesLost
		case <-p.closed:
			if len(answers.each) == 0 {
				return answer{}, node.ErrDevicesLost
			}
		case a := <-answers.each:
			switch {
			case a.Error != "":
				return a, errors.New(a.Error)
			case a.Done:
				return a, nil
			case a.Returned && c.command != nil:
				if spare() { // It has no work left to stop, and an isolated device would be killed for writing on.
					spare = context.AfterFunc(runner.Heard(ctx), cancel)
				}
				runner.Returned(ctx)
			default:
				progress(a)
			}
		}
	}
}

// remote is a device in the other process.
type remote struct {
	*pipe
	declared
	domain reprisev1.Domain
	pings  bool
	// A check that was given up on may end beside a later one.
	updating sync.Mutex
	status   provider.Status
}

func (r *remote) check(ctx context.Context) (provider.Status, error) {
	a, err := r.ask(ctx, call{Call: "check", Device: r.Name}, func(answer) {})
	r.updating.Lock()
	defer r.updating.Unlock()
	if err != nil {
		return r.status, err
	}
	if a.Target != nil {
		target := &reprisev1.DeviceTarget{}
		if err := protojson.Unmarshal(a.Target, target); err != nil {
			return r.status, fmt.Errorf("its target is malformed: %w", err)
		}
		r.status.Target = target
	}
	if a.Settings != nil {
		r.status.Settings = a.Settings
	}
	return r.status, nil
}

func (r *remote) commandOf(c *provider.Command) *command {
	sent := &command{
		Command: c.ID, Program: string(c.Program), Shots: c.Shots, Inputs: c.Inputs, Stream: c.Stream, Fence: c.Fence, Seed: c.Seed,
		Deadline: float64(c.Deadline.UnixNano()) / float64(time.Second), LongestShot: c.LongestShot(),
	}
	if r.domain == reprisev1.Domain_DOMAIN_QUANTUM {
		circuit, err := c.Circuit()
		text, _ := json.Marshal(circuit) // Its numbers are finite.
		if err != nil {
			sent.CircuitError = err.Error()
		} else {
			sent.Circuit = string(text)
		}
	}
	return sent
}

// askRun returns an error for a command that the other process found too long.
func (r *remote) askRun(ctx context.Context, c *provider.Command, others []*command) (answer, error) {
	if r.pings {
		running, over := context.WithCancel(ctx)
		defer over()
		go runner.WatchProcess(running, func() {
			_, _ = r.ask(context.WithoutCancel(ctx), call{Call: "ping", Device: r.Name}, func(answer) {}) // If the process has ended, the run says so.
		})
	}
	a, err := r.ask(ctx, call{Call: "run", Device: r.Name, command: r.commandOf(c), Others: others}, func(a answer) {
		values := make(map[string]any, len(a.Shot))
		for key, value := range a.Shot {
			values[key] = value
		}
		_ = c.Shot(values) // It fails only once the run is cancelled.
	})
	if err == nil && a.ShotSeconds > 0 {
		err = cmp.Or(c.Fits(a.ShotSeconds), errors.New("the command is too long for its window"))
	}
	return a, err
}

func (r *remote) runTogether(ctx context.Context, commands []*provider.Command) (results []provider.Result, _ error) {
	var others []*command
	for _, c := range commands[1:] {
		others = append(others, r.commandOf(c))
	}
	a, err := r.askRun(ctx, commands[0], others)
	for _, each := range a.Results {
		if results = append(results, provider.Result{Shots: each.Sampled}); each.Error != "" {
			results[len(results)-1].Err = errors.New(each.Error)
		}
	}
	return results, err
}

func (r *remote) run(ctx context.Context, c *provider.Command) (any, error) {
	a, err := r.askRun(ctx, c, nil)
	switch {
	case err != nil:
		return nil, err
	case a.Sampled != nil:
		return c.Sampled(a.Sampled)
	}
	return a.Outcome, nil
}
