package script

import (
	"encoding/json"
	"path"
	"slices"
	"strings"

	"github.com/reprise-grid/reprise/internal/script/record"
)

// fatalAnswers returns the places of the answers that a script may have failed of, whatever its error says. To continue it is to ask for another try.
// They are the failed commands and bookings after which a thread got no work done, and in each thread the last whose error the script's own names.
// If the script failed, so are the lost outcomes that it did not try again itself, and the refusals and waits after which a strand did nothing more.
func fatalAnswers(r *record.Record) map[record.Place]bool {
	fatal, threadOf, failure := map[record.Place]bool{}, threadsOf(r.Entries), ""
	if r.End != nil {
		failure = r.End.Error
	}
	// wentOn has the strands that acted later, and repeated the commands that each strand gave later.
	wentOn, repeated := map[string]bool{}, map[[2]string]bool{}
	// worked has the threads with a later success, and blamed those with a later failure that the script's names.
	worked, blamed := map[string]bool{}, map[string]bool{}
	for _, e := range slices.Backward(r.Entries) {
		switch {
		case strings.HasPrefix(e.Answer, `{"refused":`), isWait(&e):
			fatal[e.Place] = failure != "" && !wentOn[e.Strand]
		case hasReplies(&e):
			command, thread, errs := [2]string{e.Strand, e.Hash}, threadOf(e.Strand), errorsIn(r.Replies[e.Tag()])
			named := !blamed[thread] && slices.ContainsFunc(errs, func(each string) bool { return strings.Contains(failure, each) })
			fatal[e.Place] = named || len(errs) > 0 && !worked[thread] ||
				failure != "" && slices.Contains(errs, lost) && (!repeated[command] || strings.Contains(failure, lost))
			wentOn[e.Strand], repeated[command] = true, true
			worked[thread], blamed[thread] = worked[thread] || len(errs) == 0 && e.Op == record.OpSubmit, blamed[thread] || named
		case e.Op == record.OpSend, e.Op == record.OpCancel:
			wentOn[e.Strand] = true
		}
	}
	return fatal
}

// threadsOf returns a function that gives a strand's thread. A step's strand lies under that of its entry, and has a function's name, so no colon.
func threadsOf(entries []record.Entry) func(strand string) string {
	hasSteps := map[string]bool{}
	for i := range entries {
		if e := &entries[i]; e.Op == record.OpStep {
			hasSteps[e.Strand] = true
		}
	}
	return func(strand string) string {
		for strings.Contains(strand, "/") && hasSteps[path.Dir(strand)] && !strings.Contains(path.Base(strand), ":") {
			strand = path.Dir(strand)
		}
		return strand
	}
}

const lost = "outcome_unknown"

// wasCancelled reports whether an entry is a batch that its own script cut short.
func wasCancelled(r *record.Record, e *record.Entry) bool {
	return hasReplies(e) && slices.Contains(errorsIn(r.Replies[e.Tag()]), "cancelled")
}

func errorsIn(replies []string) (errs []string) {
	for _, text := range replies {
		var reply record.Reply
		if strings.Contains(text, `"error"`) && json.Unmarshal([]byte(text), &reply) == nil && reply.Error != "" {
			errs = append(errs, reply.Error)
		}
	}
	return errs
}

// isWait reports whether a request waited for something that it may not have got.
func isWait(e *record.Entry) bool {
	return e.Op == record.OpPoll || e.Op == record.OpReceive && e.Answer == "{}" || e.Op == record.OpCall && strings.HasPrefix(e.Ask, `{"`+waitMethod+`"`)
}
