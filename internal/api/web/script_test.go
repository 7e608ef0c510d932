package web_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/script"
)

const diesOnce = `import os, sys, reprise
with reprise.connect().session("alpha/q0") as session:
    session.submit(["qubit q; bit c; c = measure q;", "no circuit"]).result()
for line in range(2001):
    print("<b>line</b>", line)
reprise.emit("energy", -1.5), reprise.save("<i>fit", "abc")
if not os.path.exists(sys.argv[1]):
    os.mkdir(sys.argv[1])
    os.kill(os.getpid(), 9)
print({}["last"])
`

func TestPageFollowsAScriptThroughItsIncarnations(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("python3 is not on PATH")
	}
	c, folder := startCluster(t, "alpha"), t.TempDir()
	must(t, os.WriteFile(filepath.Join(folder, "once.py"), []byte(diesOnce), 0o600))
	bundle, err := script.Pack(filepath.Join(folder, "once.py"), nil, []string{filepath.Join(t.TempDir(), "died"), "it's two", ""})
	must(t, err)
	job, err := script.Submit(t.Context(), c.Client, bundle, new(reprisev1.JobSpec))
	must(t, err)
	if _, err = script.Run(t.Context(), c.Client, job, bundle, script.Options{}); !errors.As(err, new(*script.Interruption)) {
		t.Fatal(err)
	}
	b := browse(t, c, "jobs")
	b.sees("td .pill", "interrupted")
	b.visit(fmt.Sprint("jobs/", job.Id))
	b.sees(".title .pill", "interrupted")
	b.sees("pre", `died 'it'\''s two' ''`)
	b.sees("[aria-label=Output]", "1 earlier line", "<b>line</b> 2000")
	b.sees("[aria-label=Source]", "os.kill(os.getpid(), 9)")
	b.sees("[aria-label=Commands] td", "once.py:3", "2 of 2", "1 failed")
	b.sees("[aria-label='Last emitted values']", "energy-1.5")
	b.sees("[aria-label='Saved files']", "<i>fit", "ba7816bf")

	_, err = script.Run(t.Context(), c.Client, job, nil, script.Options{})
	must(t, err)
	b.sees(".stderr", "KeyError: 'last'")
	b.sees("[aria-label=Incarnations] tr:first-child", "signal 9")
	b.sees("[aria-label=Incarnations] tr:nth-child(2) td:first-child", "2")
	b.click("button", "Replay")
	b.sees(".verdict", "Only read")
	b.shoot("script")
	b.click("button", "Why did it end?")
	b.sees(".chain", `once.py", line 10`)
}
