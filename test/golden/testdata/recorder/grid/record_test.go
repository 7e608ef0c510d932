package grid_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/reprise-grid/reprise/internal/keep"
)

var lastDriver *driver

func kept(d *driver) *driver {
	lastDriver = d
	return d
}

func TestRecordTranscripts(t *testing.T) {
	files, err := filepath.Glob("testdata/*.txt")
	must(t, err)
	for _, file := range files {
		script, err := os.ReadFile(file)
		must(t, err)
		play(t, string(script), false)
		keep.Tape("grid/"+strings.TrimSuffix(filepath.Base(file), ".txt"), lastDriver.tape, 1000)
	}
}

func TestRecordRandomLanes(t *testing.T) {
	for seed := range uint64(40) {
		playLane(randomLane(seed), func(*driver) {})
		keep.Tape(fmt.Sprintf("grid/random%d", seed), lastDriver.tape, 12)
	}
}

func TestRecordLimits(t *testing.T) {
	for name, test := range map[string]func(*testing.T){
		"flood": TestAFloodDelaysOnlyItsOwnAnswers, "large-submissions": TestLargeSubmissionsStartInTurn, "large-results": TestRequestIDOutlivesALargeJob,
	} {
		test(t)
		keep.Tape("heavy/grid-"+name, lastDriver.tape, 3)
	}
}
