package debugger

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/vm"
	"github.com/reprise-grid/reprise/internal/platform/format"
	script "github.com/reprise-grid/reprise/internal/script/record"
)

const (
	maxValueBytes  = 256
	maxRecordBytes = 64 << 10
	// shownNumbers is how many elements of an array of telemetry are written out.
	shownNumbers = 6
)

func kindField(r *reprisev1.Record) protoreflect.FieldDescriptor {
	m := r.ProtoReflect()
	return m.WhichOneof(m.Descriptor().Oneofs().Get(0))
}

// content returns the message that a record holds.
func content(r *reprisev1.Record) protoreflect.Message {
	return r.ProtoReflect().Get(kindField(r)).Message()
}

func abbreviate(text string) string {
	if len(text) > maxValueBytes {
		return strings.ToValidUTF8(text[:maxValueBytes], "") + "..."
	}
	return validText(text)
}

// validText makes text that a program chose fit for a protobuf string.
func validText(text string) string { return strings.ToValidUTF8(text, "\ufffd") }

func payloadText(p *reprisev1.Payload) string {
	if raw := p.GetRaw(); raw != nil {
		return "b" + strconv.Quote(string(raw))
	}
	return validText(cmp.Or(vm.PlainFloats(p.GetJson()), "None"))
}

// ProcessName writes a pid as a number in part 0, and otherwise as PART.N.
func ProcessName(pid uint64) string {
	if partOfPID(pid) == 0 {
		return strconv.FormatUint(pid, 10)
	}
	return fmt.Sprintf("%d.%d", partOfPID(pid), uint32(pid))
}

// because adds a reason, if there is one.
func because(text string, reason reprisev1.Reason) string {
	if reason == reprisev1.Reason_REASON_UNSPECIFIED {
		return text
	}
	return text + " (" + format.Name(reason) + ")"
}

// with adds a phrase, unless its value is zero.
func with[T comparable](text, format string, value T) string {
	if value == *new(T) {
		return text
	}
	return text + fmt.Sprintf(format, value)
}

func recordEvent(at spot, r *reprisev1.Record, value string) *reprisev1.Event {
	value = validText(value)
	event := &reprisev1.Event{Epoch: uint64(at.Epoch), Kind: string(kindField(r).Name()), Text: describe(r, value), Place: at.place(), Value: value}
	if proto.Size(r) <= maxRecordBytes {
		event.Record = r
	}
	return event
}

// describe puts a cell's record into words. value is the content of its message, if known.
func describe(r *reprisev1.Record, value string) string {
	switch kind := r.Kind.(type) {
	case *reprisev1.Record_Delivery:
		d := kind.Delivery
		text := because(fmt.Sprintf("process %s took %s", ProcessName(d.Process), describeMessage(d.Kind, d.Sender, d.Tag, d.Command)), d.Error)
		if d.Noisy {
			text += " (noisy)"
		}
		return with(text, ": %s", value)
	case *reprisev1.Record_Rejection:
		j := kind.Rejection
		text := fmt.Sprintf("%s, for process %s, was rejected", describeMessage(j.Kind, j.Sender, j.Tag, j.Command), ProcessName(j.Process))
		return with(because(text, j.Reason), ": %s", value)
	case *reprisev1.Record_Telemetry:
		t := kind.Telemetry
		if text := script.Describe(t); text != "" {
			return text
		}
		return fmt.Sprintf("process %s emitted %s = %s", ProcessName(t.Process), t.Name, describeTelemetry(t))
	case *reprisev1.Record_Sent:
		return describeSent(kind.Sent)
	case *reprisev1.Record_Reservation:
		return describeReservation(kind.Reservation)
	case *reprisev1.Record_Escalation:
		return describeEscalation(kind.Escalation)
	case *reprisev1.Record_Process:
		p := kind.Process
		text := with("process "+ProcessName(p.Process), " (%s)", p.Name)
		if p.Kind == reprisev1.ProcessEvent_KIND_EXITED {
			return text + " exited"
		}
		return fmt.Sprintf("%s was spawned in the %s domain by process %s", text, format.Name(p.Domain), ProcessName(p.Parent))
	case *reprisev1.Record_Settings:
		s := kind.Settings
		return fmt.Sprintf("%s had these settings in reservation %d: %s", s.Device, s.Reservation, payloadText(s.Value))
	case *reprisev1.Record_Borrowed:
		b := kind.Borrowed
		return fmt.Sprintf("command %d borrowed the outcome of command %d of job %d", b.Command, b.FromCommand, b.FromJob)
	case *reprisev1.Record_Job:
		return describeJob(kind.Job)
	}
	return string(kindField(r).Name())
}

func describeMessage(kind reprisev1.MessageKind, sender uint64, tag int64, command uint64) string {
	var text string
	switch kind {
	case reprisev1.MessageKind_MESSAGE_KIND_MESSAGE:
		text = "a message from process " + ProcessName(sender)
	case reprisev1.MessageKind_MESSAGE_KIND_CLIENT:
		text = "a client's message"
	case reprisev1.MessageKind_MESSAGE_KIND_CALL:
		text = with("a call", " from job %d", sender)
	case reprisev1.MessageKind_MESSAGE_KIND_ANSWER:
		text = with("an answer", " from job %d", sender)
	case reprisev1.MessageKind_MESSAGE_KIND_FAULT:
		text = fmt.Sprintf("the notice of fault %d", sender)
	case reprisev1.MessageKind_MESSAGE_KIND_FINISH:
		text = "the notice to finish"
	case reprisev1.MessageKind_MESSAGE_KIND_WINDOW:
		text = fmt.Sprintf("the notice that reservation %d is over", sender)
	case reprisev1.MessageKind_MESSAGE_KIND_EXIT:
		text = "the exit of process " + ProcessName(sender)
	default:
		if command != 0 {
			return fmt.Sprintf("the outcome of command %d in reservation %d", command, sender)
		}
		text = fmt.Sprintf("a %s in reservation %d", format.Name(kind), sender)
	}
	return with(text, " with tag %d", tag)
}

