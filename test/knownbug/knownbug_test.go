package knownbug

import (
	"os"
	"strings"
	"testing"
)

const behaviour = "KNOWN_BUG_BEHAVIOUR"

// TestMarked is the subject of the test below. By itself, it fails for its stated reason.
func TestMarked(t *testing.T) {
	Fails(t, `got 7, want \d`)
	switch os.Getenv(behaviour) {
	case "pass":
	case "panic":
		panic("got 7, want 6")
	case "other":
		t.Fatal("the set-up failed")
	default:
		t.Error("got 7, want 6")
	}
}

func TestOnlyTheStatedFailureIsExcused(t *testing.T) {
	for does, complaint := range map[string]string{"fail": "", "panic": "", "pass": "did not show", "other": "but not with"} {
		output, err := runAlone(t, "TestMarked", behaviour+"="+does)
		if (err != nil) != (complaint != "") || !strings.Contains(string(output), complaint) {
			t.Errorf("a marked test that does %q ended with %v:\n%s", does, err, output)
		}
	}
}
