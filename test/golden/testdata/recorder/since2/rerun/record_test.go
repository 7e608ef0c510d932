package rerun_test

import (
	"regexp"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/keep"
	"github.com/reprise-grid/reprise/internal/core/rules"
	"github.com/reprise-grid/reprise/internal/replay/journaltest"
)

// keepLab keeps the journals in which jobs borrow outcomes. Their checkpoints hold loans.
func keepLab(t *testing.T, j *journaltest.Journal) {
	switch name := t.Name(); {
	case j.Rules != rules.Latest():
	case j.SampleBytes > 0:
		keep.Journal(keep.TestName("heavy", t), j, 0)
	case strings.Contains(name, "Continu"), strings.Contains(name, "StandIn"), strings.Contains(name, "Borrow"), strings.Contains(name, "Loan"),
		j.Rules.Version() >= 5 && regexp.MustCompile("Overtakes|LargerBatch|RecordedDevice|EachShot|EndOfAQueue|GivenBack|DeadAgent").MatchString(name):
		keep.Journal(keep.TestName("loans", t), j, 200)
	}
}
