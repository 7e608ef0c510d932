package trials

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/lab/audit/load"
	"github.com/reprise-grid/reprise/internal/lab/audit/trace"
	"github.com/reprise-grid/reprise/internal/node"
	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/provider"
)

// fickle sends batches of circuits ahead. It withdraws some, gives up some windows with commands under way, and lets others run out.
const fickle = `
def outcome():
    while True:
        m = recv()
        if m.kind in ("result", "timeout"):
            return m

def operate(args):
    state = [args["seed"]]
    def pick(*choices):
        state[0] = (state[0] * 1103515245 + 12345) % 2147483648
        return choices[state[0] // 65536 % len(choices)]
    while True:
        window = book(args["device"], args["seconds"])
        for batch in range(pick(1, 2, 4) if window.ok else 0):
            count, whim = pick(1, 4, 20), pick("", "", "withdraws", "releases")
            for n in range(count):
                circuit = "OPENQASM 3.0; qubit[16] q; bit[16] c; h q; c = measure q; // %d" % pick(0, 0, 10, 10, 50, 200)
                run(window, circuit, shots = 1, wait = False, once = True)
            if whim:
                sleep(pick(0.02, 0.1, 0.3))
            if whim == "withdraws":
                run(window, "", withdraws = True, wait = False)
                count += 1
            if whim == "releases":
                release(window)
            outcomes = [outcome() for n in range(count)]
            if whim == "releases" or outcomes[-1].error not in (None, "", "device_error"):
                break
        release(window)
        sleep(0.05)

def main(args):
    spawn(operate, args, domain = "quantum")
    recv(kind = "finish")
`

// Kit has two machines serve an apparatus with the provider kit, while four jobs contend for its two devices.
// After some faults, the apparatus's own record is held against the jobs' logs.
type Kit struct {
	Dir, Binary string
	// So many Faults are drawn by the Seed. With 0, each of those that wait for no lease comes once, in long windows.
	Faults int
	Seed   uint64

	pair
	apparatus apparatus
	rand      *rand.Rand
}

// upset befalls the machine that has the devices.
type upset struct {
	name   string
	befall func(holder int) error
}

// Try demands that no circuit runs twice or beside another, and that the log has each result which was returned in time.
func (k *Kit) Try(ctx context.Context, r *trace.Recorder) {
	k.rand = rand.New(rand.NewPCG(k.Seed, 0))
	defer k.close(r)
	if !r.Must(trace.Recovery, "starting a cluster with the kit", k.open(ctx, k.Dir, k.Binary, k.runKit)) {
		return
	}
	jobs, err := k.submit(ctx)
	goesOn := r.Must(trace.Recovery, "the kit's first commands", errors.Join(err, k.awaitWork(ctx)))
	for n, u := range k.plan(ctx) {
		if !goesOn {
			break
		}
		load.Sleep(ctx, k.upTo(500*time.Millisecond))
		name := fmt.Sprintf("fault %d of seed %d, %s", n+1, k.Seed, u.name)
		goesOn = r.Must(trace.Recovery, name, u.befall(k.apparatus.noteFault(name))) &&
			r.Must(trace.Recovery, "going on after "+name, errors.Join(k.awaitStandby(ctx), k.awaitWork(ctx)))
	}
	logged := map[string]*reprisev1.Command{}
	for _, job := range jobs {
		_, finishing := k.api.Finish(ctx, job)
		ended, waiting := k.api.Wait(ctx, job)
		r.Try(trace.Recovery, "the error of a fickle job", "", ended.GetError())
		r.Must(trace.Recovery, "reading a fickle job's commands", errors.Join(finishing, waiting, k.api.Commands(ctx, job, func(c *reprisev1.Command) error {
			logged[fmt.Sprintf("%d.%d.%d", c.Job, c.Part, c.Id)] = c
			return nil
		})))
	}
	r.Try(trace.Delivery, "where the apparatus's record shows harm", "", strings.Join(k.apparatus.judge(logged), "\n"))
}

// Runs counts the circuits that the apparatus has begun, and those of them that were in lists.
func (k *Kit) Runs() (all, listed int) { return k.apparatus.count() }

