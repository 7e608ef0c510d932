package script

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
)

const (
	// beat is as BEAT in script.star.
	beat = time.Second
	// Until the job takes a message, that lies in its mailbox at up to 32 times its size. Twice so many bytes may.
	untakenBytes = 512 << 10
	// doorTag is on the replies of script.star itself.
	doorTag = -1
)

// message is what script.star takes. That file says what each field does, but for Asked:
// it passes over such a request, which comes before its borrowed replies for those who list the job's commands.
type message struct {
	Begin     bool            `json:"begin,omitempty"`
	Turn      uint32          `json:"turn,omitempty"`
	Log       [][2]any        `json:"log,omitempty"`
	Open      json.RawMessage `json:"open,omitempty"`
	Session   int64           `json:"session,omitempty"`
	Key       int             `json:"key,omitempty"`
	Request   json.RawMessage `json:"request,omitempty"`
	Borrowed  json.RawMessage `json:"borrowed,omitempty"`
	Asked     json.RawMessage `json:"asked,omitempty"`
	More      bool            `json:"more,omitempty"`
	Interrupt string          `json:"interrupt,omitempty"`
	End       *ending         `json:"end,omitempty"`
	Confirm   bool            `json:"confirm,omitempty"`

	tag int64
}

type ending struct {
	Error  string          `json:"error,omitempty"`
	Result json.RawMessage `json:"result,omitempty"`
}

func logged(name string, value any) message { return message{Log: [][2]any{{name, value}}} }

// confirmation is script.star's word that it has acted on a message, or why it no longer will.
type confirmation struct {
	Serial      uint64 `json:"serial"`
	Incarnation int    `json:"incarnation"`
	Dismissed   string `json:"dismissed"`

	epoch uint64
}

// errDismissed says that the job takes nothing more from this incarnation.
var errDismissed = errors.New("this run of the script was stopped")

// ErrResumedElsewhere says that another incarnation has the job. Its text is as in script.star.
var ErrResumedElsewhere = errors.New("the job was resumed elsewhere")

// link is one incarnation's ordered stream to its job.
type link struct {
	api     *client.Client
	job     uint64
	session *client.Session
	// fail ends the incarnation.
	fail context.CancelCauseFunc
	// waiting has a channel for each serial that wants a confirmation.
	waiting sync.Map
	// unsavedBeats counts those since a message was last saved.
	unsavedBeats atomic.Int32

	mu     sync.Mutex
	serial uint64
	// taken gets the confirmation after which so many bytes have been sent.
	taken <-chan confirmation
	bytes int
}

// openLink passes the replies of the script's sessions to take.
func openLink(ctx context.Context, api *client.Client, job uint64, fail context.CancelCauseFunc, take func(tag int64, reply string)) (l *link, err error) {
	l = &link{api: api, job: job, fail: fail}
	l.session, err = api.OpenSession(ctx, func(reply *reprisev1.Reply) {
		if reply.Tag == doorTag {
			l.confirmed(reply)
		} else {
			take(reply.Tag, reply.Payload.GetJson())
		}
	})
	return l, err
}

func (l *link) confirmed(reply *reprisev1.Reply) {
	word := confirmation{epoch: reply.Epoch}
	if err := json.Unmarshal([]byte(reply.Payload.GetJson()), &word); err != nil {
		l.fail(fmt.Errorf("job %d does not answer as a script's job does: %w", l.job, err))
	} else if word.Dismissed == ErrResumedElsewhere.Error() {
		l.fail(fmt.Errorf("%w, since %w", errDismissed, ErrResumedElsewhere))
	} else if word.Dismissed != "" {
		l.fail(fmt.Errorf("%w, since %s", errDismissed, word.Dismissed))
	} else if waiter, found := l.waiting.LoadAndDelete(word.Serial); found {
		waiter.(chan confirmation) <- word
	}
}

// keepAlive sends heartbeats until the context ends.
func (l *link) keepAlive(ctx context.Context, o Options) {
	const tellAfter = 10
	for ticks := time.Tick(beat); ; {
		select {
		case <-ticks:
			if l.unsavedBeats.Add(1) == tellAfter {
				o.note("The cluster does not answer. The script waits until it does.")
			}
			// Whoever has the lock is sending, which counts as a heartbeat.
			if l.mu.TryLock() {
				l.postLocked(message{})
				l.mu.Unlock()
			}
		case <-l.session.Done():
			l.fail(l.session.Err())
			return
		case <-ctx.Done():
			return
		}
	}
}

// post queues messages with no other between them. The job acts on their requests only once it has the last.
func (l *link) post(messages ...message) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i, m := range messages {
		m.More = i < len(messages)-1
		if l.postLocked(m); l.bytes < untakenBytes {
			continue
		}
		if l.taken != nil {
			select {
			case <-l.taken:
			case <-l.session.Done():
			}
		}
		l.taken, l.bytes = l.askLocked(message{More: m.More}), 0
	}
}

func (l *link) askLocked(m message) <-chan confirmation {
	answer := make(chan confirmation, 1)
	l.waiting.Store(l.serial+1, answer)
	m.Confirm = true
	l.postLocked(m)
	return answer
}

func (l *link) postLocked(m message) {
	// A serial is spent even if its message is not sent, so that the job takes none after it.
	l.serial++
	payload := payloadOf(encode(m))
	l.bytes += len(payload.GetJson())
	saved := func(err error) {
		if l.unsavedBeats.Store(0); err != nil {
			l.fail(err)
		}
	}
	if err := l.session.Post(client.Message{Job: l.job, Key: l.serial, Tag: m.tag, WantReply: true, Payload: payload}, saved); err != nil {
		l.fail(err)
	}
}

// confirm returns once the job has acted on a message, and so on all before it.
func (l *link) confirm(ctx context.Context, m message) (confirmation, error) {
	l.mu.Lock()
	answer := l.askLocked(m)
	l.mu.Unlock()
	select {
	case word := <-answer:
		return word, nil
	case <-l.session.Done():
		return confirmation{}, l.session.Err()
	case <-ctx.Done():
		return confirmation{}, context.Cause(ctx)
	}
}

// encode writes one of this package's values, whose raw parts have been parsed before, on one line.
func encode(value any) []byte {
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false) // The size of a command was checked without such escapes.
	if err := encoder.Encode(value); err != nil {
		panic(err)
	}
	return bytes.TrimSuffix(text.Bytes(), []byte("\n"))
}
