package script

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"github.com/reprise-grid/reprise/internal/script/record"
)

// What a script works out may be otherwise in its next start. The record's entry then gives way to a new one at the same place.

// lastSaves is the strand of the entries that make an earlier save the last of its name again.
const lastSaves = record.MainStrand + "/save:last"

// isComputed reports whether requests of a kind only tell what the script has worked out.
func isComputed(op string) bool {
	return op == record.OpStep || op == record.OpEmit || op == record.OpSave || op == record.OpAmend || op == record.OpResult
}

// checksSteps reports whether the script looks at a step's entry before it takes the result, or else runs the step again.
func (h *host) checksSteps() bool { return h.record.Manifest.Format >= 3 }

// recorded returns the entry that answers a request, if there is one.
func (h *host) recorded(ctx context.Context, asked *request) (*record.Entry, error) {
	if h.changed && isComputed(asked.Op) {
		return nil, nil
	}
	found, err := h.playback.play(&asked.Entry)
	switch {
	case found == nil:
		return nil, err
	case asked.Op == record.OpSave && found.File != nil && *found.File != *asked.File:
		return nil, nil
	case asked.Op == record.OpResult, asked.Op == record.OpStep && !asked.onlyLooks():
		answer, err := h.record.AnswerOf(ctx, found)
		if err != nil || !bytes.Equal(answer, asked.Body) || found.File != nil && (asked.File == nil || *found.File != *asked.File) {
			return nil, err
		}
	}
	return found, nil
}

// skip passes over the strand of a step whose result the record has, and takes over what the step did.
func (h *host) skip(ctx context.Context, step string) error {
	if lines := h.repeat(step); h.act == nil {
		h.keep(lines)
	}
	var stated *record.Entry
	for _, e := range h.playback.skip(step) {
		if h.follows(e); e.Op == record.OpResult {
			stated = e
		}
	}
	if stated == nil {
		return nil
	}
	result, err := h.record.AnswerOf(ctx, stated)
	if err != nil {
		return err
	}
	return h.hear(&request{Entry: *stated, Body: result})
}

// follows notes a save or a batch that this start has come to, or has passed over.
func (h *host) follows(e *record.Entry) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if saved := e.Output(); saved != nil {
		h.lastSaved[saved.Name] = *e
	} else if e.Op == record.OpSubmit && hasReplies(e) {
		of := sessionKey{e.Session, e.Key}
		h.submitted[of] = append(h.submitted[of], e.Tag())
	}
}

// sessionKey names one device's session.
type sessionKey struct {
	session int64
	key     int
}

// outdatedSaves returns an entry for each name whose last save by the ended script is not the last in the log.
func (h *host) outdatedSaves() (entries []record.Entry) {
	for _, name := range slices.Sorted(maps.Keys(h.lastSaved)) {
		if e := h.lastSaved[name]; *e.File != h.outputs.latest(name) {
			e.Place = record.Place{Strand: lastSaves, Position: len(entries)}
			entries = append(entries, e)
		}
	}
	return entries
}
