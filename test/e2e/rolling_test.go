package e2e

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/internal/node/local"
)

// besideEachRelease runs a test for each release whose nodes can run beside this one's.
func besideEachRelease(t *testing.T, test func(*testing.T, release)) {
	t.Parallel()
	for _, r := range releases {
		if r.rolls() {
			t.Run(r.commit, func(t *testing.T) { test(t, r) })
		}
	}
}

// steady measures in one window until it is asked, and then returns whether all went well.
const steady = `
def measure(window):
    while True:
        send(pid(0, 0), run(window, "qubit q; bit c; x q; c = measure q;", shots = 8).ok)
        sleep(0.05)

def main(args):
    spawn(measure, book("alpha/q0", 3600), domain = "quantum")
    while True:
        m = recv()
        if m.kind == "client":
            return True
        if m.kind != "message" or not m.value:
            fail(m)
`

// steadyScript does the same until beta/q1 is booked.
const steadyScript = `
import reprise

client, rounds = reprise.connect(), 0
with client.session("alpha/q1", seconds=3600) as session:
    while not client.reservations(device="beta/q1"):
        assert sum(session.run("qubit q; bit c; x q; c = measure q;", shots=2000).counts.values()) == 2000
        rounds += 1
        print(rounds, flush=True)
reprise.save("rounds", str(rounds))
`

// revive kills a node if it runs, and starts it with the user's release.
func (u user) revive(name string) {
	u.Helper()
	cluster := u.ownCluster()
	u.must(cluster.Kill(config.ID(name)))
	u.must(cluster.StartNode(config.ID(name)))
}

// ownCluster starts nodes with the user's release.
func (u user) ownCluster() *local.Cluster {
	cluster := u.cluster()
	if u.binary != "" {
		cluster.Binary = u.binary
	}
	return cluster
}

// killOnto kills a node without warning, starts it with the user's release, and waits for the cluster to be whole.
func (u user) killOnto(name string) {
	u.Helper()
	u.revive(name)
	u.change("wait")
}

func (u user) semanticsOf(name string) float64 {
	u.Helper()
	for _, node := range u.json("cluster").at("nodes").([]any) {
		if node := (value{u.T, node}); node.at("node") == name && node.at("up") == true {
			return node.number("semantics")
		}
	}
	return 0
}

func TestAnUpgradeRollsForwardAndBackUnderLoad(t *testing.T) {
	besideEachRelease(t, rollForwardAndBack)
}

// rollForwardAndBack limits the wait of every route, so two of it never share the disk.
func rollForwardAndBack(t *testing.T, r release) {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("a script needs Python")
	}
	old, u := r.users(t)
	old.ok("up", "--detach", "--lanes", "2", "--archive", "archive")
	ada, _ := old.researcher("ada")
	l, holder := u.startLoad(), old.start("steady", steady, "--on-fault", "abort")
	script := old.json("submit", u.write("steady.py", steadyScript), "--memory", "256M").text("job")
	printed := 0
	goesOn := func(phase string) time.Duration {
		u.eventually("the script goes on "+phase, func() bool {
			before := printed
			if state := old.json("status", script); state.at("state") == "failed" {
				t.Fatalf("%s, the script failed: %v", phase, state.root)
			}
			printed = strings.Count(old.ok("logs", script, "--output"), "\n")
			return printed > before
		})
		longest := l.takeLongestRoute()
		t.Logf("%s, the longest route wait was %v", phase, longest)
		return longest
	}
	goesOnPromptly := func(phase string) {
		if longest := goesOn(phase); longest >= time.Second {
			t.Errorf("%s, with no node killed, a route waited %v", phase, longest)
		}
	}
	goesOn("before the upgrade")
	windows := old.json("reservations", "--device", "alpha/q0").at("reservations.0.id")
	u.fails("journal-1, journal-2, journal-3, worker-1, worker-2, worker-3, runner-1", "cluster", "finalize")

	u.change("restart", "journal-1", "worker-1")
	u.contains(u.ok("cluster"), "not finalized", "upgrade journal-2, journal-3, worker-2, worker-3, runner-1, and then")
	u.change("restart", "journal-2", "journal-3", "worker-2", "worker-3")
	u.fails("restart each with this one: runner-1", "cluster", "finalize")
	u.change("restart", "runner-1")
	u.ok("checkpoint")
	u.json("cluster").is("semantics", r.semantics, "nodes.0.semantics", model.Semantics)
	newcomer := u.start("language", language)
	goesOnPromptly("on the way forward")
	u.faults().is("#", 0)

	old.killOnto(u.json("cluster").text("lanes.0.leader"))
	old.killOnto("worker-2")
	old.change("restart")
	old.asks(newcomer, true)
	old.ok("checkpoint")
	old.json("replay").replayed()
	goesOn("on the way back, with kills")

	u.killOnto(u.json("cluster").text("lanes.1.leader"))
	u.killOnto("runner-1")
	u.change("restart")
	goesOn("on the way forward, with kills")

	ada.binary = ""
	ada.fails("only an operator", "cluster", "finalize")
	u.contains(ada.ok("cluster"), "not finalized")
	u.contains(u.change("finalize"), "is in force")
	u.contains(u.change("finalize"), "already")
	switched := u.json("cluster").is("semantics", model.Semantics, "warnings.#", 1).number("epoch")
	u.contains(u.ok("cluster"), "agents of an earlier release still run", "agent-1, agent-2")
	if acts := u.ok("acts"); strings.Count(acts, "finalize") != 1 {
		t.Errorf("the switch should be recorded once:\n%s", acts)
	}
	u.asks(newcomer, true)
	goesOnPromptly("through the switch")

	u.json("reservations", "--device", "alpha/q0").is("reservations.#", 1, "reservations.0.id", windows)
	u.ok("send", holder, "0")
	u.json("status", holder, "--wait").is("state", "succeeded")
	u.books("beta/q1", 600)
	u.json("status", script, "--wait").is("state", "succeeded")
	for i, line := range strings.Fields(u.ok("logs", script, "--output")) {
		if line != fmt.Sprint(i+1) {
			t.Fatalf("line %d of the script's output is %q", i+1, line)
		}
	}
	// A kill on a busy machine can hold a job up for a second, which is refunded.
	for _, fault := range u.faults().root.([]any) {
		u.contains(value{t, fault}.is("revoked", 0).text("detail"), "the cluster held up the job")
	}
	l.verify()
	l.wantEveryReply()
	u.archiveReplaysPast(switched)
}