func (k *Kit) upTo(most time.Duration) time.Duration {
	return time.Duration(k.rand.Int64N(int64(most)))
}

func (k *Kit) plan(ctx context.Context) []upset {
	cluster := operator.Cluster{API: k.api}
	stall := func(sends, hears bool) func(int) error {
		return func(holder int) error {
			defer k.injector.Stall(linkOf(holder), sends, hears)()
			load.Sleep(ctx, k.upTo(min(time.Duration(k.Faults+1)*time.Second, survivedStall-2*time.Second)))
			return nil
		}
	}
	quick := []upset{
		{"a drain", func(holder int) error {
			return errors.Join(cluster.Drain(ctx, theAgent, 0), k.restart(ctx, holder, true))
		}},
		{"a stall of what the holder sends", stall(true, false)},
		{"a stop", func(holder int) error { return k.restart(ctx, holder, true) }},
		{"a stall of what the holder is sent", stall(false, true)},
		{"a second start", func(holder int) error { return k.restart(ctx, 1-holder, false) }},
	}
	if k.Faults == 0 {
		return quick
	}
	kinds := append(quick, upset{"a stall both ways", stall(true, true)}, upset{"a death and a restart", func(holder int) error {
		defer k.start(ctx, holder, false)
		return k.halt(holder, node.ErrDevicesLost)
	}}, upset{"a failed check", func(int) error {
		k.apparatus.sick.Store(true)
		defer k.apparatus.sick.Store(false)
		load.Sleep(ctx, 1200*time.Millisecond)
		return nil
	}})
	drawn := make([]upset, k.Faults)
	for i := range drawn {
		drawn[i] = kinds[k.rand.IntN(len(kinds))]
	}
	return drawn
}

func (k *Kit) submit(ctx context.Context) (jobs []uint64, _ error) {
	for n := range 2 * apparatusDevices {
		seconds := 1 + n
		if k.Faults == 0 {
			seconds = 600
		}
		if k.Faults == 0 && n >= apparatusDevices { // A second job would wait for the whole of the first one's window.
			break
		}
		args := fmt.Sprintf(`{"device": "alpha/d%d", "seconds": %d, "seed": %d}`, n%apparatusDevices, seconds, k.rand.Uint32()>>1)
		job, err := k.api.Submit(ctx, &reprisev1.SubmitRequest{Filename: "fickle.star", Source: fickle, Spec: &reprisev1.JobSpec{ArgsJson: args, OnFault: reprisev1.OnFault_ON_FAULT_RETRY}})
		if err != nil {
			return nil, err
		}
		jobs = append(jobs, job.Id)
	}
	return jobs, nil
}

// runKit gives a machine a folder and links of its own.
func (k *Kit) runKit(ctx context.Context, i int, standby bool) error {
	path := k.cluster.Resolve(filepath.Join(fmt.Sprint("machine-", i), config.FileName))
	if _, err := os.Stat(path); err != nil {
		own, err := os.ReadFile(k.cluster.Path())
		text := string(own)
		for _, j := range k.cluster.Journals {
			text = strings.ReplaceAll(text, j.Mesh, k.injector.Route(linkOf(i), config.ID(j.Name), j.Mesh))
		}
		folder := filepath.Dir(path)
		err = errors.Join(err, os.Mkdir(folder, 0o700), os.Symlink(k.cluster.Resolve(k.cluster.Credentials), filepath.Join(folder, k.cluster.Credentials)))
		if err = errors.Join(err, os.WriteFile(path, []byte(text), 0o600)); err != nil {
			return err
		}
	}
	c := provider.Config{Cluster: path, Node: theAgent.String(), Standby: standby, StopsWithin: statedStop, Log: slog.New(slog.DiscardHandler)}
	return provider.Serve(ctx, c, k.apparatus.devices(ctx, i)...)
}

// awaitWork waits until each device has begun another circuit.
func (k *Kit) awaitWork(ctx context.Context) error {
	since := time.Now()
	return load.Await(ctx, func() error { return k.apparatus.workedSince(since) })
}
