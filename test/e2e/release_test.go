package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/api/operator"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/node/config"
	"github.com/reprise-grid/reprise/test/tier"
)

// release is a commit that was released. The first also wrote version 1 of every stored format.
type release struct {
	commit    string
	semantics int
	// build makes it from the repository's history, beside this source's binary.
	build func() (string, error)
}

var releases = []release{
	newRelease("6c412bb", 1), newRelease("ed40cd2", 2), newRelease("09fbddb7", 3), newRelease("6b0dee3a", 4), newRelease("794c98bf", 5),
	newRelease("00ee13eb", 6),
}

var fifthRelease, sixthRelease = releases[4], releases[5]

// rolls reports whether the release's nodes can run beside this one's.
func (r release) rolls() bool { return r.semantics >= int(rules.Oldest().Version()) }

// takeOver starts a stopped cluster of the release with this source, and sees it through the switch.
func (u user) takeOver(r release) {
	u.Helper()
	if u.ok("up", "--detach"); r.rolls() {
		u.json("cluster").is("semantics", r.semantics)
		u.change("finalize")
	}
	u.json("cluster").is("semantics", model.Semantics)
}

func newRelease(commit string, semantics int) release {
	return release{commit, semantics, sync.OnceValues(func() (string, error) {
		source, binary := reprise+"-source-"+commit, reprise+"-"+commit
		if err := os.Mkdir(source, 0o700); err != nil {
			return "", err
		}
		const script = `git -C ../.. archive "$1" | tar -x -C "$2" && cd "$2" && CGO_ENABLED=0 go build -trimpath -buildvcs=false -o "$3" ./cmd/reprise`
		if output, err := exec.Command("sh", "-c", script, "sh", commit, source, binary).CombinedOutput(); err != nil {
			return "", fmt.Errorf("building %s: %w\n%s", commit, err, output)
		}
		return binary, nil
	})}
}

// binary skips the test if the release cannot be built here.
func (r release) binary(t *testing.T) string {
	tier.RealClock(t)
	if output, err := exec.Command("git", "cat-file", "-e", r.commit+"^{commit}").CombinedOutput(); err != nil {
		t.Skipf("this needs commit %s, from a clone with the whole history: %v: %s", r.commit, err, output)
	}
	return must(r.build())(t)
}

// users returns one with the release, and the same user with this source.
func (r release) users(t *testing.T) (old, upgraded user) {
	upgraded = newUser(t)
	old = upgraded
	old.binary = r.binary(t)
	t.Cleanup(func() { upgraded.ok("down") })
	return old, upgraded
}

// fromEachRelease gives a test those users, of whom the first has started a cluster.
func fromEachRelease(t *testing.T, test func(r release, old, upgraded user)) {
	t.Parallel()
	for _, r := range releases {
		t.Run(r.commit, func(t *testing.T) {
			t.Parallel()
			old, upgraded := r.users(t)
			old.ok("up", "--detach", "--lanes", "2", "--archive", "archive")
			test(r, old, upgraded)
		})
	}
}

// language answers each message with whether it has the library of semantics 2, in which "-nan" is a number.
const language = `
def read():
    while True:
        m = recv()
        if m.kind == "message":
            send(0, 1)  # takes effect only if this step does not fail
            float(m.value)

def main(args):
    reader = spawn(read, supervisor = supervisor(restarts = 1000))
    while True:
        asked = recv(kind = "client")
        send(reader, "-nan")
        reply(asked.origin, recv(kind = "message", timeout = 0.05) != None)
`

// holder keeps one window, and measures in it whenever it is asked.
const holder = `
def measure(window, origin):
    reply(origin, run(window, "qubit q; bit c; x q; c = measure q;", shots = 8).ok)

def main(args):
    window = book("beta/q0", 3600)
    while True:
        spawn(measure, window, recv(kind = "client").origin, domain = "quantum")
`

func (u user) start(name, source string, flags ...string) string {
	u.Helper()
	return u.json(append([]string{"submit", u.write(name+".star", source)}, flags...)...).text("job")
}

func (u user) asks(job string, want any) {
	u.Helper()
	u.json("send", job, "0", "--reply").is("reply", want)
}

// patient waits for a device that is down, and then measures on it.
const patient = `
def measure():
    while not run(book("alpha/q0", 1), "qubit q; bit c; c = measure q;", shots = 8).ok:
        pass
    return True

def main(args):
    spawn(measure, domain = "quantum", watch = True)
    return recv(kind = "exit").value
`

const fragile = "def main(args):\n    recv(kind = 'client')\n    fail('a bug')\n"