func TestNodesThatAreDownOrGoBackCannotHarmTheSwitch(t *testing.T) {
	besideEachRelease(t, switchWithoutSome)
}

func switchWithoutSome(t *testing.T, r release) {
	t.Parallel()
	old, u := r.users(t)
	old.ok("up", "--detach", "--journals", "4", "--replicas", "3", "--lanes", "1", "--workers", "4")
	old.change("drain", "journal-4")
	counter := old.submit("counter.star")
	old.ok("down")
	_, said := u.run(0, "up", "--detach")
	u.contains(said, "reprise cluster finalize")
	maintainer := u.with("REPRISE_CONFIG", "mo.json")
	u.ok("token", "create", "mo", "--maintainer")
	maintainer.fails("ask an operator", "cluster", "finalize")

	// One hangs with the old release. The others were last heard with the new one, and are on their way back.
	cluster := old.ownCluster()
	old.killOnto("worker-4")
	u.eventually("worker-4 has gone back", func() bool { return u.semanticsOf("worker-4") == float64(r.semantics) })
	u.must(cluster.Signal(config.ID("worker-4"), syscall.SIGSTOP))
	u.fails("worker-4", "cluster", "finalize")
	for _, name := range []string{"journal-3", "journal-4", "runner-1", "worker-4"} {
		u.must(cluster.Kill(config.ID(name)))
	}
	u.eventually("they are down", func() bool { return u.semanticsOf("runner-1")+u.semanticsOf("worker-4") == 0 })
	u.fails("before they start: journal-3, journal-4, worker-4, runner-1", "cluster", "finalize")
	u.json("cluster").is("semantics", r.semantics)
	u.change("finalize", "--ignore-down")
	u.json("send", counter, "5", "--reply").is("reply", 5)

	// Those with work meet the new rules, and stop. Those without are given none.
	u.must(cluster.Kill(config.ID("worker-3")))
	for _, name := range []string{"journal-3", "worker-4"} {
		old.fails(fmt.Sprintf("semantics version %d, but this release", model.Semantics), "node", name, "--cluster", cluster.Path())
	}
	old.revive("runner-1")
	old.revive("journal-4")
	u.eventually("the runner is told", func() bool {
		return strings.Contains(u.read(cluster.LogPath(config.ID("runner-1"))), "the cluster's upgrade has been finalized")
	})
	u.eventually("the cluster names both", func() bool {
		report := u.ok("cluster", "--all")
		return strings.Contains(report, "runner-1 runs an earlier release") && strings.Contains(report, "journal-4 runs an earlier release")
	})
	if u.submitsThrough(3) == nil {
		t.Error("a journal node of the old release served a client")
	}

	old.revive("agent-1")
	u.revive("runner-1")
	u.revive("journal-4")
	u.ok("up", "--detach")
	u.change("wait")
	u.eventually("the spare serves again", func() bool { return u.submitsThrough(3) == nil })
	u.json("send", counter, "2", "--reply").is("reply", 7)
	u.json("status", u.books("alpha/q0", 2), "--wait").is("result", true)
	u.json("replay").replayed()
}

// submitsThrough gives one of the journal nodes a few seconds to start a job.
func (u user) submitsThrough(endpoint int) error {
	settings := must(client.LoadConfig(u.cluster().ClientPath()))(u.T)
	settings.Endpoints, settings.Pinned = settings.Endpoints[endpoint:endpoint+1], true
	api := must(client.New(settings))(u.T)
	defer api.Close()
	ctx, cancel := context.WithTimeout(u.Context(), 3*time.Second)
	defer cancel()
	_, err := api.Submit(ctx, &reprisev1.SubmitRequest{Filename: "job.star", Source: "def main(args):\n    return 1\n"})
	return err
}
