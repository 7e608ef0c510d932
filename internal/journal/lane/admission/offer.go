package admission

import (
	"bytes"
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

// offer is one as the desk has read it.
type offer struct {
	offerName
	// inputs are those not yet admitted, of which there were so many bytes.
	inputs []byte
	bytes  int
	// epoch is the one that it must wait for.
	epoch model.Epoch
	// sender is the researcher to whom its new sessions are charged.
	sender string

	// It takes its turn in that class and line, as so much work.
	class class
	turn  lineName
	work  int
	// submissions are decoded once, here.
	submissions []*journalpb.Submit

	// request is unset if a repeat cannot be told from another request. repeats have joined it while it waited.
	request requestName
	repeats []offerName

	// line is set while it waits. due says that it then counts in its turns' due.
	line   *line
	due    bool
	heldAt time.Duration
}

type offerName struct {
	from actor.Addr
	id   uint64
}

// A requestName is the same for a request and its repeats, whichever gateway they come through.
type requestName struct {
	owner, what string
	sum         uint64
	// These tell apart two attempts at a submission of which the grid may drop only one.
	bare     bool
	newSince time.Duration
}

// ordered reports whether its sender's later offers must wait behind it. A gateway's belong to different clients, so they need not.
func (n offerName) ordered() bool {
	_, ofLane := n.from.Port.Lane()
	return ofLane || n.from.Node.Role() != model.Journal
}

// classify finds whose an offer is, and what kind of work. Its inputs have been inspected.
func (o *offer) classify(lane model.LaneID) {
	var first model.Input
	_, _ = first.Read(o.inputs) // An empty offer has no kind.
	switch _, ofLane := o.from.Port.Lane(); {
	case lane == model.ControlLane && (ofLane || first.Kind == model.KindCrossing):
		o.class, o.turn = crossings, lineName{sender: o.from}
	case o.ordered():
	case first.Kind == model.KindClient:
		o.class, o.turn = messages, lineName{owner: o.sender}
		for in := range model.Inputs(o.inputs) {
			o.work += o.class.weigh(in)
		}
	case first.Kind == model.KindControl:
		o.readControls()
	}
}

func (o *offer) readControls() {
	var control *journalpb.Control
	count := 0
	for in := range model.Inputs(o.inputs) {
		control = new(journalpb.Control)
		_ = proto.Unmarshal(in.Body, control) // The grid deals with one that is malformed.
		if s := control.GetSubmit(); s != nil {
			o.submissions, o.work = append(o.submissions, s), o.work+Parts(s)
		} else {
			o.work++
		}
		if count++; control.GetCancel() != 0 || control.GetFinish() != 0 {
			o.request = requestName{what: string(in.Body)} // That has its author.
		}
	}
	author := control.GetAuthor()
	o.class, o.turn = changes, lineName{owner: cmp.Or(author.GetActingFor(), author.GetUser()), cancels: control.GetCancel() != 0}
	if len(o.submissions) > 0 {
		s := o.submissions[0]
		o.class, o.turn, o.bytes = starts, lineName{owner: s.Owner}, 2*o.bytes
		if s.RequestId != "" {
			o.request = nameOf(s)
		}
	}
	if count > 1 {
		o.request = requestName{}
	}
}

// nameOf keeps an attempt from joining one that the grid drops: one that lacks its program, or whose claim to be new is much older.
// Claims within a minute of each other are as good, since a gateway renews its claim minutes before the grid would drop it.
func nameOf(s *journalpb.Submit) requestName {
	return requestName{s.Owner, s.RequestId, model.Checksum(s.ProgramHash), s.Program == nil, time.Duration(s.NewSince).Truncate(time.Minute)}
}

// nameMessages is left until they have to wait. The lane's streams know the repeats of those that are admitted.
func (o *offer) nameMessages() {
	if o.class == messages && o.request == (requestName{}) {
		o.request = requestName{owner: o.sender, sum: model.Checksum(o.inputs)}
	}
}

// isRepeatOf confirms what equal names suggest.
func (o *offer) isRepeatOf(first *offer) bool {
	return first != nil && (o.class != messages || bytes.Equal(o.inputs, first.inputs))
}

// answer sends one outcome to an offer and its repeats.
func (o *offer) answer(send func(actor.Addr, proto.Message), reply *meshpb.OfferReply) {
	for _, repeat := range o.repeats {
		same := proto.CloneOf(reply)
		same.Id, same.Repeated = repeat.id, reply.Repeated || o.class == messages
		send(repeat.from, same)
	}
	reply.Id = o.id
	send(o.from, reply)
}

// Parts returns how many cells a submission starts.
func Parts(s *journalpb.Submit) int { return int(min(max(1, s.Spec.GetParts()), model.MaxParts)) }
