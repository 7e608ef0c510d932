package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// changesFiles has steps that draw by chance, append and run a program. It dies before its last step if DIE is set.
const changesFiles = `
import os, pathlib, sys, reprise
@reprise.step
def point(n):
    with open("rows", sys.argv[1]) as rows: print(n, file=rows)
    pathlib.Path(f"drawn-{n}").write_text(drawn := os.urandom(4).hex())
    return drawn
solve = reprise.step(lambda: os.system("echo 5 > $((4))"))
drawn = [point(0), point(1)]
reprise.emit("drawn", drawn), "solve" in sys.argv and solve(), reprise.connect().devices()
os.getenv("DIE") and os.killpg(0, 9)
drawn.append(point(2))
agrees = drawn == [open(f"drawn-{n}").read() for n in range(3)]
reprise.set_result(f"{open('rows').read().split()} {agrees} {os.path.exists('4')}")
`

func TestScriptsThatWriteFilesResumeAcrossTheFifthRelease(t *testing.T) {
	if exec.Command("python3", "-c", "import httpx").Run() != nil {
		t.Skip("python3 lacks httpx")
	}
	t.Parallel()
	old, upgraded := fifthRelease.users(t)
	old.ok("up", "--detach")
	// in returns a user in one of the script's folders.
	in := func(u user, folder string) user {
		u = u.with("REPRISE_CONFIG", filepath.Join(u.dir, ".reprise", "client.json")).with("XDG_CACHE_HOME", filepath.Join(u.dir, "cache"))
		if u.dir = filepath.Join(u.dir, folder); os.Mkdir(u.dir, 0o777) == nil {
			u.write("main.py", changesFiles)
		}
		return u
	}
	begin := func(u user, args ...string) string {
		stdout, _ := u.with("DIE", "1").run(1, append([]string{"run", "main.py", "--json", "--"}, args...)...)
		return fmt.Sprint(u.lastLine(stdout).at("job"))
	}
	const appended, solved = "['0', '1', '2'] True False", "['0', '1', '2'] True True"

	in(upgraded, "anew").json("run", "--resume", begin(in(old, "anew"), "w")).is("result", "['2'] True False")
	job := begin(in(old, "used"), "a", "solve")
	in(upgraded, "used").fails("resume in a new folder", "run", "--resume", job)
	in(upgraded, "new").json("run", "--resume", job).is("result", solved)
	in(upgraded, "in place").json("run", "--in-place", "--resume", begin(in(old, "in place"), "a", "solve")).is("result", solved)

	for _, way := range []string{`print(1, file=open("log", "a"), flush=True)`, `os.system("echo 1 >> log")`} {
		first := in(old, fmt.Sprint("first ", len(way)))
		first.write("main.py", "import os\n"+way+changesFiles)
		job, moved := begin(first, "w"), in(upgraded, fmt.Sprint("moved ", len(way)))
		moved.write("main.py", "import os\n"+way+changesFiles)
		moved.write("log", "1\n")
		moved.write("note", "")
		moved.fails("the script changes log in", "run", "--resume", job)
		in(upgraded, fmt.Sprint("mended ", len(way))).json("run", "--resume", job).is("result", "['2'] True False")
	}

	in(old, "back").json("run", "--resume", begin(in(upgraded, "back"), "a")).is("result", appended)
	job = begin(in(upgraded, "first"), "a", "solve")
	in(old, "second").json("run", "--resume", job).is("result", solved)
	job = begin(in(upgraded, "rerun"), "a", "solve")
	in(upgraded, "rerun").json("run", "--resume", job).is("result", solved)
	in(old, "rerun").json("rerun", job).is("result", solved)
}
