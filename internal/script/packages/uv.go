package packages

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/reprise-grid/reprise/internal/script/process"
)

// Refusal is the error for requirements that cannot be met, however often they are tried.
type Refusal string

func (r Refusal) Error() string { return string(r) }

// Outage is the error of an index that does not answer.
type Outage string

func (o Outage) Error() string { return "the package index does not answer: " + string(o) }

const (
	// sparedBytes of a disk are left to others, such as a journal node.
	sparedBytes = 1 << 30
	// uvMemoryMiB is what uv may use for a script that has less.
	uvMemoryMiB     = 1 << 10
	maxMessageBytes = 1500
)

var (
	// passedOn are the variables that tell uv how to reach the index, and whom to trust. No other reaches it.
	passedOn = regexp.MustCompile(`^(?i:(https?|all|no)_proxy)=|^(PATH|HOME|NETRC|LD_LIBRARY_PATH|SSL_CERT_FILE|SSL_CERT_DIR|SSL_CLIENT_CERT)=`)
	address  = regexp.MustCompile("[a-z][a-z0-9+]*://[^\\s`)]+")
	change   = regexp.MustCompile(`(?m)^ ([-+~]) (` + namePattern + `)==(` + versionPattern + `)`)
	// unanswered is how uv tells of a request that may succeed later. The index's and packages' own words do not begin its lines.
	unanswered = regexp.MustCompile(`(?im)^\W*(cause|caused by): (error sending request|request failed after|HTTP status (server error|client error \((408|429))|` +
		`.*(network timeout|error decoding response body|error reading a body))`)
	diskFull = regexp.MustCompile(`\(os error (28|122)\)`)
)

// tool is uv, for one request.
type tool struct {
	*Installer
	Request
	// scratch is its working folder, and downloads its cache.
	scratch, downloads string
	isOffline          bool
	// wheels is a folder that stands for the index.
	wheels string
}

func (t tool) write(name string, lines []string) error {
	return os.WriteFile(filepath.Join(t.scratch, name), []byte(strings.Join(lines, "\n")), 0o600)
}

// run gives uv's pip command a file of requirements, and returns all that it printed. It watches what that adds to a folder.
func (t tool) run(ctx context.Context, lines []string, watched string, args ...string) (string, error) {
	if err := t.write("wanted.txt", lines); err != nil {
		return "", err
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go t.watchDisk(ctx, watched, stop)
	command := exec.CommandContext(ctx, t.uv, slices.Concat([]string{"pip"}, args, []string{"wanted.txt",
		"--no-config", "--no-python-downloads", "--color=never", "--no-progress", "--only-binary=:all:", "--python", t.Python, "--cache-dir", t.downloads})...)
	command.Env = append(slices.DeleteFunc(os.Environ(), func(each string) bool { return !passedOn.MatchString(each) }),
		"TMPDIR="+t.scratch, "UV_HTTP_RETRIES=0", "UV_NO_WRAP=1", "UV_SYSTEM_CERTS=1")
	if t.Cores > 0 {
		command.Env = append(command.Env, fmt.Sprint("UV_CONCURRENT_INSTALLS=", t.Cores))
	}
	if t.isOffline {
		command.Args = append(command.Args, "--no-index")
	} else if filepath.IsAbs(t.index) {
		command.Args = append(command.Args, "--no-index", "--find-links", cmp.Or(t.wheels, t.index))
	} else {
		command.Env = append(command.Env, "UV_DEFAULT_INDEX="+t.index)
	}
	var said strings.Builder
	command.Stdout, command.Stderr = &said, &said
	ending, err := t.runLimited(ctx, command)
	switch message := t.message(said.String()); {
	case ctx.Err() != nil:
		return "", context.Cause(ctx)
	case err != nil || ending == process.Ending{}:
		return said.String(), err
	case ending.Signal != 0 || diskFull.MatchString(said.String()):
		return "", fmt.Errorf("uv was cut short: %s", cmp.Or(message, ending.Signal.String()))
	case unanswered.MatchString(said.String()):
		return "", Outage(message)
	default:
		return "", Refusal(message)
	}
}

// message returns uv's error for a researcher. An address may have a token, so it gives only the name at its end, if that is a wheel's.
func (t tool) message(said string) string {
	if at := strings.Index("\n"+said, "\nerror:"); at >= 0 {
		said = said[at+len("error:"):]
	}
	said = address.ReplaceAllStringFunc(said, func(url string) string {
		url, _, _ = strings.Cut(strings.ReplaceAll(url, "#", "?"), "?")
		if strings.HasSuffix(url, ".whl") {
			return filepath.Base(url)
		}
		return "…"
	})
	said = strings.Join(strings.Fields(strings.ReplaceAll(said, "\n  cause:", ":")), " ")
	return strings.ToValidUTF8(said[:min(len(said), maxMessageBytes)], "")
}

// watchDisk spends at most a tenth of its time on counting.
func (t tool) watchDisk(ctx context.Context, folder string, stop func(error)) {
	for pause := 100 * time.Millisecond; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
		began := time.Now()
		if err := t.checkRoom(folder); err != nil {
			stop(err)
			return
		}
		pause = max(pause, 10*time.Since(began))
	}
}

