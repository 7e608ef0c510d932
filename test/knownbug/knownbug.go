// Package knownbug marks a test that shows a known issue or a proven limit.
package knownbug

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// inside is set in the process that really runs the test.
const inside = "REPRISE_KNOWN_BUG"

// Fails is the first line of a test that is expected to fail, with output that matches the regular expression reason.
// It runs the test in a process of its own, since a bug may be a panic. The test counts as skipped if it failed for that
// reason, and fails if it passed or failed for another.
func Fails(t *testing.T, reason string) {
	t.Helper()
	if os.Getenv(inside) != "" {
		return
	}
	output, err := runAlone(t, t.Name(), inside+"=1")
	if err := judge(output, err, regexp.MustCompile(reason)); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	t.Skipf("known bug: %s", reason)
}

func runAlone(t *testing.T, name string, env ...string) ([]byte, error) {
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(name), "/", "$/^") + "$"
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	command := exec.CommandContext(t.Context(), self, "-test.run="+pattern, "-test.timeout=5m")
	command.Env = append(os.Environ(), env...)
	return command.CombinedOutput()
}

func judge(output []byte, ended error, reason *regexp.Regexp) error {
	var exit *exec.ExitError
	switch {
	case ended == nil:
		return errors.New("the known bug did not show; if it is fixed, remove this mark and its line in the README")
	case !errors.As(ended, &exit):
		return ended
	case !reason.Match(output):
		return fmt.Errorf("the test failed, but not with %q", reason)
	}
	return nil
}
