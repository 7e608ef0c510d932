package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// release is a commit that was released. The first also wrote version 1 of every stored format.
type release struct {
	commit    string
	semantics int
	// build makes it from the repository's history, beside this source's binary.
	build func() (string, error)
}

var releases = []release{newRelease("6c412bb", 1), newRelease("ed40cd2", 2)}

func newRelease(commit string, semantics int) release {
	return release{commit, semantics, sync.OnceValues(func() (string, error) {
		source, binary := reprise+"-source-"+commit, reprise+"-"+commit
		if err := os.Mkdir(source, 0o700); err != nil {
			return "", err
		}
		const script = `git -C ../.. archive "$1" | tar -x -C "$2" && cd "$2" && go build -buildvcs=false -o "$3" ./cmd/reprise`
		if output, err := exec.Command("sh", "-c", script, "sh", commit, source, binary).CombinedOutput(); err != nil {
			return "", fmt.Errorf("building %s: %w\n%s", commit, err, output)
		}
		return binary, nil
	})}
}

// fromEachRelease gives a test one user with a release, who has started a cluster, and the same user with this source.
func fromEachRelease(t *testing.T, test func(r release, old, upgraded user)) {
	t.Parallel()
	for _, r := range releases {
		t.Run(r.commit, func(t *testing.T) {
			t.Parallel()
			if output, err := exec.Command("git", "cat-file", "-e", r.commit+"^{commit}").CombinedOutput(); err != nil {
				t.Skipf("this needs commit %s, from a clone with the whole history: %v: %s", r.commit, err, output)
			}
			upgraded := newUser(t)
			old := upgraded
			var err error
			old.binary, err = r.build()
			old.must(err)
			t.Cleanup(func() { upgraded.ok("down") })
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

func TestRollingUpgradeFromEachRelease(t *testing.T) { fromEachRelease(t, upgradeNodeByNode) }

func upgradeNodeByNode(r release, old, u user) {
	u.change("restart", "agent-2")
	l, latest := u.startLoad(), fmt.Sprint(model.Semantics)
	elder, holding := old.start("language", language, "--request-id", "elder"), old.start("holder", holder)
	old.asks(holding, true)
	inGroup := []string{"--on-fault", "abort_owner", "--group", "sweep"}
	failing, sibling := old.start("fragile", fragile, inGroup...), old.start("fragile", fragile, inGroup...)
	old.ok("checkpoint")

	// Each mixture runs jobs, and takes a checkpoint that copies of both releases agree on.
	for _, nodes := range [][]string{{"journal-1", "worker-1"}, {"journal-2", "worker-2"}} {
		u.change(append([]string{"restart"}, nodes...)...)
		u.fails("upgrade it first", "cluster", "semantics", latest)
		u.ok("up", "--detach")
		u.ok("checkpoint")
		u.asks(holding, true)
	}
	u.change("restart", "journal-3", "worker-3")
	u.json("cluster").is("semantics", r.semantics)
	u.asks(u.start("language", language), r.semantics > 1)
	old.json("replay").replayed()

	u.fails("agent-1 runs release", "cluster", "semantics", latest)
	u.change("restart", "agent-1")
	u.faults().is("#", 0)
	old.ok("devices", "fail", "alpha/q0")
	waiting := old.start("patient", patient)
	u.eventually("it waits for its device", func() bool { return strings.Contains(u.ok("reservations"), "waiting") })
	u.change("semantics", latest)
	u.json("submit", "language.star", "--request-id", "elder").is("job", u.json("status", elder).at("job"))
	u.eventually("new jobs have the new language", func() bool {
		return u.json("send", u.start("language", language), "0", "--reply").at("reply") == true
	})
	// The restarts make the older jobs go on from a checkpoint of the new rules.
	u.ok("checkpoint")
	u.change("restart", "worker-1", "worker-2", "worker-3")
	u.asks(elder, r.semantics > 1)
	u.asks(holding, true)
	u.faults().is("#", 1, "0.reason", "device_crash")
	old.ok("quota", "set", "lab", "90m")
	old.ok("devices", "restore", "alpha/q0")
	u.ok("send", failing, "0")
	for job, state := range map[string]string{waiting: "succeeded", failing: "failed", sibling: "terminated"} {
		u.eventually("job "+job+" has "+state, func() bool { return u.json("status", job).at("state") == state })
	}
	u.faults().is("#", 2, "0.reason", "program_error")
	u.change("restart", "agent-1", "agent-2")
	u.eventually("the window is back", func() bool { return u.json("send", holding, "0", "--reply").at("reply") == true })
	l.verify()
	later := u.faults()
	for i := range len(later.root.([]any)) - 2 {
		u.contains(later.text(fmt.Sprint(i, ".reason")), "agent_")
	}
	u.ok("export", elder, "--out", "elder.evidence")
	u.ok("verify", "elder.evidence")
	old.fails([]string{1: "has format 2, and this release reads up to 1; use a newer reprise", 2: "upgrade"}[r.semantics], "verify", "elder.evidence")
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

	_, said := u.run(0, "up", "--detach")
	u.contains(said, fmt.Sprint("semantics ", model.Semantics))
	u.json("cluster").is("semantics", model.Semantics)
	ada.binary = ""
	ada.json("send", counter, "1", "--reply").is("reply", 8)
	u.asks(elder, r.semantics > 1)
	u.asks(u.start("language", language), true)
	u.json("replay", ended.text("job")).is("hash", before.at("hash"))
	u.contains(u.ok("logs", counter), "delivery")
	u.json("replay").replayed()
}
