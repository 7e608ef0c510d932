package record

import (
	"fmt"
	"slices"

	"github.com/reprise-grid/reprise/api/reprisev1"
)

// OriginKinds are the further kinds of log record that Origin needs.
var OriginKinds = []string{"delivery"}

// origin is a command's batch, and its position there.
type origin struct {
	tag   int64
	index int
}

// origins finds the batch of each command that a device got. A session's next reply after a result is about the same batch.
type origins struct {
	known map[uint64]origin
	// process is the one that has taken the latest message, and unanswered has the commands of each whose results it has yet to pass on.
	process    uint64
	unanswered map[uint64][]uint64
}

func (o *origins) add(r *reprisev1.Record) {
	if d := r.GetDelivery(); d != nil {
		if o.process = d.Process; o.known == nil {
			o.known, o.unanswered = map[uint64]origin{}, map[uint64][]uint64{}
		}
		_, known := o.known[uint64(d.Tag)]
		isResult := d.Kind == reprisev1.MessageKind_MESSAGE_KIND_RESULT || d.Kind == reprisev1.MessageKind_MESSAGE_KIND_TIMEOUT
		if isResult && !known && !slices.Contains(o.unanswered[d.Process], uint64(d.Tag)) {
			o.unanswered[d.Process] = append(o.unanswered[d.Process], uint64(d.Tag))
		}
	} else if len(o.unanswered[o.process]) > 0 {
		if reply := ReplyOf(r); reply.Index != nil {
			for _, command := range o.unanswered[o.process] {
				o.known[command] = origin{r.GetSent().GetTag(), *reply.Index}
			}
			delete(o.unanswered, o.process)
		}
	}
}

// Origin returns the entry that submitted a command, by its id in the log, and the command's position in that batch.
func (r *Record) Origin(command uint64) (*Entry, int, error) {
	from, known := r.origins.known[command]
	if at := slices.IndexFunc(r.Entries, func(e Entry) bool { return e.Op == OpSubmit && e.Tag() == from.tag }); known && at >= 0 {
		return &r.Entries[at], from.index, nil
	}
	return nil, 0, fmt.Errorf("job %d has no command %d that was answered; `reprise commands` lists its commands", r.Job.GetId(), command)
}
