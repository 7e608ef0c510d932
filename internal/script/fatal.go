package script

import (
	"encoding/json"
	"slices"
	"strings"

	"github.com/reprise-grid/reprise/internal/script/record"
)

// fatalAnswers returns the places of the answers that a script may have failed of, whatever its error says. To continue it is to ask for another try.
// They are the lost outcomes that it did not try again itself, and the refusals and waits after which a strand did nothing more.
func fatalAnswers(r *record.Record) map[record.Place]bool {
	fatal := map[record.Place]bool{}
	if r.End == nil || r.End.Error == "" {
		return fatal
	}
	// wentOn has the strands that acted later, and repeated the commands that each strand gave later.
	wentOn, repeated := map[string]bool{}, map[[2]string]bool{}
	for _, e := range slices.Backward(r.Entries) {
		switch {
		case strings.HasPrefix(e.Answer, `{"refused":`), isWait(&e):
			fatal[e.Place] = !wentOn[e.Strand]
		case hasReplies(&e):
			command := [2]string{e.Strand, e.Hash}
			fatal[e.Place] = slices.ContainsFunc(r.Replies[e.Tag()], isLost) && (!repeated[command] || strings.Contains(r.End.Error, lost))
			wentOn[e.Strand], repeated[command] = true, true
		case e.Op == record.OpSend, e.Op == record.OpCancel:
			wentOn[e.Strand] = true
		}
	}
	return fatal
}

const lost = "outcome_unknown"

func isLost(text string) bool {
	var reply record.Reply
	return json.Unmarshal([]byte(text), &reply) == nil && reply.Error == lost
}

// isWait reports whether a request waited for something that it may not have got.
func isWait(e *record.Entry) bool {
	return e.Op == record.OpPoll || e.Op == record.OpReceive && e.Answer == "{}" || e.Op == record.OpCall && strings.HasPrefix(e.Ask, `{"`+waitMethod+`"`)
}
