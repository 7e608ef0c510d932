package neighbours

import (
	"cmp"
	"context"
	_ "embed"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
)

var (
	binary   = flag.String("binary", "reprise", "the release to measure")
	duration = flag.Duration("for", 30*time.Second, "how long the busy jobs run")
	seed     = flag.Uint64("seed", rand.Uint64N(1<<30), "picks the busy jobs, and when things happen")
	folder   = flag.String("dir", "", "a folder for the cluster, which stays with its logs (default: a temporary one)")
	busyJobs = flag.Int("busy", 4*runtime.NumCPU(), "how many busy jobs, each of which wants half a core")
)

//go:embed busy.star
var busy string

const (
	echo    = "def main(args):\n    while True:\n        m = recv()\n        reply(m.origin, m.value, tag = m.tag)\n"
	trivial = "def main(args):\n    emit('n', args['n'])\n    return args['n']\n"
	// patience ends a wait, which then counts as that long.
	patience = 10 * time.Second
	// settling is the time after the busy jobs' start whose waits are reported apart.
	settling = 5 * time.Second
	// A wait of remarkable or more is printed as it ends, to be compared with the nodes' logs.
	remarkable = 700 * time.Millisecond
)

// owners of the busy jobs, by how often each is drawn.
var owners = []string{"many", "many", "many", "many", "many", "many", "some", "some", "some", "few"}

type run struct {
	*testing.B
	api   *client.Client
	began time.Time

	mu       sync.Mutex
	rand     *rand.Rand
	waits    map[string][]time.Duration
	busy     []*reprisev1.Job
	remarked map[string]time.Time
}

func newRun(b *testing.B, flags ...string) *run {
	return &run{B: b, api: startCluster(b, flags...), rand: rand.New(rand.NewPCG(*seed, 0)), waits: map[string][]time.Duration{}, remarked: map[string]time.Time{}}
}

func BenchmarkLightJobBesideBusyOnes(b *testing.B) {
	r := newRun(b)
	light := r.submit(b.Context(), "light", echo, "{}")
	r.trivialJob(b.Context()) // by then the workers have their shards
	clear(r.waits)

	r.began = time.Now()
	ctx, stop := context.WithTimeout(b.Context(), *duration)
	defer stop()
	var all sync.WaitGroup
	for range *busyJobs {
		all.Go(func() { r.startBusy(b.Context()) })
	}
	all.Go(func() { r.routes(ctx, light) })
	for _, probe := range []func(context.Context){r.trivialJob, r.replaceBusy, r.hashLag, func(ctx context.Context) { r.recentLogs(ctx, light) }} {
		all.Go(func() {
			for r.sleep(ctx, 500*time.Millisecond) {
				probe(b.Context())
			}
		})
	}
	all.Wait()
	r.report()
}

func startCluster(b *testing.B, flags ...string) *client.Client {
	dir := cmp.Or(*folder, b.TempDir())
	b.Cleanup(func() { _ = exec.CommandContext(context.Background(), *binary, "down", "--dir", dir).Run() })
	if out, err := exec.CommandContext(b.Context(), *binary, append([]string{"up", "--dir", dir, "--detach"}, flags...)...).CombinedOutput(); err != nil {
		b.Fatalf("%v: %s", err, out)
	}
	config, err := client.LoadConfig(filepath.Join(dir, "client.json"))
	if err != nil {
		b.Fatal(err)
	}
	api, err := client.New(config)
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(api.Close)
	return api
}

func (r *run) intN(n int) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.rand.IntN(n)
}