func (t tool) checkRoom(folder string) error {
	isFull := func() bool {
		var room syscall.Statfs_t
		return syscall.Statfs(folder, &room) == nil && room.Bavail*uint64(room.Bsize) < sparedBytes
	}
	if bytesIn(folder) > t.cache.limit {
		return Refusal(fmt.Sprintf("they take more than the whole cache of %d MiB, which --package-cache sets", t.cache.limit>>20))
	} else if !isFull() {
		return nil
	} else if t.cache.trim(0); isFull() {
		return errors.New("the disk is too full for them")
	}
	return nil
}

// seeds are the packages that uv never offers to remove.
var seeds = []string{"pip", "setuptools", "wheel", "uv"}

// resolve chooses versions as an installation into the interpreter would, and so keeps those that it has where they fit.
func (t tool) resolve(ctx context.Context, wanted []requirement, b base) (pins []requirement, _ error) {
	var lines []string
	for _, r := range wanted {
		lines = append(lines, r.bare())
	}
	if err := cmp.Or(b.describeIn(filepath.Join(t.scratch, "base")), t.write("client.txt", []string{clientName})); err != nil {
		return nil, err
	}
	// With --exact, it would remove all that the requirements do not need.
	args := []string{"install", "--dry-run", "--exact", "--target=base", "--excludes=client.txt", "-r"}
	// Otherwise uv asks the index even about what is there, and an outage would hold up scripts that need nothing.
	t.isOffline = !slices.ContainsFunc(wanted, func(r requirement) bool { return b[r.name].version == "" && r.marker == "" })
	said, err := t.run(ctx, lines, t.downloads, args...)
	if t.isOffline && errors.As(err, new(Refusal)) {
		t.isOffline = false
		said, err = t.run(ctx, lines, t.downloads, args...)
	}
	if err != nil {
		return nil, err
	}
	versions := map[string]string{}
	for name, it := range b {
		if _, err := os.Stat(it.metadata); err == nil && (!slices.Contains(seeds, name) || slices.ContainsFunc(wanted, named(name))) {
			versions[name] = it.version
		}
	}
	changes := change.FindAllStringSubmatch(said, -1)
	for _, each := range changes {
		delete(versions, each[2])
	}
	for _, each := range changes {
		if each[1] != "-" {
			versions[each[2]] = each[3]
		}
	}
	if len(changes) == 0 && !strings.Contains(said, "Would make no changes") {
		return nil, Refusal("this version of uv cannot be understood: " + t.message(said))
	}
	return LockOf(versions).pins()
}

// hash gives each pin that the interpreter lacks the hashes of all its wheels in the index, unless it has some.
func (t tool) hash(ctx context.Context, pins []requirement, b base) error {
	isDue := func(pin requirement) bool { return pin.hashes == nil && !b.has(pin) }
	// With --no-deps in place of these, uv would work out no hash that the index does not state.
	lines, others := []string(nil), []string{clientName}
	for _, pin := range pins {
		if isDue(pin) {
			lines = append(lines, pin.bare())
		} else {
			others = append(others, pin.name)
		}
	}
	if lines == nil {
		return nil
	}
	others = append(others, slices.DeleteFunc(slices.Clone(seeds), func(seed string) bool { return slices.ContainsFunc(pins, named(seed)) })...)
	if err := t.write("others.txt", others); err != nil {
		return err
	}
	said, err := t.run(ctx, lines, t.downloads, "compile", "--excludes=others.txt", "--generate-hashes", "--no-header", "--no-annotate")
	if err != nil {
		return err
	}
	hashes := map[string][]string{}
	for line := range strings.Lines(strings.ReplaceAll(said, "\\\n", "")) {
		name, _, _ := strings.Cut(line, "==")
		hashes[name] = hash.FindAllString(line, -1)
	}
	for i, pin := range pins {
		if !isDue(pin) {
			continue
		} else if pins[i].hashes = hashes[pin.name]; pins[i].hashes == nil {
			return Refusal("the index gives no hash of " + pin.bare())
		}
	}
	return nil
}

// install fills an entry of the cache.
func (t tool) install(ctx context.Context, lock Lock, folder string) error {
	site := filepath.Join(folder, siteName)
	t.downloads = filepath.Join(folder, "downloads")
	if err := cmp.Or(t.installLocked(ctx, lock, folder, site), os.RemoveAll(t.downloads)); err != nil {
		return err
	}
	// A script cannot save bytecode there. Packages' own tests are two thirds of their code, and are left out.
	compile := exec.CommandContext(ctx, t.Python, "-I", "-S", "-m", "compileall", "-qq", "-j", fmt.Sprint(t.Cores), "-x", "/"+siteName+"/.+/tests?/", site)
	_, _ = t.runLimited(ctx, compile) // What it leaves is compiled at each start.
	return cmp.Or(context.Cause(ctx), t.checkRoom(folder))
}

func (t tool) runLimited(ctx context.Context, command *exec.Cmd) (process.Ending, error) {
	if command.Dir = t.scratch; t.MemoryMiB > 0 {
		t.MemoryMiB = max(t.MemoryMiB, uvMemoryMiB)
	}
	return process.RunLimited(ctx, command, t.MemoryMiB, t.Cores)
}
