package provider_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/provider"
)

const sweepsShots = `
def collect():
    r, got = book("mint/coin", 30.0), []
    for rows in [0, 1, 0], [0, 2, 0], [3], [4]:
        run(r, "", shots = 2, inputs = {"n": rows}, stream = True, packed = True, wait = False)
        m = recv(kind = "result")
        while not m.last:
            got.append(m.value["packed"])
            m = recv(kind = "result")
        got.append(m.error[len("device_error: "):][:15])
    return got

def main(args):
    spawn(collect, domain = "quantum", watch = True)
    return "|".join(recv(kind = "exit").value).replace('"', "'")
`

func TestASweepStopsAtARowWhoseShotsAreWrong(t *testing.T) {
	c := newCluster(t)
	c.Start(c.Nodes()...)
	shots, ids := [][]string{{"1 0", "0 1"}, {"1 1"}, {"1 0", "10 "}, {"0", "0", "0"}, {"2", "0"}}, map[string]bool{}
	coin := provider.Device{
		Name: "coin", Domain: reprisev1.Domain_DOMAIN_QUANTUM, Size: 2,
		Run: func(_ context.Context, command *provider.Command) (any, error) {
			if ids[command.ID] {
				return nil, fmt.Errorf("%s came twice", command.ID)
			}
			ids[command.ID] = true
			for _, bits := range shots[int(command.Inputs["n"])] {
				_ = command.Shot(map[string]any{"bits": bits}) // A careless provider.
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
	const want = `"21|3|it gave 1 of 2 |21|shot 1 is '10 '|it gave 3 of 2 |shot 0 is '2', "`
	if got := c.Wait(c.Submit(sweepsShots, nil)).Result.GetJson(); got != want {
		t.Errorf("the job returned %s, want %s", got, want)
	}
}