// sleep waits for a random time with that mean, and reports whether the run goes on.
func (r *run) sleep(ctx context.Context, mean time.Duration) bool {
	select {
	case <-time.After(time.Duration(r.intN(int(2 * mean)))):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func (r *run) note(what string, began time.Time, wait time.Duration) {
	if began.Sub(r.began) < settling {
		what += ", at first"
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.waits[what] = append(r.waits[what], wait)
	if wait >= remarkable && time.Since(r.remarked[what]) >= remarkable {
		r.remarked[what] = time.Now()
		fmt.Printf("%s %s: %v\n", time.Now().Format("15:04:05.000"), what, wait.Round(time.Millisecond))
	}
}

// timed fails the benchmark on any error but a lack of patience.
func (r *run) timed(ctx context.Context, what string, do func(context.Context) error) (done bool) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	began := time.Now()
	err := do(ctx)
	if r.note(what, began, time.Since(began)); err != nil && time.Since(began) < patience*99/100 {
		r.Errorf("%s: %v", what, err)
	}
	return err == nil
}

func (r *run) submit(ctx context.Context, owner, source, args string) *reprisev1.Job {
	job, err := r.api.As(owner).Submit(ctx, &reprisev1.SubmitRequest{Source: source, Spec: &reprisev1.JobSpec{ArgsJson: args}})
	if err != nil && ctx.Err() == nil {
		r.Error(err)
	}
	return job
}

func (r *run) startBusy(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if job := r.submit(ctx, owners[r.intN(len(owners))], busy, fmt.Sprintf(`{"kind": %d, "seed": %d}`, r.intN(4), r.intN(1<<20))); job != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.busy = append(r.busy, job)
	}
}

func (r *run) replaceBusy(ctx context.Context) {
	r.mu.Lock()
	if len(r.busy) == 0 {
		r.mu.Unlock()
		return
	}
	at := r.rand.IntN(len(r.busy))
	job := r.busy[at]
	r.busy = slices.Delete(r.busy, at, at+1)
	r.mu.Unlock()
	r.timed(ctx, "cancel a busy job", func(ctx context.Context) (err error) {
		if _, err = r.api.Cancel(ctx, job.Id); err == nil {
			job, err = r.api.Wait(ctx, job.Id)
		}
		if err == nil && job.State != reprisev1.JobState_JOB_STATE_CANCELLED {
			err = fmt.Errorf("it ended as %v", job)
		}
		return err
	})
	r.startBusy(ctx)
}

// trivialJob runs a stranger's job, and checks its result, its logs and its replay.
func (r *run) trivialJob(ctx context.Context) {
	n, job := r.intN(1<<30), new(reprisev1.Job)
	if !r.timed(ctx, "submit and wait", func(ctx context.Context) (err error) {
		job, err = r.api.Wait(ctx, r.submit(ctx, "stranger", trivial, fmt.Sprintf(`{"n": %d}`, n)).GetId())
		if err == nil && job.Result.GetJson() != strconv.Itoa(n) {
			err = fmt.Errorf("it ended as %v", job)
		}
		return err
	}) {
		return
	}
	var both sync.WaitGroup
	defer both.Wait()
	both.Go(func() { r.timed(ctx, "replay", func(ctx context.Context) error { return r.replay(ctx, job) }) })
	r.timed(ctx, "logs", func(ctx context.Context) error {
		var emitted []int64
		err := r.api.Logs(ctx, &reprisev1.LogsRequest{Job: job.Id}, func(response *reprisev1.LogsResponse) error {
			for _, block := range response.Blocks {
				for _, record := range block.Records {
					emitted = append(emitted, record.GetTelemetry().GetInts()...)
				}
			}
			return nil
		})
		if err == nil && !slices.Equal(emitted, []int64{int64(n)}) {
			err = fmt.Errorf("it emitted %v, not %d", emitted, n)
		}
		return err
	})
}

func (r *run) replay(ctx context.Context, job *reprisev1.Job) error {
	verdict, err := r.api.ReplayJob(ctx, job.Id, nil)
	if err == nil && (len(verdict.Divergences) > 0 || verdict.EpochsVerified == 0) {
		err = fmt.Errorf("the verdict is %v", verdict)
	}
	return err
}

func (r *run) cluster(ctx context.Context) *reprisev1.GetClusterResponse {
	status, err := client.CallSlow(ctx, r.api, time.Second, client.API.GetCluster, &reprisev1.GetClusterRequest{})
	if err != nil {
		r.Error(err)
	}
	return status
}

// recentLogs reads the light job's last second, up to the present.
func (r *run) recentLogs(ctx context.Context, light *reprisev1.Job) {
	now := r.cluster(ctx).GetEpoch()
	r.timed(ctx, "logs of a live job", func(ctx context.Context) error {
		return r.api.Logs(ctx, &reprisev1.LogsRequest{Job: light.Id, FromEpoch: max(now, 100) - 99, ThroughEpoch: now}, func(*reprisev1.LogsResponse) error { return nil })
	})
}

func (r *run) hashLag(ctx context.Context) {
	status := r.cluster(ctx)
	r.note("lag of the hash", time.Now(), time.Duration(status.GetEpoch()-status.GetVerifiedEpoch())*10*time.Millisecond)
}

// routes sends the light job 200 messages a second, and waits for none before the next.
func (r *run) routes(ctx context.Context, light *reprisev1.Job) {
	var unanswered sync.Map
	session, err := r.api.OpenSession(r.Context(), func(reply *reprisev1.Reply) {
		if sent, first := unanswered.LoadAndDelete(reply.Tag); first {
			r.note("route", sent.(time.Time), time.Since(sent.(time.Time)))
		}
		if reply.Payload.GetJson() != strconv.FormatInt(reply.Tag, 10) {
			r.Errorf("a wrong reply: %v", reply)
		}
	})
	if err != nil {
		r.Error(err)
		return
	}
	defer session.Close()
	for tag := int64(1); r.sleep(ctx, 5*time.Millisecond); tag++ {
		unanswered.Store(tag, time.Now())
		payload := &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: strconv.FormatInt(tag, 10)}}
		if err := session.Post(client.Message{Job: light.Id, Tag: tag, WantReply: true, Payload: payload}, func(error) {}); err != nil {
			r.Error(err)
		}
	}
	time.Sleep(time.Second)
	unanswered.Range(func(_, sent any) bool {
		r.note("route", sent.(time.Time), patience)
		return true
	})
}

