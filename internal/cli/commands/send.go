package commands

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/client"
	"github.com/reprise-grid/reprise/internal/platform/format"
)

type sendOptions struct {
	message   client.Message
	raw       bool
	timeout   time.Duration
	requestID string
	hear      []string
}

func newSendCommand() *cobra.Command {
	o := new(sendOptions)
	command := connected(&cobra.Command{
		Use:   "send JOB [VALUE]",
		Short: "Send a message to a running job",
		Long: "Send a message to a running job, and return once it is saved.\n\n" +
			"VALUE is JSON, or @FILE, or @- for standard input. Without one, the job receives None.",
		Example: "  reprise send 7 '{\"theta\": 0.3}' --reply\n  reprise send 7 @samples.bin --raw\n  reprise send 7 -- -5",
		Args:    cobra.RangeArgs(1, 2),
	}, forJob(o.run))
	flags := command.Flags()
	// Gives the job's answer. Off, as many programs send none, and the command would wait in vain: set it for one that replies. Gain not
	// measured (journal/client-messages.md).
	flags.BoolVar(&o.message.WantReply, "reply", false, "wait for the job's reply, and print it")
	flags.DurationVar(&o.timeout, "timeout", 30*time.Second, "how long to wait for the reply")
	// Passes bytes on unchanged. Off, so that a mistake in JSON is refused here: set it for a program that expects bytes. Gain not
	// measured, and no journal entry covers it.
	flags.BoolVar(&o.raw, "raw", false, "send the value as bytes, not as JSON")
	flags.StringSliceVar(&o.hear, "hear", nil, "other `JOBS` that may give the reply, besides the services that this one calls")
	flags.Uint32Var(&o.message.Part, "part", 0, "the part of the job to send to")
	flags.Uint64Var(&o.message.Key, "key", 0, "picks one of the part's listening processes")
	flags.Int64Var(&o.message.Tag, "tag", 0, "a number that is logged with the delivery")
	flags.StringVar(&o.requestID, "request-id", "", "names the message, so that it is saved once however often the command is repeated")
	return command
}

func (o *sendOptions) run(ctx context.Context, r remote, id uint64, values []string) (err error) {
	// A job would receive a missing payload as empty bytes.
	o.message.Job, o.message.Payload = id, &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: "null"}}
	if len(values) > 0 {
		if o.message.Payload, err = o.payload(r.command, values[0]); err != nil {
			return err
		}
	}
	job, err := r.api.Job(ctx, id)
	if err != nil {
		return err
	} else if job.State != reprisev1.JobState_JOB_STATE_RUNNING && o.requestID == "" {
		return fmt.Errorf("job %d takes no messages, since its state is %s; `reprise jobs --live` lists those that run", id, format.Name(job.State))
	}
	var onReply func(*reprisev1.Reply)
	replies := make(chan *reprisev1.Reply, 1)
	if o.message.WantReply {
		onReply = func(reply *reprisev1.Reply) {
			select {
			case replies <- reply:
			default: // Only the first is printed.
			}
		}
	}
	hear := make([]uint64, len(o.hear))
	for i, other := range o.hear {
		if hear[i], err = parseID("job", other); err != nil {
			return err
		}
	}
	var session *client.Session
	if o.requestID == "" {
		session, err = r.api.OpenSession(ctx, onReply, hear...)
	} else {
		session, err = r.api.ResumeSession(ctx, o.sessionName(), onReply, hear...)
	}
	if err != nil {
		return err
	}
	defer session.Close()
	if err := session.Send(ctx, o.message); mayBeSaved(err) {
		return fmt.Errorf("%w. The message may be saved; repeat the command with --request-id %s, and it is saved only once", err, cmp.Or(o.requestID, session.Name()+o.mark()))
	} else if err != nil {
		return err
	}
	saved := object("job", id, "saved", true)
	if !o.message.WantReply && job.State != reprisev1.JobState_JOB_STATE_RUNNING {
		return r.result(saved, fmt.Sprintf("The message is saved, but job %d no longer runs; `reprise logs %[1]d --kind delivery,rejection` shows what became of it.", id))
	} else if !o.message.WantReply {
		return r.result(saved, fmt.Sprintf("The message to job %d is saved.", id))
	}
	waiting, stop := context.WithTimeoutCause(ctx, o.timeout, fmt.Errorf("no reply came within %v", o.timeout))
	defer stop()
	select {
	case reply := <-replies:
		if o.requestID != "" {
			if reply, err = session.FirstReply(waiting, id, reply); err != nil {
				err = fmt.Errorf("its first reply could not be read: %w", err)
				break
			}
		}
		value := format.Payload(reply.Payload)
		return r.result(saved.With("epoch", reply.Epoch).With("tag", reply.Tag).With("reply", value), format.Text(value))
	case <-session.Done():
		if err = session.Err(); errors.Is(err, client.ErrRecovered) {
			return fmt.Errorf("no reply came, and the message may be lost: %w", err)
		}
	case <-waiting.Done():
		err = context.Cause(waiting)
	}
	return fmt.Errorf("the message is saved, but %w; `reprise logs %d --kind delivery,rejection,sent` shows what became of it", err, id)
}

// mark differs for each message, so that a request id which is used again cannot make another message pass for saved.
func (o *sendOptions) mark() string {
	m := &o.message
	sum := sha256.Sum256(fmt.Appendln(nil, m.Job, m.Part, m.Key, m.Tag, m.WantReply, o.raw, string(m.Payload.GetRaw()), m.Payload.GetJson()))
	return fmt.Sprintf(".%x", sum[:6])
}

// sessionName undoes the id that a failed command has suggested, and marks any other.
func (o *sendOptions) sessionName() string {
	if name, suggested := strings.CutSuffix(o.requestID, o.mark()); suggested {
		return name
	}
	return o.requestID + o.mark()
}

func mayBeSaved(err error) bool {
	_, pending := errors.AsType[*client.PendingError](err)
	code := connect.CodeOf(err)
	return pending || code == connect.CodeUnavailable || code == connect.CodeDeadlineExceeded || code == connect.CodeResourceExhausted
}

func (o *sendOptions) payload(command *cobra.Command, value string) (_ *reprisev1.Payload, err error) {
	path, isFile := strings.CutPrefix(value, "@")
	if o.raw {
		content := []byte(value)
		if isFile {
			content, err = readInput(command, path)
		}
		return &reprisev1.Payload{Value: &reprisev1.Payload_Raw{Raw: content}}, err
	}
	if isFile {
		if value, err = readText(command, path); err != nil {
			return nil, err
		}
	}
	if !json.Valid([]byte(value)) {
		return nil, errors.New(`the value is not JSON; write a string as '"text"', or send bytes with --raw`)
	}
	return &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: value}}, nil
}
