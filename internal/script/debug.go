package script

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"strings"
	"sync/atomic"

	"github.com/reprise-grid/reprise/internal/script/record"
)

// The debugger runs in the script, which never gets the terminal: it may be anybody's. See python/src/reprise/_script/debugger.py.

// promptStrand has what code prints that is run at the prompt.
const promptStrand = "prompt"

var errQuit = errors.New("the debugger was quit")

// Console is where a person types.
type Console interface {
	// ReadLine shows a prompt. The error is io.EOF if the person ends the input, and io.ErrUnexpectedEOF if no more can come.
	ReadLine(ctx context.Context, prompt string) (string, error)
}

// Debug says where a rerun stops, besides at breakpoint() and at an exception.
type Debug struct {
	Console Console
	// Commands are ids in the job's log, and Lines are as for pdb's break.
	Commands []uint64
	Lines    []string
}

// debugging is the script's setting too.
type debugging struct {
	// Main is the name of the script's file.
	Main   string      `json:"main"`
	Lines  []string    `json:"lines"`
	Places []stopPlace `json:"places"`
	// Failed says that the job's script did.
	Failed bool `json:"failed"`

	console    Console
	difference atomic.Pointer[Difference]
}

// stopPlace is that of a chosen command's batch.
type stopPlace struct {
	record.Place
	Why string `json:"why"`
}

// newDebugging returns nil for nil.
func newDebugging(r *record.Record, main string, asked *Debug) (*debugging, error) {
	if asked == nil {
		return nil, nil
	}
	d := &debugging{Main: path.Base(main), Lines: asked.Lines, Failed: r.End == nil || r.End.Error != "", console: asked.Console}
	for _, command := range asked.Commands {
		e, index, err := r.Origin(command)
		if err != nil {
			return nil, err
		}
		why := fmt.Sprintf("This line sends command %d", command)
		if e.Commands > 1 {
			why += fmt.Sprintf(", as number %d of a batch of %d", index+1, e.Commands)
		}
		d.Places = append(d.Places, stopPlace{e.Place, why + "."})
	}
	return d, nil
}

func isPrompts(line record.Line) bool { return isWithin(line.Strand, promptStrand) }

// serve answers an opPrompt, which shows its Name, and if it Takes a line, has the end of that as its prompt. An opQuit may name a reason.
func (d *debugging) serve(ctx context.Context, h *host, asked *request) (response, error) {
	switch {
	case d == nil:
		return response{}, errors.New("the script asked for a debugger, and has none")
	case asked.Op == opQuit && asked.Takes && d.difference.Load() != nil:
		h.stop(d.difference.Load())
		return response{}, errQuit
	case asked.Op == opQuit && asked.Name != "":
		return response{}, fmt.Errorf("%.1000s", asked.Name)
	case asked.Op == opQuit:
		return response{}, errQuit
	}
	shown := len(asked.Name)
	if asked.Takes {
		shown = strings.LastIndexByte(asked.Name, '\n') + 1
	}
	h.showAside(asked.Name[:shown])
	if !asked.Takes {
		return response{}, nil
	}
	line, err := d.console.ReadLine(ctx, asked.Name[shown:])
	switch {
	case errors.Is(err, io.EOF):
		return response{Answer: encode("")}, nil
	case err != nil:
		return response{}, ctx.Err()
	}
	return response{Answer: encode(line + "\n")}, nil
}

// showAside shows text that is no output of the script's, after all that is.
func (t *transcript) showAside(text string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for from, p := range t.partial {
		if from.strand == t.unmarked || from.strand == promptStrand {
			t.show(from, p, len(p.text))
		}
	}
	_, _ = io.WriteString(t.screens[record.Stdout], text) // The input may still say what to do.
}
