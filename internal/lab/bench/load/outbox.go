package load

import (
	"sync/atomic"

	"github.com/reprise-grid/reprise/client"
)

// postBelow is how many of a session's bytes may be unsaved before its next messages wait in the outbox.
// It is half of what makes Post block, which would hold up the other sessions. perMessage is what Post adds to a payload.
const (
	postBelow  = 32 << 20
	perMessage = 128
)

// outbox feeds one session, and never blocks. A message that waits in it has no payload yet.
type outbox struct {
	session interface {
		Post(client.Message, func(error)) error
		Forget(job uint64)
	}
	waiting []letter
	unsaved atomic.Int64
}

// letter is the message with that ordinal of a class's clients. With ordinal 0, it says that no more are for the job.
type letter struct {
	job     uint64
	class   int
	ordinal uint64
}

// flush posts what there is room for.
func (o *outbox) flush(write func(letter) client.Message, saved func(error)) error {
	for ; len(o.waiting) > 0 && o.unsaved.Load() < postBelow; o.waiting = o.waiting[1:] {
		if o.waiting[0].ordinal == 0 {
			o.session.Forget(o.waiting[0].job)
			continue
		}
		m := write(o.waiting[0])
		size := int64(perMessage + len(m.Payload.GetRaw()))
		o.unsaved.Add(size)
		if err := o.session.Post(m, func(err error) { o.unsaved.Add(-size); saved(err) }); err != nil {
			return err
		}
	}
	return nil
}
