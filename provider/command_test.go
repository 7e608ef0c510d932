package provider_test

import (
	"context"
	"encoding/json"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/provider"
)

const collectsShots = `
def collect():
    run(book("mint/coin", 30.0), "qubit q; bit c; c = measure q;", shots = 3, stream = True, wait = False)
    got = [recv(kind = "result")]
    while not got[-1].last:
        got.append(recv(kind = "result"))
    return [[m.value["bits"] for m in got[:-1]], got[-1].value["counts"]]

def main(args):
    spawn(collect, domain = "quantum", watch = True)
    return recv(kind = "exit").value
`

func TestSampledRepeatsNoShotThatWasReported(t *testing.T) {
	c := newCluster(t)
	c.Start(c.Nodes()...)
	coin := provider.Device{
		Name: "coin", Domain: reprisev1.Domain_DOMAIN_QUANTUM, Size: 1, Streams: true,
		Run: func(_ context.Context, command *provider.Command) (any, error) {
			shots := []string{"1", "1", "0"}
			for _, bits := range shots[:2] {
				if err := command.Shot(map[string]any{"bits": bits}); err != nil {
					return nil, err
				}
			}
			return command.Sampled(shots)
		},
	}
	served := make(chan error, 1)
	go func() {
		served <- provider.Serve(t.Context(), provider.Config{Cluster: c.Path(), Node: "agent-7"}, coin)
	}()
	t.Cleanup(func() { <-served })
	awaitDevice(t, c)
	if got, want := c.Wait(c.Submit(collectsShots, nil)).Result.GetJson(), `[["1","1","0"],{"0":1,"1":2}]`; got != want {
		t.Errorf("the job returned %s, want %s", got, want)
	}
}

func TestAShotThatNoProgramCanReadFailsItsCommand(t *testing.T) {
	c := newCluster(t)
	c.Start(c.Nodes()...)
	coin := provider.Device{
		Name: "coin", Domain: reprisev1.Domain_DOMAIN_QUANTUM, Size: 1, Streams: true,
		Run: func(_ context.Context, command *provider.Command) (any, error) {
			var text string
			_ = json.Unmarshal(command.Program, &text)
			for _, word := range []string{"1", text, "3"} {
				_ = command.Shot(map[string]any{"word": json.RawMessage(word)}) // A careless provider.
			}
			return "done", nil
		},
	}
	served := make(chan error, 1)
	go func() {
		served <- provider.Serve(t.Context(), provider.Config{Cluster: c.Path(), Node: "agent-7"}, coin)
	}()
	t.Cleanup(func() { <-served })
	awaitDevice(t, c)
	const source = `
def collect():
    r = book("mint/coin", 30.0)
    ends = []
    for word in ["9223372036854775807", "9223372036854775808", "[" * 199 + "]" * 199, "[" * 200 + "1" + "]" * 200, "NaN"]:
        run(r, word, shots = 3, stream = True, wait = False)
        got = [recv(kind = "result")]
        while not got[-1].last:
            got.append(recv(kind = "result"))
        ends.append([len(got) - 1, (got[-1].error or "")[:20]])
    return ends

def main(args):
    spawn(collect, domain = "quantum", watch = True)
    return recv(kind = "exit").value
`
	const whole, failed = `[3,""]`, `[1,"device_error: shot 1"]`
	want := "[" + strings.Join([]string{whole, failed, whole, failed, failed}, ",") + "]"
	if got := c.Wait(c.Submit(source, nil)).Result.GetJson(); got != want {
		t.Errorf("the job returned %s, want %s", got, want)
	}
}
