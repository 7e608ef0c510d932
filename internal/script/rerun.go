package script

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/reprise-grid/reprise/internal/script/process"
	"github.com/reprise-grid/reprise/internal/script/record"
	"github.com/reprise-grid/reprise/internal/script/workspace"
)

// RerunOptions say what to run against a record.
type RerunOptions struct {
	Options
	// Program is the path of a script to run in place of the recorded one, beside the recorded modules and inputs.
	Program string
	// Args, unless nil, replace the recorded ones.
	Args []string
	// Outputs, if set, is a new folder for the files that the script saves.
	Outputs string
	// Debug, if set, runs the script under pdb.
	Debug *Debug
	// Time, unless it is 0, is how long the script may run.
	Time time.Duration
}

// The values of Outcome.State.
const (
	Succeeded = "succeeded"
	Failed    = "failed"
	Stopped   = "stopped"
)

// Outcome is what came of a rerun.
type Outcome struct {
	State  string
	Result json.RawMessage
	// Error is the script's exception, or why it stopped.
	Error      string
	Difference *Difference
	// Commands counts those whose outcomes were read from the record. A step's result is read too, unless the program or its arguments are new.
	Commands, StepsRead, StepsComputed int
	// Output and Emitted include what the steps that were read have on record. Omitted counts the values that are left out for their size.
	Output  []record.Line
	Emitted []Emitted
	Omitted uint64
	// Saved has the last file of each name, with those of steps that were read.
	Saved map[string]record.File

	// folder is where the script lay, and processes has the ids of its own.
	folder    string
	processes []int
	// emittedBytes includes those of the values that found no room.
	emittedBytes int
}

// Emitted is a value that a script passed to reprise.emit.
type Emitted struct {
	Name  string
	Value json.RawMessage
}

// Rerun runs a script against a record, in a temporary folder, and reaches no cluster.
func Rerun(ctx context.Context, r *record.Record, o RerunOptions) (Outcome, error) {
	python, err := process.FindPython(o.Python)
	if err != nil {
		return Outcome{}, err
	}
	folder, err := os.MkdirTemp("", "reprise-rerun-")
	if err != nil {
		return Outcome{}, err
	}
	defer workspace.RemoveAll(folder) //nolint:errcheck // It is a temporary one.
	b, err := o.bundle(r)
	if err == nil && o.Outputs != "" {
		err = os.Mkdir(o.Outputs, 0o777)
	}
	if err != nil {
		return Outcome{}, err
	}
	at, err := b.unpack(ctx, folder, o.Options)
	if err != nil {
		return Outcome{}, err
	}
	var (
		printing sync.Mutex
		output   []record.Line
	)
	h := newHost(r, newBatches(), o.Options, func(lines []record.Line) {
		printing.Lock()
		defer printing.Unlock()
		output = append(output, slices.DeleteFunc(lines, isPrompts)...)
	})
	if h.changed, h.outputs.folder = o.Program != "" || o.Args != nil, o.Outputs; o.Sandbox {
		h.options.MemoryMiB, o.Time = cmp.Or(o.MemoryMiB, h.defaultMemoryMiB()), cmp.Or(o.Time, h.defaultTime(o.Debug))
	}
	if h.debugging, err = newDebugging(r, b.Manifest.Main, o.Debug); err != nil {
		return Outcome{}, err
	}
	if err := h.provideForRerun(ctx, python, &b.Manifest); err != nil {
		return Outcome{}, err
	}
	defer h.packages.Release()
	limited, cancel := o.limit(ctx)
	defer cancel()
	end, err := h.run(limited, python, &b.Manifest, at)
	if err == nil {
		_, err = h.saveExecuted(ctx, b.Manifest.Main, end.Error)
	}
	if err == nil && r.Manifest.Hosted {
		_, err = h.keepFiles(ctx, b.Manifest.Files, at.working)
	}
	outcome := h.outcome
	outcome.Output, outcome.Saved, outcome.folder = output, map[string]record.File{}, at.folder
	for name, e := range h.lastSaved {
		outcome.Saved[name] = *e.File
	}
	switch {
	case errors.As(err, &outcome.Difference), errors.Is(err, errQuit), errors.As(err, new(process.Exceeded)):
		outcome.State, outcome.Error = Stopped, err.Error()
	case err != nil:
		return outcome, err
	case end.Error != "":
		outcome.State, outcome.Error = Failed, end.Error
	default:
		outcome.State, outcome.Result = Succeeded, h.results.value()
	}
	return outcome, nil
}