// booker holds a window that starts some seconds after it does, with a command queued, and returns whether that ran.
const booker = `
def measure(args):
    return run(book(args["device"], 60, at = now() + args["after"], wait = False), "qubit q; bit c; c = measure q;", shots = 8).ok

def main(args):
    spawn(measure, args, domain = "quantum", watch = True)
    return recv(kind = "exit").value
`

func (u user) books(device string, afterSeconds int) string {
	u.Helper()
	job := u.start("booker", booker, "--args", fmt.Sprintf(`{"device": %q, "after": %d}`, device, afterSeconds))
	u.eventually("it has its window", func() bool { return u.json("reservations", "--job", job).number("reservations.#") == 1 })
	return job
}

func (u user) killAll() {
	cluster := u.cluster()
	for _, id := range cluster.Nodes() {
		u.must(cluster.Signal(id, syscall.SIGKILL))
	}
	u.must(cluster.Stop())
}

func TestEachReleaseUpgradesAfterAStopUnderLoad(t *testing.T) {
	fromEachRelease(t, func(r release, old, u user) { upgradeUnderLoad(r, old, u, func() { old.ok("down") }) })
}

func TestEachReleaseUpgradesAfterACrashUnderLoad(t *testing.T) {
	fromEachRelease(t, func(r release, old, u user) {
		upgradeUnderLoad(r, old, u, func() {
			// With one worker left, inputs are saved and run, and nothing is verified. That tail is the new release's to finish.
			for _, name := range []string{"worker-1", "worker-2"} {
				u.must(u.cluster().Kill(config.ID(name)))
			}
			u.eventually("verification lags", func() bool {
				status := old.json("cluster")
				return status.number("epoch") > status.number("verified_epoch")+300
			})
			u.killAll()
		})
	})
}

func upgradeUnderLoad(r release, old, u user, stop func()) {
	l := u.startLoad()
	elder, holding := old.start("language", language, "--request-id", "elder"), old.start("holder", holder)
	old.asks(holding, true)
	inGroup := []string{"--on-fault", "abort_owner", "--group", "sweep"}
	failing, sibling := old.start("fragile", fragile, inGroup...), old.start("fragile", fragile, inGroup...)
	ended := old.json("submit", filepath.Join(examples, "shots.star"), "--wait").text("job")
	old.ok("checkpoint")
	hash, log := old.json("replay", ended).replayed().at("hash"), u.ok("logs", ended, "--json")
	old.ok("devices", "fail", "alpha/q0")
	waiting := old.start("patient", patient)
	// The list of all reservations has it only for the second that it asked for.
	u.eventually("it waits for its device", func() bool { return strings.Contains(old.ok("reservations", "--job", waiting), "waiting") })
	if !r.rolls() {
		u.fails("`reprise down`", "up", "--detach")
		u.fails("stop every node", "cluster", "restart")
	}
	// Agents from before leases have been told of both windows.
	far, near := old.books("beta/q1", 600), old.books("alpha/q1", 30)
	window := old.json("reservations", "--job", far)

	stop()
	u.takeOver(r)
	u.json("submit", "language.star", "--request-id", "elder").is("job", u.json("status", elder).at("job"))
	u.asks(u.start("language", language), true)
	u.asks(elder, r.semantics > 1)
	u.eventually("the open window is back", func() bool { return u.json("send", holding, "0", "--reply").at("reply") == true })
	// The restarts make the older jobs go on from a checkpoint of the new rules.
	u.ok("checkpoint")
	u.change("restart", "worker-1", "worker-2", "worker-3")
	u.asks(elder, r.semantics > 1)
	u.asks(holding, true)
	u.ok("quota", "set", "lab", "90m")
	u.ok("send", failing, "0")
	l.verify()
	l.wantEveryReply()
	for job, state := range map[string]string{waiting: "succeeded", near: "succeeded", failing: "failed", sibling: "terminated"} {
		u.eventually("job "+job+" has ended", func() bool { return u.json("status", job).at("state") != "running" })
		u.eventually("job "+job+" has "+state, func() bool { return u.json("status", job).at("state") == state })
	}
	u.json("status", near).is("result", true)
	u.json("reservations", "--job", far).is("reservations.#", 1, "reservations.0.id", window.at("reservations.0.id"), "reservations.0.start", window.at("reservations.0.start"))
	u.faults("--job", far).is("#", 0)
	var reasons []string
	for _, fault := range u.faults().root.([]any) {
		f := value{u.T, fault}
		// From semantics 4, an agent that is stopped cleanly says so, and from 6 it hands over.
		reason, detail := f.text("reason"), f.text("detail")
		stopped := r.semantics >= 4 && strings.HasSuffix(detail, " was stopped") || r.semantics >= 6 && strings.Contains(detail, "has handed over its windows")
		if !strings.HasPrefix(reason, "agent_") && (reason != "provider_outage" || !stopped) {
			reasons = append(reasons, reason)
		}
	}
	if !slices.Equal(reasons, []string{"program_error", "device_crash"}) {
		u.Errorf("besides those of restarted agents, the faults are %v", reasons)
	}

	u.json("replay", ended).is("hash", hash)
	if now := u.ok("logs", ended, "--json"); now != log || log == "" {
		u.Errorf("the log was\n%s\nand is\n%s", log, now)
	}
	for _, job := range []string{holding, near, waiting} {
		u.json("replay", job).replayed()
	}
	u.ok("export", elder, "--out", "elder.evidence")
	u.ok("verify", "elder.evidence")
	old.fails(map[bool]string{true: "has format 2, and this release reads up to 1; use a newer reprise", false: "upgrade"}[r.semantics == 1], "verify", "elder.evidence")
	u.archiveReplaysPast(u.json("cluster").number("epoch"))
	u.change("wait")
}

