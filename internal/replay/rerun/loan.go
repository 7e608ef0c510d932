package rerun

import (
	"cmp"
	"crypto/sha256"
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/reprise-grid/reprise/internal/core/cell"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

const (
	// A loan of up to submittedBytes is part of its submission, and so passes through the grid, which all jobs share.
	submittedBytes = 256 << 10
	// instalmentBytes is little enough that an input behind one in its lane barely waits.
	instalmentBytes = 512 << 10
	// An outcome takes about that much besides its items: when it is sent, and in a cell.
	sentOutcomeBytes, heldOutcomeBytes = 80, 384
)

// Loan is the outcomes that a rerun took, for a job that is to continue from them.
type Loan struct {
	// Submitted goes with the job's submission. It holds the outcomes, or announces their instalments.
	Submitted *journalpb.Loan
	Outcomes  int
	// PartBytes is the most memory that one part needs for its instalments.
	PartBytes int

	// parts is nil if there are no instalments.
	parts [][]*dealing
}

// Loan returns the outcomes that the program took.
func (r Result) Loan() *Loan {
	l := &Loan{Submitted: new(journalpb.Loan)}
	for _, d := range r.taken {
		if d.measured && !d.booking {
			l.Outcomes++
		}
	}
	for piece := range pieces(r.taken, submittedBytes) {
		if len(l.Submitted.Outcomes) > 0 {
			l.announce(r.taken, r.parts)
			break
		}
		l.Submitted = piece
	}
	return l
}

func (l *Loan) announce(taken []*dealing, parts int) {
	l.parts = make([][]*dealing, parts)
	for _, o := range taken {
		l.parts[o.cell.Part()] = append(l.parts[o.cell.Part()], o)
	}
	l.Submitted = &journalpb.Loan{Instalments: make([]uint32, len(l.parts))}
	print := xxhash.New()
	for part, outcomes := range l.parts {
		held := 0
		for _, o := range outcomes {
			if o.stream != 0 {
				held += cell.LentStreamBytes
			} else {
				held += heldOutcomeBytes
			}
		}
		for piece := range pieces(outcomes, instalmentBytes) {
			size, _ := print.Write(model.Marshal(piece))
			held += size
			l.Submitted.Instalments[part]++
		}
		l.PartBytes = max(l.PartBytes, held)
		l.Submitted.Instalments[part]++ // the empty one that lets it run
	}
	l.Submitted.Print = int64(print.Sum64())
}

// Instalments yields the inputs that must follow the submission, for the job that it has become.
// The parts take turns, so that none waits long for its next. Each one's last is empty, and lets it run, so those come together.
// Each batch must be saved before the next is offered.
func (l *Loan) Instalments(job model.JobID, lanes int, start model.Epoch) iter.Seq[[]*model.Input] {
	instalment := func(part int, number uint64, payload []byte) *model.Input {
		item := model.Item{Key: number, Tag: l.Submitted.Print, Payload: payload}
		return &model.Input{
			Kind: model.KindClient, Cell: model.CellOf(job, part, lanes), Source: cell.LoanSource,
			Seq: number, Prev: number - 1, Epoch: start, Body: item.Append(nil),
		}
	}
	return func(yield func([]*model.Input) bool) {
		nexts, rounds := make([]func() (*journalpb.Loan, bool), len(l.parts)), uint64(0)
		for part, outcomes := range l.parts {
			next, stop := iter.Pull(pieces(outcomes, instalmentBytes))
			defer stop()
			nexts[part], rounds = next, max(rounds, uint64(l.Submitted.Instalments[part]))
		}
		for number := uint64(1); number < rounds; number++ {
			for part, next := range nexts {
				if piece, more := next(); more && !yield([]*model.Input{instalment(part, number, model.Marshal(piece))}) {
					return
				}
			}
		}
		var last []*model.Input
		for part := range l.parts {
			last = append(last, instalment(part, uint64(l.Submitted.Instalments[part]), nil))
		}
		if len(last) > 0 {
			yield(last)
		}
	}
}

// pieces yields outcomes in loans of about a size, each of which adds to those before.
func pieces(taken []*dealing, size int) iter.Seq[*journalpb.Loan] {
	return func(yield func(*journalpb.Loan) bool) {
		piece, room, numbers := new(journalpb.Loan), size, map[string]uint32{"": 0}
		for _, d := range taken {
			o := &journalpb.Loan_Outcome{
				Part: uint32(d.cell.Part()), Job: uint64(d.cell.Job()), Device: d.device.name, Domain: d.device.domain,
				Process: d.process, Rank: d.rank, Failure: d.failure, Booking: d.booking, Stream: d.stream,
			}
			if d.needs != nil && d.device.name != "" {
				o.Request = model.Marshal(d.needs)
				room -= len(o.Request)
			}
			c := cmp.Or(d.outcome, new(command))
			if c.request != "" {
				from, request := c.source(d.cell), sha256.Sum256([]byte(c.request))
				o.Job, o.Command, o.Request = from.job, from.command, request[:]
			}
			if _, listed := numbers[c.settings]; !listed {
				numbers[c.settings], room = uint32(len(numbers)), room-len(c.settings)
				piece.Settings = append(piece.Settings, payload([]byte(c.settings), true).GetJson())
			}
			o.Settings = numbers[c.settings]
			for items := slices.Concat(c.streamed, c.outcome); len(items) > 0 || o.Job != 0; o = (&journalpb.Loan_Outcome{Part: o.Part}) {
				if room <= 0 && len(piece.Outcomes) > 0 {
					if !yield(piece) {
						return
					}
					piece, room = new(journalpb.Loan), size
				}
				n := min(len(items), size)
				o.Items, items, room = items[:n], items[n:], room-n-sentOutcomeBytes
				piece.Outcomes = append(piece.Outcomes, o)
			}
		}
		if len(piece.Outcomes) > 0 {
			yield(piece)
		}
	}
}
