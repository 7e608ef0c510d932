package e2e

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	_ "github.com/reprise-grid/reprise/internal/cli/commands" // so that a change to the binary voids cached results
	"github.com/reprise-grid/reprise/test/atonce"
	"github.com/reprise-grid/reprise/test/tier"
)

// commandLimit turns a hang into a failure. It is no measure of speed.
const commandLimit = 4 * time.Minute

var reprise, examples string

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "reprise-e2e-")
	if err == nil {
		defer os.RemoveAll(dir)
		examples, err = filepath.Abs("../../examples")
	}
	if err != nil {
		panic(err)
	}
	reprise = filepath.Join(dir, "reprise")
	// Releases are built without cgo. With it, each thread has 8 MiB of stack that counts against a node's cap, used or not.
	build := exec.Command("go", "build", "-o", reprise, "../../cmd/reprise")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%v\n%s", err, output))
	}
	atonce.Limit(8)
	m.Run()
}

// user is someone at a shell, in a folder outside the checkout.
type user struct {
	*testing.T
	dir string
	env []string
	// binary, if set, is another release.
	binary string
}

func newUser(t *testing.T) user {
	tier.RealClock(t)
	return user{T: t, dir: t.TempDir(), env: []string{"REPRISE_CONFIG=", "TZ=Asia/Kolkata", "XDG_CONFIG_HOME=" + reprise + "-config"}}
}

// newOperator starts a cluster in the default folder.
func newOperator(t *testing.T) user {
	u := newUser(t)
	t.Cleanup(func() { u.ok("down") })
	u.ok("up", "--detach", "--lanes", "2")
	return u
}

func (u user) in(t *testing.T) user {
	u.T = t
	return u
}

func (u user) with(variable, value string) user {
	u.env = append(slices.Clone(u.env), variable+"="+value)
	return u
}

// researcher has the operator make a token, and returns its holder.
func (u user) researcher(name string) (holder user, token string) {
	token = u.json("token", "create", name).text("id")
	return u.with("REPRISE_CONFIG", name+".json"), token
}

func (u user) command(ctx context.Context, args ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, cmp.Or(u.binary, reprise), args...)
	command.Dir, command.Env = u.dir, append(os.Environ(), u.env...)
	return command
}

func (u user) run(wantCode int, args ...string) (stdout, stderr string) {
	u.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), commandLimit)
	defer cancel()
	var out, errs bytes.Buffer
	command := u.command(ctx, args...)
	command.Stdout, command.Stderr = &out, &errs
	err := command.Run()
	if _, exited := errors.AsType[*exec.ExitError](err); err != nil && !exited || command.ProcessState.ExitCode() != wantCode {
		u.Fatalf("reprise %s: %v, want exit code %d\n%s%s", strings.Join(args, " "), err, wantCode, &out, &errs)
	}
	u.claimPorts(args)
	return out.String(), errs.String()
}

// ok runs a command that must succeed, and returns its standard output.
func (u user) ok(args ...string) string {
	u.Helper()
	stdout, _ := u.run(0, args...)
	return stdout
}

// fails runs a command that must fail, with that text in its error.
func (u user) fails(want string, args ...string) (stdout string) {
	u.Helper()
	stdout, stderr := u.run(1, args...)
	u.contains(stderr, want)
	return stdout
}

func (u user) json(args ...string) value {
	u.Helper()
	return u.lastLine(u.ok(append(args, "--json")...))
}

func (u user) lastLine(stdout string) value {
	u.Helper()
	lines := strings.Split(strings.TrimSpace(stdout), "\n")
	var object map[string]any
	if err := json.Unmarshal([]byte(lines[len(lines)-1]), &object); err != nil {
		u.Fatalf("the last line is not one JSON object: %v\n%s", err, stdout)
	}
	return value{u.T, object}
}

// submit starts an example, and returns its job.
func (u user) submit(example string, flags ...string) string {
	u.Helper()
	return u.json(append([]string{"submit", filepath.Join(examples, example)}, flags...)...).text("job")
}

func (u user) write(name, content string) string {
	u.Helper()
	if err := os.WriteFile(filepath.Join(u.dir, name), []byte(content), 0o600); err != nil {
		u.Fatal(err)
	}
	return name
}

func (u user) read(name string) string {
	u.Helper()
	if !filepath.IsAbs(name) {
		name = filepath.Join(u.dir, name)
	}
	content, err := os.ReadFile(name)
	if err != nil {
		u.Fatal(err)
	}
	return string(content)
}

func (u user) contains(text string, wanted ...string) {
	u.Helper()
	for _, want := range wanted {
		if !strings.Contains(text, want) {
			u.Errorf("%q is missing from:\n%s", want, text)
		}
	}
}

// eventually repeats a check until it holds.
func (u user) eventually(what string, holds func() bool) {
	u.Helper()
	for began := time.Now(); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > commandLimit {
			u.Fatalf("gave up waiting until %s", what)
		}
	}
}

// value is decoded JSON. A path is keys and indexes, such as "jobs.0.state"; "#" is a list's length.
type value struct {
	*testing.T
	root any
}

func (v value) at(path string) any {
	v.Helper()
	here := v.root
	for step := range strings.SplitSeq(path, ".") {
		found := false
		switch container := here.(type) {
		case map[string]any:
			here, found = container[step]
		case []any:
			var index int
			if step == "#" {
				here, found = float64(len(container)), true
			} else if _, err := fmt.Sscan(step, &index); err == nil && index < len(container) {
				here, found = container[index], true
			}
		}
		if !found {
			v.Fatalf("there is no %s in %v", path, v.root)
		}
	}
	return here
}

// faults lists all but agents' lapses, which any stall of the machine can add.
func (u user) faults(args ...string) value {
	u.Helper()
	listed := u.json(append([]string{"faults"}, args...)...)
	all, _ := listed.at("faults").([]any)
	listed.root = slices.DeleteFunc(all, func(fault any) bool {
		return strings.HasPrefix(value{listed.T, fault}.text("detail"), "news did not reach")
	})
	return listed
}

func (v value) text(path string) string {
	v.Helper()
	return fmt.Sprint(v.at(path))
}

func (v value) number(path string) float64 {
	v.Helper()
	n, ok := v.at(path).(float64)
	if !ok {
		v.Fatalf("%s is not a plain number in %v", path, v.root)
	}
	return n
}

// is checks paths and their values, given in turn. An int must be a JSON number.
func (v value) is(pairs ...any) value {
	v.Helper()
	for pair := range slices.Chunk(pairs, 2) {
		want := pair[1]
		if n, ok := want.(int); ok {
			want = float64(n)
		}
		if got := v.at(pair[0].(string)); got != want {
			v.Errorf("%s is %#v, want %#v, in %v", pair[0], got, want, v.root)
		}
	}
	return v
}

// replayed checks the verdict of a replay that matched.
func (v value) replayed() value {
	v.Helper()
	if v.is("divergences", 0).number("epochs_verified") < 1 {
		v.Errorf("nothing was verified: %v", v.root)
	}
	return v
}

func must[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}
