package grid_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/grid"
	"github.com/reprise-grid/reprise/internal/core/keep"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// The inputs of the driver that was last used. These methods hide those of its grid.
var (
	lastDriver *driver
	lastTape   []model.Input
)

func (d *driver) Apply(in *model.Input) {
	if d != lastDriver {
		lastDriver, lastTape = d, nil
	}
	lastTape = append(lastTape, *in)
	d.Grid.Apply(in)
}

func (d *driver) Seal(seal model.Seal) *grid.Outcome {
	d.Apply(new(seal.Input(model.KindSeal))) // which the grid ignores
	return d.Grid.Seal(seal)
}

func TestRecordTranscripts(t *testing.T) {
	files, err := filepath.Glob("testdata/*.txt")
	must(t, err)
	for _, file := range files {
		script, err := os.ReadFile(file)
		must(t, err)
		play(t, string(script), false)
		keep.Tape("grid/"+strings.TrimSuffix(filepath.Base(file), ".txt"), lastTape, 1000)
	}
}

func TestRecordRandomLanes(t *testing.T) {
	for seed := range uint64(40) {
		playLane(randomLane(seed), func(*driver) {})
		keep.Tape(fmt.Sprintf("grid/random%d", seed), lastTape, 12)
	}
}

func TestRecordLimits(t *testing.T) {
	for name, test := range map[string]func(*testing.T){
		"flood": TestAFloodDelaysOnlyItsOwnAnswers, "large-submissions": TestLargeSubmissionsStartInTurn, "large-results": TestRequestIDOutlivesALargeJob,
	} {
		test(t)
		keep.Tape("heavy/grid-"+name, lastTape, 3)
	}
}
