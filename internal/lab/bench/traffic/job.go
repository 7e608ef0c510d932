package traffic

import (
	_ "embed"
	"encoding/json"
	"fmt"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/lab/bench/oracle"
	"github.com/reprise-grid/reprise/internal/lab/bench/workload"
)

//go:embed handler.star
var handler string

// The names under which the handler emits telemetry.
const (
	// StepTelemetry holds the records of one handled message.
	StepTelemetry = "t"
	// TallyTelemetry holds the Tally of one process.
	TallyTelemetry = "tally"
)

// ResultKey returns the key that takes a device's result to its entry process.
func (p *Plan) ResultKey(in Input) uint64 {
	part, key := p.ClientKey(in)
	return key*uint64(p.Layouts[in.Class].AllParts()) + uint64(part)
}

// ClientKey returns the part and key that take a client's message to its entry process.
func (p *Plan) ClientKey(in Input) (part uint32, key uint64) {
	layout := &p.Layouts[in.Class]
	entry, parts := uint64(oracle.EntryProcess(p.Classes[in.Class], in.Sum)/layout.group), uint64(layout.Parts)
	return uint32(entry % parts), entry / parts
}

// WantsReply reports whether the end of the input's route replies.
func (p *Plan) WantsReply(in Input) bool {
	return in.Sampled || !in.Timeout && p.Classes[in.Class].Shape == workload.Loop
}

// EndReplies returns how many replies end the input's route.
func (p *Plan) EndReplies(in Input) int {
	if c := p.Classes[in.Class]; c.Shape == workload.Wide && !in.Noisy {
		return c.Fanout
	}
	return 1
}

var policies = map[string]reprisev1.OnFault{
	workload.Retry:      reprisev1.OnFault_ON_FAULT_RETRY,
	workload.Abort:      reprisev1.OnFault_ON_FAULT_ABORT,
	workload.AbortOwner: reprisev1.OnFault_ON_FAULT_ABORT_OWNER,
}

// Submission returns the request for a job in a slot.
func (p *Plan) Submission(class, slot int) (*reprisev1.SubmitRequest, error) {
	c, layout := p.Classes[class], p.Layouts[class]
	spec := &reprisev1.JobSpec{
		Name: fmt.Sprintf("%s-%d", p.ClassName(class), slot), Group: fmt.Sprintf("%s-%d", p.Run, class),
		Parts: uint32(layout.AllParts()), OnFault: policies[c.OnFault], Millicores: 1000, MemoryMib: layout.memoryMiB,
	}
	domains, devices, link, servers := []string{}, []string{}, "", 0
	for _, pool := range c.Pools {
		domains = append(domains, pool.Domain)
	}
	for _, device := range p.SlotDevices(class, slot) {
		devices = append(devices, p.DeviceName(device))
	}
	if c.Shape == workload.Service {
		spec.Serves, spec.Allow = p.serviceName(slot), []string{"*"}
	}
	if c.Linked {
		link, servers = p.serviceName(slot%p.Service().Jobs), p.Service().Processes
		spec.Links = []string{link}
	}
	args, err := json.Marshal(map[string]any{
		"shape": c.Shape, "processes": c.Processes, "parts": layout.Parts, "group": layout.group, "fanout": c.Fanout, "work": c.Work,
		"message_words": c.MessageBytes / 8, "state_words": c.StateBytes / 8, "telemetry": c.Telemetry,
		"sampled_bit": p.SampledBit(), "link": link, "service_processes": servers,
		"domains": domains, "devices": devices, "window_ms": c.WindowMS, "reservations": c.Reservations,
	})
	spec.ArgsJson = string(args)
	return &reprisev1.SubmitRequest{Filename: "handler.star", Source: handler, Spec: spec}, err
}

func (p *Plan) serviceName(slot int) string { return fmt.Sprintf("%s-service-%d", p.Run, slot) }

// Tally is what a job's processes report, summed. Each field is the bits of a wrapping word.
type Tally struct {
	// Count, Digest and Chain are as workloads/FORMAT.md defines them. A terminated job has no Digest.
	Count, Digest, Chain int64
	// Inputs, Proof and Timeouts are as in Totals.
	Inputs, Proof, Timeouts int64
	// Told counts fault notices, and Crossed the messages that went to another part.
	Told, Crossed int64
}

// ParseTally reads the result of a finished job.
func ParseTally(result *reprisev1.Payload) (Tally, error) {
	var t Tally
	err := json.Unmarshal([]byte(result.GetJson()), &t)
	return t, err
}

// ReadTally reads the TallyTelemetry of one process.
func ReadTally(ints []int64) (t Tally, _ error) {
	fields := t.fields()
	if len(ints) != len(fields) {
		return t, fmt.Errorf("a tally has %d words, not %d", len(ints), len(fields))
	}
	for i, field := range fields {
		*field = ints[i]
	}
	return t, nil
}

func (t *Tally) fields() [8]*int64 {
	return [...]*int64{&t.Count, &t.Digest, &t.Chain, &t.Inputs, &t.Proof, &t.Timeouts, &t.Told, &t.Crossed}
}

// Add adds another tally.
func (t *Tally) Add(other Tally) {
	others := other.fields()
	for i, field := range t.fields() {
		*field += *others[i]
	}
}

// Totals returns the inputs that the job says it handled.
func (t Tally) Totals() Totals {
	return Totals{Inputs: uint64(t.Inputs), Timeouts: uint64(t.Timeouts), Proof: uint64(t.Proof), Messages: uint64(t.Count)}
}