func numbersOf(t *reprisev1.Telemetry) (count int, text func(int) string) {
	if len(t.Ints) > 0 {
		return len(t.Ints), func(i int) string { return strconv.FormatInt(t.Ints[i], 10) }
	}
	return len(t.Floats), func(i int) string { return strconv.FormatFloat(t.Floats[i], 'g', -1, 64) }
}

func describeTelemetry(t *reprisev1.Telemetry) string {
	count, number := numbersOf(t)
	if count == 0 {
		return payloadText(t.Value)
	}
	var shown []string
	for i := range min(count, shownNumbers) {
		shown = append(shown, number(i))
	}
	return with(strings.Join(shown, ", "), " and %d more", count-len(shown))
}

func describeSent(s *reprisev1.Sent) string {
	switch to := s.To.(type) {
	case *reprisev1.Sent_Reservation:
		return fmt.Sprintf("command %d was sent in reservation %d (content %08x)", s.Tag, to.Reservation, uint32(s.Fingerprint))
	case *reprisev1.Sent_Address:
		return with("a reply was sent", " with tag %d", s.Tag) + ": " + payloadText(s.Payload)
	}
	if s.GetCell() == 0 {
		return "a request was sent to the grid"
	}
	return fmt.Sprintf("it was sent to %v", model.CellID(s.GetCell()))
}

func describeReservation(e *reprisev1.ReservationEvent) string {
	text := with(fmt.Sprintf("reservation %d", e.Id), " on %s", e.Device)
	switch e.Kind {
	case reprisev1.ReservationEvent_KIND_GRANTED:
		text += fmt.Sprintf(" was granted for %v", time.Duration(e.End-e.Start))
		if e.Borrowed {
			text += " of freed time"
		}
	case reprisev1.ReservationEvent_KIND_STAND_IN:
		text += " got a stand-in, for borrowed outcomes"
	case reprisev1.ReservationEvent_KIND_MOVED:
		text += " was moved earlier"
	case reprisev1.ReservationEvent_KIND_WAITING:
		text += " had to wait for the device"
	case reprisev1.ReservationEvent_KIND_ENDED:
		text += " ran its time"
	default:
		text += " was " + format.Name(e.Kind)
	}
	return because(with(text, " under fault %d", e.Fault), e.Reason)
}

func describeEscalation(e *reprisev1.Escalation) string {
	text := "process " + ProcessName(e.Process)
	if e.Error != "" {
		text += " failed and"
	}
	switch e.Action {
	case reprisev1.Action_ACTION_UNSPECIFIED:
		text += " went back to before the call"
	case reprisev1.Action_ACTION_NOTIFY:
		text += fmt.Sprintf(" was told of fault %d", e.Fault)
	case reprisev1.Action_ACTION_RESTART:
		text += fmt.Sprintf(" was restarted by supervisor %d", e.Supervisor)
	default:
		text = with(text+" was terminated", " by fault %d", e.Fault)
	}
	return with(because(text, e.Reason), "\n%s", e.Error)
}

func describeJob(e *reprisev1.JobEvent) string {
	text := fmt.Sprintf("job %d ", e.Job)
	if e.Setback != reprisev1.Setback_SETBACK_UNSPECIFIED {
		return text + "was " + format.Name(e.Setback)
	}
	switch e.State {
	case reprisev1.JobState_JOB_STATE_RUNNING:
		return text + "started"
	case reprisev1.JobState_JOB_STATE_FINISHING:
		return text + "began to finish"
	case reprisev1.JobState_JOB_STATE_SUCCEEDED:
		return text + "succeeded with " + payloadText(e.Result)
	case reprisev1.JobState_JOB_STATE_CANCELLED:
		return with(text+"was cancelled", " by %s", format.Author(e.Author))
	case reprisev1.JobState_JOB_STATE_TERMINATED:
		text = with(text+"was terminated", " by fault %d", e.Fault)
	default:
		text += format.Name(e.State)
	}
	return because(text, e.Reason)
}

func describeItem(in *model.Input, item *model.Item) string {
	payload := &reprisev1.Payload{Value: &reprisev1.Payload_Raw{Raw: item.Payload}}
	if item.Flags&(model.FlagJSON|model.FlagError) != 0 {
		payload.Value = &reprisev1.Payload_Json{Json: string(item.Payload)}
	}
	if in.Kind == model.KindClient {
		return with(fmt.Sprintf("a client sent message %d of its session", in.Seq), ", with tag %d", item.Tag) + ": " + payloadText(payload)
	}
	if id, ok := item.Settings(); ok {
		return fmt.Sprintf("%v reported the settings of reservation %d", model.SourceNode(in.Source), id)
	}
	what := with(fmt.Sprintf("reservation %d", item.Reservation), ", for its command number %d", item.Command)
	switch agent := model.SourceNode(in.Source); {
	case item.Flags&model.FlagClosed != 0:
		return fmt.Sprintf("%v closed the window of %s", agent, what)
	case item.Flags&model.FlagTimeout != 0:
		return fmt.Sprintf("%v reported a timeout in %s", agent, what)
	case item.Flags&model.FlagError != 0:
		return fmt.Sprintf("%v reported an error in %s: %s", agent, what, payloadText(payload))
	default:
		return fmt.Sprintf("%v reported a result in %s: %s", agent, what, payloadText(payload))
	}
}
