package rerun

import (
	"bytes"
	"cmp"
	"encoding/json"
	"iter"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
)

// slot is how an agent names a command.
type slot struct{ reservation, number uint64 }

// origin names a command across jobs, within one part.
type origin struct{ job, command uint64 }

// device is where a command runs.
type device struct {
	name   string
	domain reprisev1.Domain
}

// command is one that the recorded job sent or borrowed.
type command struct {
	slot
	id, process uint64
	device      device
	request     string
	// settings are those of its first result, and latestSettings those of its last. Each change is an item among the streamed.
	settings, latestSettings string
	// borrowed is zero unless another job had the device.
	borrowed        origin
	sentAt, endedAt model.Time
	// streamed and outcome are packed items. There is no outcome unless the device gave one that counted.
	streamed, outcome []byte
	// failure is why there is none.
	failure reprisev1.Reason
	// lent is all that is known of one that a Python script borrowed.
	lent *reprisev1.Command
}

// take may keep the packed item.
func (c *command) take(item *model.Item, packed []byte, now model.Time) {
	if item.Flags&(model.FlagLast|model.FlagError) == 0 {
		c.streamed = append(c.streamed, packed...)
	} else {
		c.outcome, c.endedAt = packed, now
	}
}

// noteSettings comes before each result from a device.
func (c *command) noteSettings(settings string) {
	if c.streamed == nil {
		c.settings = settings
	} else if settings != c.latestSettings {
		c.streamed = model.SettingsItem(0, []byte(settings)).Append(c.streamed)
	}
	c.latestSettings = settings
}

func isSettings(item *model.Item) bool {
	_, is := item.Settings()
	return is
}

// cutAfter returns a copy with only so many shots. A device goes on with a command that its cell has failed.
func (c *command) cutAfter(shots int) *command {
	cut, size := *c, 0
	for item, packed := range packedItems(c.streamed) {
		if shots == 0 {
			break
		} else if !isSettings(item) {
			shots--
		}
		size += len(packed)
	}
	cut.streamed = c.streamed[:size]
	return &cut
}

// packedItems yields each item of a body with its bytes.
func packedItems(body []byte) iter.Seq2[*model.Item, []byte] {
	return func(yield func(*model.Item, []byte) bool) {
		var item model.Item
		for len(body) > 0 {
			size, err := item.Read(body)
			if err != nil || !yield(&item, body[:size:size]) {
				return
			}
			body = body[size:]
		}
	}
}

// failed reports whether the device answered with an error or a timeout.
func (c *command) failed() bool {
	return model.Flags(c.outcome[0])&(model.FlagError|model.FlagTimeout) != 0
}

// endedEarly reports whether the device's outcome says only that the window had too little time left.
func (c *command) endedEarly() bool {
	for item := range model.Items(c.outcome) {
		return model.EndsWindow(item.Flags, item.Payload)
	}
	return false
}

// isTimed reports whether the agent was asked to state the device's time among the results.
func (c *command) isTimed() bool {
	var request struct{ Timed bool }
	return json.Unmarshal([]byte(c.request), &request) == nil && request.Timed
}

// fromCell reports whether an outcome with that error was the cell's own word, and not the device's.
func fromCell(reason reprisev1.Reason) bool {
	return reason != reprisev1.Reason_REASON_UNSPECIFIED && reason != reprisev1.Reason_REASON_DEVICE_ERROR && reason != reprisev1.Reason_REASON_DEVICE_TIMEOUT
}

// abandoned reports whether a command that ended for that reason was given up by its own job.
func abandoned(reason reprisev1.Reason) bool {
	return reason == reprisev1.Reason_REASON_CANCELLED || reason == reprisev1.Reason_REASON_JOB_ENDED
}

func (c *command) describe(in model.CellID) *reprisev1.Command {
	if c.lent != nil {
		return c.lent
	}
	d := &reprisev1.Command{
		Job: uint64(in.Job()), Part: uint32(in.Part()), Id: c.id, Process: c.process, Reservation: c.reservation, Device: c.device.name,
		Request: payload([]byte(c.request), true), SentAt: timestamp(c.sentAt), EndedAt: timestamp(c.endedAt), Error: cell.ErrorName(c.failure),
		BorrowedJob: c.borrowed.job, BorrowedCommand: c.borrowed.command,
	}
	if c.settings != "" {
		d.Settings = payload([]byte(c.settings), true)
	}
	isTimed := sync.OnceValue(c.isTimed) // A request may be large, and few commands state a time.
	for item := range model.Items(c.streamed) {
		if !isSettings(item) && (!item.IsDeviceTime() || !isTimed()) {
			d.Streamed = append(d.Streamed, payload(item.Payload, item.Flags&model.FlagJSON != 0))
		}
	}
	for item := range model.Items(c.outcome) {
		switch d.Noisy = item.Flags&model.FlagNoisy != 0; {
		case item.Flags&model.FlagTimeout != 0:
			d.Error = cell.ErrorName(reprisev1.Reason_REASON_DEVICE_TIMEOUT)
		case model.EndsWindow(item.Flags, item.Payload): // the words begin with the name of the error
			d.Error = strings.ToValidUTF8(string(item.Payload), "\uFFFD")
		case item.Flags&model.FlagError != 0:
			d.Error = cell.ErrorName(reprisev1.Reason_REASON_DEVICE_ERROR) + ": " + strings.ToValidUTF8(string(item.Payload), "\uFFFD")
		default:
			d.Value = payload(item.Payload, item.Flags&model.FlagJSON != 0)
		}
	}
	return d
}

// payload keeps as raw bytes whatever a device wrongly called JSON.
func payload(content []byte, isJSON bool) *reprisev1.Payload {
	if isJSON && utf8.Valid(content) && json.Valid(content) {
		return &reprisev1.Payload{Value: &reprisev1.Payload_Json{Json: string(content)}}
	}
	return &reprisev1.Payload{Value: &reprisev1.Payload_Raw{Raw: bytes.Clone(content)}}
}

func timestamp(t model.Time) *timestamppb.Timestamp {
	if t == 0 {
		return nil
	}
	return timestamppb.New(time.Unix(0, int64(t)))
}

// source returns the job that had the device, and the command's id there.
func (c *command) source(in model.CellID) origin {
	return cmp.Or(c.borrowed, origin{uint64(in.Job()), c.id})
}
