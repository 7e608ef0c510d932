package script

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/reprise-grid/reprise/internal/script/packages"
	"github.com/reprise-grid/reprise/internal/script/record"
)

// maxNotes bounds the reasons that are shown for computing steps again.
const maxNotes = 20

// hear takes what a script says of itself.
func (h *host) hear(asked *request) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch asked.Op {
	case opRaised:
		return json.Unmarshal(asked.Body, &h.raised)
	case opExits:
		h.exits = asked.Has
	case opProcess:
		if h.act == nil {
			h.outcome.processes = append(h.outcome.processes, asked.Has)
		}
	case opNote, opRemark:
		if text := fmt.Sprintf("%.500s", asked.Name); len(h.noted) < maxNotes && !slices.Contains(h.noted, text) {
			if h.noted = append(h.noted, text); asked.Op == opRemark {
				h.say(text)
			} else {
				h.options.note("%s", text)
			}
		}
	case record.OpResult:
		h.results.stated = asked.Body
	case record.OpEmit:
		h.results.emit(asked)
		if h.act == nil {
			h.outcome.emit(asked.Name, asked.Body)
		}
	case opHello:
		var here record.Environment
		if err := json.Unmarshal(asked.Body, &here); err != nil {
			return errors.Join(errors.New("the script's client cannot be understood"), err)
		}
		if h.workspace != nil {
			if here.Found = h.workspace.Digest(); firstOf(h.record).Prints == nil {
				here.Prints = h.workspace.Prints()
			}
		}
		if h.record.Lock() == nil {
			here.Lock = h.packages.Lock
		}
		if here.Format, here.Edition, h.began = h.record.Manifest.Format, h.edition, true; h.greet != nil {
			if err := h.greet(here); err != nil {
				return err
			}
		}
		if wanted := packages.UnmetPython(h.source, here.Python); wanted != "" && h.notices != nil {
			h.say(fmt.Sprintf("the script asks for Python %.100s, and runs under %s; choose another with --python, or on a runner with --env", wanted, here.Python))
		}
		if changes := changesSince(h.record.Environments, here); changes != nil {
			h.options.note("The job began with %s. If that changes what the script asks, it stops there.", strings.Join(changes, ", "))
		}
	}
	return nil
}

// changesSince lists the first few things that are no longer as in the first environment.
func changesSince(earlier []record.Environment, here record.Environment) (changes []string) {
	const most = 8
	if len(earlier) == 0 {
		return nil
	}
	compare := func(name, then, now string) {
		if then != now && len(changes) < most {
			changes = append(changes, fmt.Sprintf("%s %s (here: %s)", name, then, cmp.Or(now, "none")))
		}
	}
	first := earlier[0]
	compare("Python", first.Python, here.Python)
	compare("the platform", first.Platform, here.Platform)
	for _, name := range slices.Sorted(maps.Keys(first.Packages)) {
		compare(name, first.Packages[name], here.Packages[name])
	}
	return changes
}
