package cell_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// startedUnder starts a job in an epoch of one version, from bytecode of another.
func startedUnder(t *testing.T, compiled, inForce rules.Set, source string) *lane {
	program, _, err := cell.CompileUnder(compiled, "job.star", []byte(source))
	must(t, err)
	l := newLane(t)
	l.epoch++
	l.push(model.Seal{Epoch: l.epoch, Time: l.now, Lanes: 1, Semantics: inForce.Version()}.Input(model.KindMarker))
	l.decide(job1, &journalpb.Decision{Kind: &journalpb.Decision_Start{Start: &journalpb.Start{Program: program}}})
	return l
}

func TestAJobKeepsItsLanguageAcrossASwitch(t *testing.T) {
	const source = "def main(args):\n    sleep(5)\n    return math.isnan(float('-nan'))"
	for _, set := range rules.All() {
		l := startedUnder(t, set, set, source)
		l.checkpoint = true
		l.mark(time.Second) // under the latest rules
		l.restore()
		if !bytes.Contains(l.checkpoints[l.epoch], append([]byte("RPSS"), byte(set.Version()))) {
			t.Errorf("the checkpoint does not name version %d", set.Version())
		}
		if ended, failure := l.outcome(1 << 40); (ended.GetResult().GetJson() == "true") != set.ReadsSignedNaN() {
			t.Errorf("version %d: ended as %v with %v", set.Version(), ended, failure)
		}
	}
}

// The release that knew only version 1 fails such a job in just these words, so a copy of either agrees.
func TestBytecodeAheadOfTheRulesInForceDoesNotRun(t *testing.T) {
	_, failure := startedUnder(t, rules.Latest(), rules.Set{}, "def main(args): pass").outcome(1 << 40)
	if !strings.HasSuffix(failure.GetError(), "but this release runs version 1; upgrade this node") {
		t.Errorf("ended with %v", failure)
	}
}
