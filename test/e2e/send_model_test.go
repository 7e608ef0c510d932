package e2e

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/test/drawn"
)

var (
	sendSeed  = flag.Uint64("send-seed", 1, "of the fates that sends meet")
	sendCount = flag.Int("sends", 300, "of each client, under each set of codes")
)

const (
	collector = "def main(args):\n    got = []\n    while True:\n        m = recv()\n        if m.kind == 'finish':\n            return got\n        got.append(m.value)\n"
	// A call is given up so soon. One that a busy machine makes slower has an unknown fate, which is as good a case.
	sendPatience = 60 * time.Millisecond
)

// told is what a client says of a send. One that is owed has an unknown fate, and is saved before any later one.
type told string

const (
	saved   told = "saved"
	refused told = "refused"
	unknown told = "unknown"
	owed    told = "owed"
)

type send struct {
	text string
	told told
}

// checkSends is the model. What a client has said of each send must be true of what the job got.
func checkSends(sends []send, got []string) error {
	place := map[string]int{}
	for i, text := range got {
		if _, twice := place[text]; twice {
			return fmt.Errorf("%q arrived twice", text)
		}
		place[text] = i
	}
	last := -1
	for _, s := range sends {
		switch at, arrived := place[s.text]; {
		case s.told == unknown:
		case arrived == (s.told == refused):
			return fmt.Errorf("%q was said to be %s, and its arrival is %t", s.text, s.told, arrived)
		case arrived && at < last:
			return fmt.Errorf("%q overtook an earlier message", s.text)
		case arrived:
			last = at
		}
	}
	return nil
}

// sender makes one call. It first passes a way to interrupt that.
type sender func(text string, begin func(interrupt func())) told

// goSender treats its errors in each way that the package's comment allows: it repeats the message, waits for it, tries another, or opens a new session.
func goSender(u user, config client.Config, job uint64, random *rand.Rand) sender {
	c := must(client.New(config))(u.T)
	u.Cleanup(c.Close)
	var session *client.Session
	open := func() {
		session = must(c.RetryingFor(sendPatience).OpenSession(u.Context(), nil))(u.T)
		u.Cleanup(session.Close)
	}
	open()
	return func(text string, begin func(func())) told {
		for message := (client.Message{Job: job, Payload: &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: strconv.Quote(text)}}}); ; {
			ctx, cancel := context.WithCancel(u.Context())
			begin(cancel)
			err := session.Send(ctx, message)
			cancel()
			if pending, is := errors.AsType[*client.PendingError](err); is && random.IntN(2) == 0 {
				err = pending.Wait(u.Context())
			}
			if err == nil {
				return saved
			} else if session.Err() != nil || random.IntN(4) == 0 {
				open()
				return unknown
			} else if random.IntN(4) == 0 {
				return unknown
			}
		}
	}
}

func pythonSender(u user, config client.Config, job uint64, _ *rand.Rand) sender {
	if exec.CommandContext(u.Context(), "python3", "-c", "import httpx").Run() != nil {
		u.Skip("python3 lacks httpx")
	}
	file := filepath.Join(u.TempDir(), "client.json")
	if err := os.WriteFile(file, must(json.Marshal(config))(u.T), 0o600); err != nil {
		u.Fatal(err)
	}
	source := must(filepath.Abs("../../python/src"))(u.T)
	for _, name := range must(filepath.Glob(source + "/reprise/*.py"))(u.T) {
		u.read(name) // That tells the cache of test results that it matters.
	}
	command := exec.CommandContext(u.Context(), "python3", "-B", "testdata/sender.py", file, fmt.Sprint(job), fmt.Sprint(sendPatience.Seconds()))
	command.Env, command.Stderr = append(os.Environ(), "PYTHONPATH="+source), os.Stderr
	in, out := must(command.StdinPipe())(u.T), bufio.NewScanner(must(command.StdoutPipe())(u.T))
	if err := command.Start(); err != nil || !out.Scan() {
		u.Fatal("the sender has not started", err)
	}
	u.Cleanup(func() { _ = command.Wait() }) // The context has killed it.
	return func(text string, begin func(func())) told {
		begin(func() { _ = command.Process.Signal(os.Interrupt) })
		if _, err := fmt.Fprintln(in, text); err != nil || !out.Scan() {
			u.Fatal("the sender has ended", err)
		}
		return told(out.Text())
	}
}

func TestWhatAClientSaysOfEachSendStaysTrue(t *testing.T) {
	t.Parallel()
	operator := newOperator(t)
	cluster := must(client.New(must(client.LoadConfig(filepath.Join(operator.dir, ".reprise", "client.json")))(t)))(t)
	defer cluster.Close()
	// After these, a client says that it has given up what it owed.
	final := []connect.Code{connect.CodeFailedPrecondition, connect.CodeDataLoss}
	var passing []connect.Code
	fates := append([]string{passed}, mishaps...)
	for code := connect.CodeCanceled; code <= connect.CodeUnauthenticated; code++ {
		if fates = append(fates, code.String()); !slices.Contains(final, code) && !slices.Contains(hopeless, code) {
			passing = append(passing, code)
		}
	}
	for name, start := range map[string]func(user, client.Config, uint64, *rand.Rand) sender{"Go": goSender, "Python": pythonSender} {
		t.Run(name, func(t *testing.T) {
			met := drawn.Kinds{}
			for _, givesUp := range []bool{false, true} {
				codes, random := passing, rand.New(rand.NewPCG(*sendSeed, 0))
				if givesUp {
					codes = slices.Concat(passing, final, final)
				}
				job := must(cluster.Submit(t.Context(), &reprisev1.SubmitRequest{Source: collector}))(t).Id
				proxy := newFaultyProxy(t, cluster, rand.New(rand.NewPCG(*sendSeed, uint64(len(codes)))), codes)
				sends := drawSends(start(operator.in(t), proxy.config, job, random), proxy, random, givesUp)
				must(client.Call(t.Context(), cluster, client.API.Finish, &reprisev1.FinishRequest{Job: job}))(t)
				var got []string
				if err := json.Unmarshal([]byte(must(cluster.Wait(t.Context(), job))(t).Result.GetJson()), &got); err != nil {
					t.Fatal(err)
				} else if err := checkSends(sends, got); err != nil {
					t.Errorf("with -send-seed=%d: %v", *sendSeed, err)
				}
				proxy.mu.Lock()
				maps.Copy(met, proxy.drawn)
				proxy.mu.Unlock()
			}
			met.Require(t, fates...)
		})
	}
}

// drawSends ends with one that is saved in calm.
func drawSends(call sender, proxy *faultyProxy, random *rand.Rand, givesUp bool) (sends []send) {
	for n := 0; n <= *sendCount || sends[n-1].told != saved; n++ {
		text, calm := fmt.Sprint("m", n), n >= *sendCount
		if givesUp && !calm && random.IntN(15) == 0 {
			text += " " + hopeless[random.IntN(len(hopeless))].String()
		}
		said := call(text, func(interrupt func()) { proxy.beginCall(calm, interrupt) })
		if said == owed && givesUp {
			said = unknown
		}
		sends = append(sends, send{text, said})
	}
	return sends
}
