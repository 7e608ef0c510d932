package trials

import (
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/device/agent"
)

const (
	tallyProvider = "tally"
	tallyDevice   = tallyProvider + "/q0"
)

// tally is a device that remembers the programs of its commands, whatever becomes of its agents and their journal.
type tally struct {
	mu  sync.Mutex
	ran []string
}

func (t *tally) commands() []string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Clone(t.ran)
}

// tallyDriver runs it for one incarnation of an agent.
type tallyDriver struct {
	*tally
	started []*agent.Command
}

func (*tallyDriver) Describe() (provider string, devices []*reprisev1.Device) {
	return tallyProvider, []*reprisev1.Device{{Name: tallyDevice, Domain: reprisev1.Domain_DOMAIN_QUANTUM, Size: 1}}
}

func (*tallyDriver) Acquire(model.Time, *agent.Window) {}
func (*tallyDriver) Release(model.Time, *agent.Window) {}

func (d *tallyDriver) Start(_ model.Time, c *agent.Command) {
	var request struct{ Program string }
	_ = json.Unmarshal([]byte(c.Payload.GetJson()), &request) // One that is malformed counts under no name.
	d.mu.Lock()
	defer d.mu.Unlock()
	d.ran, d.started = append(d.ran, request.Program), append(d.started, c)
}

func (*tallyDriver) Control(model.Time, *reprisev1.ControlDeviceRequest) error {
	return errors.New("this device belongs to a running audit")
}

func (d *tallyDriver) Poll(now model.Time, report agent.Reporter) agent.Progress {
	for _, command := range d.started {
		report.Answer(command, &agent.Result{At: now, Flags: model.FlagLast | model.FlagJSON, Payload: []byte("{}")})
	}
	d.started = nil
	return agent.Progress{Through: now, Next: now + model.Time(10*time.Millisecond)}
}
