package script

import (
	"encoding/json"

	"github.com/reprise-grid/reprise/internal/script/record"
)

const (
	// mainEmits is the strand that counts what the main thread emits, so that a changed program can emit more or less.
	mainEmits = record.MainStrand + "/emit"
	// Emitted values are left out of a result once it has this many bytes.
	maxEmittedResultBytes = 1 << 20
)

// results works out a script's result: the one that it stated, or else the last value of each name that its main thread emitted.
type results struct {
	stated json.RawMessage
	last   map[string]json.RawMessage
	bytes  int
}

func (r *results) emit(asked *request) {
	if asked.Strand != mainEmits {
		return
	}
	if r.last == nil {
		r.last = map[string]json.RawMessage{}
	}
	if before, found := r.last[asked.Name]; found {
		r.bytes -= len(asked.Name) + len(before)
		delete(r.last, asked.Name)
	}
	if size := len(asked.Name) + len(asked.Body); r.bytes+size <= maxEmittedResultBytes {
		r.last[asked.Name], r.bytes = asked.Body, r.bytes+size
	}
}

func (r *results) value() json.RawMessage {
	if r.stated != nil {
		return r.stated
	}
	return encode(r.last)
}
