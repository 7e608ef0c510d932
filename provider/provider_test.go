package provider_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/node/local"
	"github.com/reprise-grid/reprise/internal/node/nodetest"
	"github.com/reprise-grid/reprise/internal/platform/pki"
	"github.com/reprise-grid/reprise/provider"
	"github.com/reprise-grid/reprise/test/tier"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// buildOutside builds testdata/coin as another module, to which Go refuses every internal package.
func buildOutside(t *testing.T) string {
	const module = "github.com/reprise-grid/reprise"
	dir, root := t.TempDir(), must(filepath.Abs(".."))
	// Our own requirements keep the build off the network.
	requirements := strings.Replace(string(must(os.ReadFile("../go.mod"))), "module "+module, "module example.org/coin", 1)
	for name, text := range map[string][]byte{
		"go.mod":  fmt.Appendf(nil, "%s\nrequire %s v0.0.0\nreplace %[2]s => %q\n", requirements, module, root),
		"go.sum":  must(os.ReadFile("../go.sum")),
		"main.go": must(os.ReadFile("testdata/coin/main.go")),
	} {
		if err := os.WriteFile(filepath.Join(dir, name), text, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	build := exec.CommandContext(t.Context(), "go", "build", "-o", "coin", ".")
	build.Dir = dir
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return filepath.Join(dir, "coin")
}

func newCluster(t *testing.T) *nodetest.Cluster {
	c := nodetest.New(t, local.Shape{Journals: 1, Workers: 2, Lanes: 1})
	if err := c.Issue(pki.Identity{Node: model.NodeOf(model.Agent, 7), Provider: "mint"}); err != nil {
		t.Fatal(err)
	}
	return c
}

func awaitDevice(t *testing.T, c *nodetest.Cluster) {
	t.Helper()
	for began := time.Now(); len(must(client.Call(t.Context(), c.Client, client.API.ListDevices, &reprisev1.ListDevicesRequest{})).Devices) == 0; {
		if time.Sleep(10 * time.Millisecond); time.Since(began) > time.Minute {
			t.Fatal("the device never joined")
		}
	}
}

const tosses = `
def toss():
    window, program = book("mint/coin", 30.0), "qubit q; bit c; h q; c = measure q;"
    long, short = run(window, program, shots = 4000), run(window, program, shots = 100)
    return [long.error, sum(short.value["counts"].values())]

def main(args):
    spawn(toss, domain = "quantum", watch = True)
    return recv(kind = "exit").value
`

func TestAModuleOfItsOwnServesADevice(t *testing.T) {
	tier.RealClock(t)
	binary, c := buildOutside(t), newCluster(t)
	c.Start(c.Nodes()...)
	var log bytes.Buffer
	coin := exec.CommandContext(t.Context(), binary, c.Path(), "agent-7")
	coin.Stdout, coin.Stderr = &log, t.Output()
	if err := coin.Start(); err != nil {
		t.Fatal(err)
	}
	stop := func() { _, _ = coin.Process.Kill(), coin.Wait() }
	defer stop()
	awaitDevice(t, c)
	described := must(client.Call(t.Context(), c.Client, client.API.DescribeDevice, &reprisev1.DescribeDeviceRequest{Device: "mint/coin"}))
	if natives := described.GetTarget().GetInstructions(); len(natives) != 2 || natives[1].GetSeconds() != 0.009 {
		t.Errorf("it is described as %v", described)
	}
	job := c.Wait(c.Submit(tosses, nil))
	if got := job.Result.GetJson(); !strings.Contains(got, "needs 40 s, and its window is 30 s long") || !strings.HasSuffix(got, ",100]") {
		t.Errorf("the job returned %s", got)
	}
	stop()
	if want := fmt.Sprintf("ran %d.0.2 with 2 instructions\n", job.Id); log.String() != want {
		t.Errorf("the device logged %q, want only %q", log.String(), want)
	}
}

func TestEachCommandHasASeedOfItsOwn(t *testing.T) {
	tier.RealClock(t)
	c := newCluster(t)
	c.Start(c.Nodes()...)
	served := make(chan error)
	go func() {
		served <- provider.Serve(t.Context(), provider.Config{Cluster: c.Path(), Node: "agent-7"}, provider.Device{
			Name: "die", Domain: reprisev1.Domain_DOMAIN_ANALOG, Size: 1,
			Run: func(_ context.Context, command *provider.Command) (any, error) { return command.Seed, nil },
		})
	}()
	t.Cleanup(func() { <-served })
	awaitDevice(t, c)
	job := c.Wait(c.Submit(`
def seeds():
    window = book("mint/die", 30.0)
    return len(set([run(window, {}).value for _ in range(20)]))

def main(args):
    spawn(seeds, domain = "analog", watch = True)
    return recv(kind = "exit").value
`, nil))
	if got := job.Result.GetJson(); got != "20" {
		t.Errorf("20 commands had %s seeds", got)
	}
}

func TestMistakesAreNamed(t *testing.T) {
	c := newCluster(t)
	good := provider.Device{
		Name: "coin", Domain: reprisev1.Domain_DOMAIN_QUANTUM, Size: 1, Run: func(context.Context, *provider.Command) (any, error) { return 0, nil },
	}
	slashed, idle, compute := good, good, good
	slashed.Name, idle.Run, compute.Domain = "mint/coin", nil, reprisev1.Domain_DOMAIN_COMPUTE
	for _, test := range []struct {
		node    string
		devices []provider.Device
		want    string
	}{
		{"worker-1", []provider.Device{good}, "not an agent's name"},
		{"agent-8", []provider.Device{good}, "credentials of agent-8"},
		{"agent-7", nil, "at least one device"},
		{"agent-7", []provider.Device{good, good}, "a name of its own"},
		{"agent-7", []provider.Device{slashed}, "a name of its own"},
		{"agent-7", []provider.Device{idle}, "a function that runs commands"},
		{"agent-7", []provider.Device{compute}, "quantum or analog"},
	} {
		err := provider.Serve(t.Context(), provider.Config{Cluster: c.Path(), Node: test.node}, test.devices...)
		if err == nil || !strings.Contains(err.Error(), test.want) {
			t.Errorf("got %v, want an error with %q", err, test.want)
		}
	}
}
