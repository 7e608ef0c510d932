// Package traffic is what the generator and the checker agree on: how a job is
// laid out in parts, and what each input holds. An input is a function of the
// seed and its tag, so nothing has to be remembered about it.
package traffic

import (
	"encoding/binary"
	"fmt"
	"math/bits"

	"github.com/reprise-grid/reprise/internal/lab/bench/oracle"
	"github.com/reprise-grid/reprise/internal/lab/bench/workload"
)

// SampleEvery is how many inputs there are for each whose waits are measured.
const SampleEvery = 64

// Plan is a workload with its sources numbered and its jobs laid out.
//
// A source is a device, or after the devices, the clients of a class. From its
// highest bits down, a tag holds the input's number and source, whether it is
// sampled, and a route position.
type Plan struct {
	*workload.Workload
	// Run sets this run's names apart from those of others on the same cluster.
	Run     string
	Devices []workload.Device
	// Layouts has one entry for each class.
	Layouts []Layout

	sources      []source
	positionBits int
}

type source struct {
	class, words int
	// timeouts and noise are shares of 1<<shareBits.
	timeouts, noise uint64
}

const shareBits = 28

// NewPlan lays out a valid workload.
func NewPlan(w *workload.Workload, run string) *Plan {
	p := &Plan{Workload: w, Run: run, Devices: w.Devices()}
	for _, d := range p.Devices {
		p.sources = append(p.sources, source{
			class: d.Class, words: d.Pool.ResultBytes / 8,
			timeouts: uint64(d.Pool.Timeouts * (1 << shareBits)), noise: uint64(d.Pool.Noise * (1 << shareBits)),
		})
	}
	for class, c := range w.Classes {
		p.sources = append(p.sources, source{class: class, words: c.MessageBytes / 8})
		p.Layouts = append(p.Layouts, layOut(w, c))
		p.positionBits = max(p.positionBits, bits.Len(uint(oracle.Onward+2*c.Fanout-1)))
	}
	return p
}

// ProviderName returns the name of a provider.
func (p *Plan) ProviderName(provider int) string { return fmt.Sprintf("%s-%d", p.Run, provider) }

// DeviceName returns the name of a device.
func (p *Plan) DeviceName(device int) string {
	return fmt.Sprintf("%s/d%d", p.ProviderName(p.Devices[device].Provider), device)
}

// ClientSource returns the source of a class's client messages.
func (p *Plan) ClientSource(class int) int { return len(p.Devices) + class }

// SampledBit is set in the tags of sampled inputs. The bits below it hold the position.
func (p *Plan) SampledBit() int64 { return 1 << p.positionBits }

// Split separates a message's tag into its input's tag and its route position.
func (p *Plan) Split(tag int64) (input int64, position int) {
	mask := p.SampledBit() - 1
	return tag &^ mask, int(tag & mask)
}

// Input is a device result, a timeout in its place, or a client message.
type Input struct {
	Tag   int64
	Class int
	// Sum is the sum of the payload's words.
	Sum                     uint64
	Sampled, Noisy, Timeout bool
	// FromClient is set for a client's message, and not for a device's result.
	FromClient bool
}

// Make returns a source's input with that number, which counts from 1, and appends its payload to buf.
func (p *Plan) Make(from int, number uint64, buf []byte) (Input, []byte) {
	s := &p.sources[from]
	id := number*uint64(len(p.sources)) + uint64(from)
	draw := oracle.Mix(p.Seed ^ oracle.Mix(id))
	in := Input{Tag: int64(id) << (p.positionBits + 1), Class: s.class, FromClient: from >= len(p.Devices)}
	if in.Timeout = draw>>(64-shareBits) < s.timeouts; in.Timeout {
		return in, buf
	}
	in.Noisy = draw>>8&(1<<shareBits-1) < s.noise
	if in.Sampled = draw%SampleEvery == 0; in.Sampled {
		in.Tag |= p.SampledBit()
	}
	for i := range uint64(s.words) {
		word := oracle.Mix(draw + i)
		in.Sum += word
		buf = binary.LittleEndian.AppendUint64(buf, word)
	}
	return in, buf
}

// Remake returns the input that a message's tag belongs to, or false if Make gives no such tag.
func (p *Plan) Remake(tag int64) (Input, bool) {
	tag, _ = p.Split(tag)
	id, sources := uint64(tag)>>(p.positionBits+1), uint64(len(p.sources))
	var scratch [1024]byte
	in, _ := p.Make(int(id%sources), id/sources, scratch[:0])
	return in, id >= sources && in.Tag == tag
}

// Messages returns how many messages an input causes inside its own job, and at a service.
func (p *Plan) Messages(in Input) (inside, atService uint64) {
	switch c := p.Classes[in.Class]; {
	case in.Timeout:
		return 0, 0
	case in.Noisy:
		return 1, 0
	case c.Linked:
		return uint64(c.RouteMessages()), 1
	default:
		return uint64(c.RouteMessages()), 0
	}
}

// Totals sum up a set of inputs. Payloads are random, so a lost, repeated or
// changed input gives another Proof, except with a chance of about 2^-64.
type Totals struct {
	Inputs, Timeouts uint64
	// Proof is the sum of all the payloads' words.
	Proof uint64
	// Messages is how many the inputs cause inside their job.
	Messages uint64
}

// Enter adds one input to totals.
func (p *Plan) Enter(l *Totals, in Input) {
	if in.Timeout {
		l.Timeouts++
		return
	}
	inside, _ := p.Messages(in)
	l.Add(Totals{Inputs: 1, Proof: in.Sum, Messages: inside})
}

// Add adds another set of inputs.
func (l *Totals) Add(other Totals) {
	l.Inputs += other.Inputs
	l.Timeouts += other.Timeouts
	l.Proof += other.Proof
	l.Messages += other.Messages
}
