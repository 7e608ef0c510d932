package script

import (
	"encoding/json"
	"errors"
	"slices"

	"github.com/reprise-grid/reprise/internal/script/record"
)

// loggedReply has what is needed to go on from a reply of session.star.
type loggedReply struct {
	record.Reply
	// ID is set if it has a device's settings.
	ID    string   `json:"id"`
	Under []string `json:"under"`
	Noisy bool     `json:"noisy"`
}

// begun is how far a command came in another job.
type begun struct {
	succeeded, noisy bool
	rows             int
	device           string
	under            []string
}

// salvage returns those replies of a batch that need not be paid for again: of each command that succeeded, and each sweep's rows.
// It marks the batch's requests so that a session runs only the rest.
func salvage(replies []string, requests []json.RawMessage) (kept []string, err error) {
	parsed, commands, settings := make([]loggedReply, len(replies)), map[int]begun{}, 0
	for i, text := range replies {
		r := &parsed[i]
		if err := json.Unmarshal([]byte(text), r); err != nil || r.Index == nil {
			return nil, err
		}
		c := commands[*r.Index]
		switch {
		case r.ID != "":
			settings++
		case r.Total > 0:
			c.succeeded = r.Error == ""
		case r.Row != nil && !r.More:
			c = begun{false, c.noisy || r.Noisy, *r.Row + 1, r.Device, slices.Compact(append(c.under, r.Under...))}
		}
		commands[*r.Index] = c
	}
	for i, r := range parsed {
		if c := commands[*r.Index]; r.ID != "" || c.succeeded || c.rows > 0 && r.Total == 0 {
			kept = append(kept, replies[i])
		}
	}
	for i := 0; i < len(requests) && kept != nil && err == nil; i++ {
		requests[i], err = remainderOf(requests[i], commands, settings)
	}
	return kept, err
}

func remainderOf(request json.RawMessage, commands map[int]begun, settings int) (json.RawMessage, error) {
	var (
		fields map[string]json.RawMessage
		some   struct {
			First    int                          `json:"first"`
			Commands []map[string]json.RawMessage `json:"commands"`
		}
	)
	if err := errors.Join(json.Unmarshal(request, &fields), json.Unmarshal(request, &some)); err != nil {
		return nil, err
	}
	for i, command := range some.Commands {
		if c := commands[some.First+i]; c.succeeded {
			some.Commands[i] = nil
		} else if c.rows > 0 {
			command["begun"] = encode(map[string]any{"rows": c.rows, "noisy": c.noisy, "device": c.device, "under": append([]string{}, c.under...)})
		}
	}
	// New settings get ids after the old ones.
	fields["commands"], fields["told"] = encode(some.Commands), encode(map[string]any{"settings": nil, "count": settings})
	return encode(fields), nil
}
