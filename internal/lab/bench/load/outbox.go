package load

import (
	"errors"

	"github.com/reprise-grid/reprise/client"
)

// outbox feeds one session, and never blocks. A message that waits in it has no payload yet.
type outbox struct {
	session interface {
		TryPost(client.Message, func(error)) error
		Forget(job uint64)
	}
	waiting []letter
}

// letter is the message with that ordinal of a class's clients. With ordinal 0, it says that no more are for the job.
type letter struct {
	job     uint64
	class   int
	ordinal uint64
}

// flush posts what there is room for.
func (o *outbox) flush(write func(letter) client.Message, saved func(error)) error {
	for ; len(o.waiting) > 0; o.waiting = o.waiting[1:] {
		if o.waiting[0].ordinal == 0 {
			o.session.Forget(o.waiting[0].job)
			continue
		}
		if err := o.session.TryPost(write(o.waiting[0]), saved); errors.Is(err, client.ErrFull) {
			break
		} else if err != nil {
			return err
		}
	}
	return nil
}