func (r *run) reportWaits() {
	r.mu.Lock()
	defer r.mu.Unlock()
	fmt.Printf("seed %d, %d cores\n%-30s %6s %8s %8s %8s\n", *seed, runtime.NumCPU(), "WAIT, MS", "COUNT", "MEDIAN", "P99", "LONGEST")
	for _, what := range slices.Sorted(maps.Keys(r.waits)) {
		waits := slices.Sorted(slices.Values(r.waits[what]))
		ms := func(share float64) float64 { return waits[int(share*float64(len(waits)-1))].Seconds() * 1e3 }
		fmt.Printf("%-30s %6d %8.0f %8.0f %8.0f\n", what, len(waits), ms(0.5), ms(0.99), ms(1))
	}
}

func (r *run) report() {
	r.reportWaits()
	// Ceilings are in fuel, whose cost differs between the kinds, so this shows the owners' shares only roughly.
	jobs, millicores := map[string]int{}, map[string]int{}
	for _, job := range r.busy {
		var part, slowed int
		seen, _ := r.api.JobWithPace(r.Context(), job.Id)
		if _, err := fmt.Sscanf(seen.GetBehind(), "part %d is slowed to %d", &part, &slowed); err == nil {
			jobs[job.Owner]++
			millicores[job.Owner] += slowed
		}
	}
	fmt.Printf("of %d busy jobs, these are slowed: %v, with millicores %v\n", *busyJobs, jobs, millicores)
	var cores uint32
	for _, lane := range r.cluster(r.Context()).GetLanes() {
		for _, shard := range lane.Shards {
			cores += shard.Millicores
		}
	}
	fmt.Printf("one copy of every shard uses %.1f cores\n", float64(cores)/1000)
}
