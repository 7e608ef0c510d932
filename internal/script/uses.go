package script

import (
	"encoding/json"
	"sync"

	"github.com/reprise-grid/reprise/internal/script/record"
)

// maxUsesBytes bounds what is held for all of a script's steps. Further uses go unseen, as those of compiled code do.
const maxUsesBytes = 16 << 20

// uses passes on to each running step what the processes that work for it do to files.
type uses struct {
	mu     sync.Mutex
	byStep map[string][]json.RawMessage
	bytes  int
}

func (u *uses) begin(step string) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if _, runs := u.byStep[step]; !runs && u.bytes+len(step) <= maxUsesBytes {
		u.byStep[step], u.bytes = nil, u.bytes+len(step)+requestOverhead
	}
}

func (u *uses) add(strand string, use json.RawMessage) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, step := range lineage(strand) {
		if earlier, runs := u.byStep[step]; runs && u.bytes+len(use) <= maxUsesBytes {
			u.byStep[step], u.bytes = append(earlier, use), u.bytes+len(use)+requestOverhead
		}
	}
}

// innermost returns the running step that a strand is within, or else the main strand.
func (u *uses) innermost(strand string) string {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, step := range lineage(strand) {
		if _, runs := u.byStep[step]; runs {
			return step
		}
	}
	return record.MainStrand
}

func (u *uses) end(step string) []json.RawMessage {
	u.mu.Lock()
	defer u.mu.Unlock()
	all, ran := u.byStep[step]
	if delete(u.byStep, step); ran {
		u.bytes -= len(step) + requestOverhead
	}
	for _, use := range all {
		u.bytes -= len(use) + requestOverhead
	}
	return all
}