func (u user) archiveReplaysPast(epoch float64) {
	u.Helper()
	u.eventually("the archive replays past the switch", func() bool {
		u.ok("checkpoint")
		verdict, err := u.command(u.Context(), "replay", "--archive", ".reprise/archive", "--json").Output()
		return err == nil && u.lastLine(string(verdict)).number("through_epoch") > epoch
	})
}

// refusesOldNodes starts a node of each role with the old release again.
func refusesOldNodes(old, u user) {
	cluster := u.cluster()
	cluster.Binary = old.binary
	for _, name := range []string{"journal-3", "worker-3", "agent-2"} {
		u.must(cluster.StopNode(config.ID(name)))
		u.must(os.RemoveAll(cluster.DataDir(config.ID(name))))
		u.must(cluster.StartNode(config.ID(name)))
	}
	for _, name := range []string{"journal-3", "worker-3", "agent-2"} {
		u.eventually("the cluster names "+name, func() bool {
			return strings.Contains(u.ok("cluster"), "refuses "+name+", which runs an earlier release")
		})
	}
	u.fails("`reprise down`", "up", "--detach")
}

func TestUpTakesOverEachReleasesFolder(t *testing.T) { fromEachRelease(t, takeOverFolder) }

func takeOverFolder(r release, old, u user) {
	ada, _ := old.researcher("ada")
	counter, elder := ada.submit("counter.star"), old.start("language", language)
	ended := old.json("submit", filepath.Join(examples, "shots.star"), "--wait")
	ada.json("send", counter, "5", "--reply").is("reply", 5)
	old.ok("checkpoint")
	ada.json("send", counter, "2", "--reply").is("reply", 7)
	before := old.json("replay", ended.text("job")).replayed()
	old.ok("down")

	u.takeOver(r)
	ada.binary = ""
	ada.json("send", counter, "1", "--reply").is("reply", 8)
	u.asks(elder, r.semantics > 1)
	u.asks(u.start("language", language), true)
	u.json("replay", ended.text("job")).is("hash", before.at("hash"))
	u.contains(u.ok("logs", counter), "delivery")
	u.json("replay").replayed()
	if !r.rolls() {
		refusesOldNodes(old, u)
	}
}

func TestEachReleaseUpgradesAfterALongStop(t *testing.T) { fromEachRelease(t, upgradeAnHourLater) }

func upgradeAnHourLater(r release, old, u user) {
	missed, later := old.books("alpha/q0", 600), old.books("alpha/q1", 7200)
	window := old.json("reservations", "--job", later).at("reservations.0.start")
	old.ok("down")

	cluster, skew := u.cluster(), filepath.Join(u.dir, u.write("skew", "1h"))
	cluster.Flags = func(model.NodeID) []string { return []string{"--skew-clock-by", skew} }
	u.must(cluster.Start(u.Context()))
	// Agents without leases may have run the windows of the stop, so time jumps over those unasked.
	if r.semantics >= 3 {
		u.fails("accept-clocks", "cluster", "wait", "--timeout", "3s")
		api := must(cluster.Client())(u.T)
		defer api.Close()
		accepted := &reprisev1.ChangeTopologyRequest_TrueTime{TrueTime: timestamppb.New(time.Now().Add(time.Hour))}
		u.must(operator.Cluster{API: api}.Change(u.Context(), &reprisev1.ChangeTopologyRequest{Change: accepted}))
	}
	u.change("wait")
	u.json("status", missed, "--wait").is("result", false)
	u.json("reservations", "--job", later).is("reservations.0.start", window)
	u.json("submit", filepath.Join(examples, "shots.star"), "--wait").is("state", "succeeded")
	u.json("replay").replayed()
}
