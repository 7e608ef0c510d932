package e2e

import (
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/client"
)

// twoWindows has a window now if it is busy, and one later. It returns the errors of a command in each.
const twoWindows = `
COIN = "OPENQASM 3.0; qubit q; bit c; h q; c = measure q;"

def work(args):
    later, error = book(args["device"], 60, at = now() + args["after"]), None
    if args["busy"]:
        first = book(args["device"], min(args["after"] - 5, 600))
        while not error:
            error = run(first, COIN).error
            sleep(0.1)
    return [error, run(later, COIN).error]

def main(args):
    spawn(work, args, domain = "quantum", watch = True)
    while True:
        m = recv()
        if m.kind == "exit":
            return m.value
`

// inDrill returns a researcher of the default cluster as one of the drill's.
func (u user) inDrill(name string) user {
	settings := must(client.LoadConfig(filepath.Join(u.dir, "drill/client.json")))(u.T)
	settings.Token = must(client.LoadConfig(filepath.Join(u.dir, name+".json")))(u.T).Token
	u.must(settings.Save(filepath.Join(u.dir, name+"-drill.json")))
	return u.with("REPRISE_CONFIG", name+"-drill.json")
}

func TestARestoreKeepsTheCalendar(t *testing.T) {
	t.Parallel()
	u := archivingOperator(t, "--providers", "alpha,beta")
	ada, _ := u.researcher("ada")
	u.researcher("bob")
	program := u.write("two.star", twoWindows)
	submit := func(device string, after time.Duration, busy bool) string {
		return ada.json("submit", program, "--on-fault", "abort", "--arg", "device="+device,
			"--arg", "after="+strconv.Itoa(int(after.Seconds())), "--arg", "busy="+strconv.FormatBool(busy)).text("job")
	}
	const soon, day = 30 * time.Second, 24 * time.Hour
	far, farBusy := submit("alpha/q0", 90*day, false), submit("alpha/q1", day, true)
	dependent := ada.json("submit", u.write("next.star", "def main(args): return len(args['results'])"), "--after", far).text("job")
	granted := func() int { return strings.Count(ada.ok("reservations"), "granted") }
	ada.eventually("the far ones have booked", func() bool { return granted() >= 3 })
	began := time.Now()
	near, nearBusy := submit("beta/q0", soon, false), submit("beta/q1", soon, true)
	ada.eventually("all have booked", func() bool { return granted() >= 6 })
	u.stopOnceArchived()

	operator := u.upRestored("drill")
	owner, stranger := u.inDrill("ada"), u.inDrill("bob")
	said, err := owner.command(t.Context(), "confirm", nearBusy).CombinedOutput()
	inTime := time.Since(began) < soon-8*time.Second
	owner.json("status", far).is("state", "running", "setback", "booked")
	owner.json("status", dependent).is("state", "waiting")
	owner.json("status", farBusy).is("state", "suspended", "shown_state", "waiting") // The last release's Python package knows no other words.
	owner.contains(owner.ok("jobs", "setback = suspended"), "reprise confirm "+farBusy)
	owner.contains(owner.ok("reservations", "--job", farBusy), "held")
	stranger.fails("", "confirm", farBusy)
	owner.json("confirm", farBusy).is("state", "running", "setback", "restricted")
	owner.contains(owner.ok("reservations", "--job", farBusy), "granted")
	owner.eventually("the act is on record", func() bool { return strings.Contains(operator.ok("acts"), "confirm") })
	if !inTime {
		t.Log("the restore took so long that the near windows may have been open, so their ends are not checked")
	} else if err != nil {
		t.Errorf("confirm: %v: %s", err, said)
	} else {
		owner.json("status", near, "--wait").is("result.0", nil, "result.1", nil)
		owner.json("status", nearBusy, "--wait").is("result.0", "outcome_unknown", "result.1", nil)
		owner.ok("export", nearBusy, "--out", "evidence")
		owner.ok("verify", "evidence")
	}
	owner.json("replay", farBusy).replayed()
	operator.json("replay").replayed()
}
