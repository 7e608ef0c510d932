package sim

import (
	"flag"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/api/reprisev1"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/journal/lane"
	"github.com/reprise-grid/reprise/internal/platform/actor"
)

var outageLasts = flag.Duration("outage", time.Minute, "how long a lane stays down in the tests of long outages")

const outageEpoch = 40 * time.Millisecond

// pingPong has a part in each of two lanes, which never stop sending to each other.
const pingPong = `
def main(args):
    while True:
        send(pid(1 - part(), 0), "x" * 25000)
        if recv().kind == "finish":
            return
        sleep(0.02)
`

// outage is a calm world with three data lanes, one lane of which is down from laneDiesAt until it returns.
type outage struct {
	*world
	down bool
	// chatted counts the crossings between data lanes that have been offered.
	chatted int
}

func beginOutage(dead model.LaneID, epoch time.Duration) *outage {
	o := &outage{world: threeLanes(true), down: true}
	o.crew, o.segmentBytes, o.tune = 3, 1<<20, func(s *lane.Settings) { s.Epoch = epoch }
	o.drop(func(from, to actor.Addr, msg any) bool {
		offer, _ := msg.(*meshpb.Offer)
		for in := range model.Inputs(offer.GetInputs()) {
			if in.Kind == model.KindCrossing && in.Cell != model.Grid && in.Cell.Lane() != dead {
				o.chatted++
			}
		}
		return o.down && o.net.Now() > laneDiesAt && from.Port == actor.LanePort(dead) && to.Port == from.Port && from.Node != to.Node
	})
	o.start()
	// New jobs pass over a data lane that is down, and none starts without lane 0.
	if o.net.Run(time.Second); dead != model.ControlLane {
		o.net.Run(laneMissedAt)
	}
	o.client.submitProgram(compileUnder(o.rules, "pingPong.star", []byte(pingPong)), &reprisev1.JobSpec{Parts: 2})
	o.client.spared = append(o.client.spared, o.client.jobs[len(o.client.jobs)-1])
	return o
}

func (o *outage) mustChat(t *testing.T, during time.Duration) {
	t.Helper()
	o.net.Run(during - time.Second)
	before := o.chatted
	if o.net.Run(time.Second); o.chatted == before {
		t.Fatalf("after %v, the jobs of the sound lanes stand still", o.net.Now())
	}
}

func (o *outage) end(t *testing.T) {
	t.Helper()
	if o.down, o.healed = false, true; o.settle() {
		o.check()
	}
	if len(o.result.Violations) > 0 {
		t.Error(o.result.Violations)
	}
}

// usage returns the bytes that each actor holds, and those of all disks.
func (o *outage) usage() (memory map[string]int, disks int64) {
	memory = map[string]int{}
	for _, n := range o.machines() {
		free, _ := n.Disk().Free()
		disks += 1<<40 - free
		seen := map[uintptr]bool{}
		for _, port := range n.Ports() {
			if a := n.Actor(port); a != nil {
				memory[fmt.Sprintf("%v %T", n.ID().Role(), a)] += heldBy(reflect.ValueOf(a), seen)
			}
		}
	}
	return memory, disks
}

// heldBy adds up what a value leads to, but for the simulated machine, and the log's own bounded caches.
func heldBy(v reflect.Value, seen map[uintptr]bool) (bytes int) {
	if in := v.Type().PkgPath(); strings.HasSuffix(in, "/simnet") || strings.HasSuffix(in, "/disk") || strings.HasSuffix(in, "/sim") || strings.HasSuffix(in, "/wal") {
		return 0
	}
	switch v.Kind() {
	case reflect.Pointer, reflect.Map, reflect.Slice:
		if v.IsNil() || seen[v.Pointer()] {
			return 0
		}
		seen[v.Pointer()] = true
	default:
	}
	switch v.Kind() {
	case reflect.Interface:
		if !v.IsNil() {
			bytes = heldBy(v.Elem(), seen)
		}
	case reflect.Pointer:
		bytes = int(v.Type().Elem().Size()) + heldBy(v.Elem(), seen)
	case reflect.Struct:
		for i := range v.NumField() {
			bytes += heldBy(v.Field(i), seen)
		}
	case reflect.Map:
		for key, value := range v.Seq2() {
			bytes += int(key.Type().Size()+value.Type().Size()) + heldBy(key, seen) + heldBy(value, seen)
		}
	case reflect.Slice, reflect.Array:
		if v.Kind() == reflect.Slice {
			bytes = v.Len() * int(v.Type().Elem().Size())
		}
		for i := 0; v.Type().Elem().Kind() >= reflect.Array && i < v.Len(); i++ {
			bytes += heldBy(v.Index(i), seen)
		}
	case reflect.String:
		bytes = v.Len()
	default:
	}
	return bytes
}

// Every replica keeps a digest and a balance for each epoch that awaits its hash.
const bytesPerUnchainedEpoch = 40

// Without lane 0 the epoch stays open, so each copy keeps the records of a message, and what that has caused.
const bytesPerOpenMessage = 256

func TestALongOutageCostsLittleMemoryAndDisk(t *testing.T) {
	t.Parallel()
	for _, dead := range []model.LaneID{model.ControlLane, 2} {
		t.Run(fmt.Sprint("lane ", dead), func(t *testing.T) {
			t.Parallel()
			o, third := beginOutage(dead, outageEpoch), *outageLasts/3
			var memory [3]map[string]int
			var disks [3]int64
			for i := range 3 {
				if o.client.patient = true; dead == model.ControlLane {
					o.net.Run(third)
				} else {
					o.mustChat(t, third)
				}
				memory[i], disks[i] = o.usage()
			}
			t.Logf("the disks have %d bytes, and the actors\n%v\n%v", disks, memory[0], memory[2])
			if earlier, later := disks[1]-disks[0], disks[2]-disks[1]; later > earlier*5/4+1<<20 {
				t.Errorf("the disks grew by %d bytes, and then by %d", earlier, later)
			}
			for kind, before := range memory[0] {
				allowed := 1 << 20
				if kind == "journal *lane.Lane" { // Three lanes are up.
					allowed += 3 * o.replicas * bytesPerUnchainedEpoch * int(2*third/outageEpoch)
				}
				if dead == model.ControlLane && kind == "worker *worker.shardCopy" {
					allowed += bytesPerOpenMessage * len(o.workers) * int(2*third/actEvery)
				}
				if grown := memory[2][kind] - before; grown > allowed && !strings.HasSuffix(kind, "cache.front") {
					t.Errorf("%s has grown by %d bytes", kind, grown)
				}
			}
			o.end(t)
		})
	}
}

// The first copy has forgotten what it sent, and the second sends it all again, to a leader that knows nothing.
func TestACopyThatStartsAgainInAnOutageNeedsNoSecondVoiceForWhatIsStamped(t *testing.T) {
	t.Parallel()
	o := beginOutage(2, outageEpoch)
	o.mustChat(t, 8*time.Second)
	o.workers[0].Kill()
	o.workers[1].Kill()
	for _, m := range o.journals {
		m.Kill()
		o.net.Run(time.Second)
		m.Start()
		o.net.Run(2 * time.Second)
	}
	o.workers[1].Start()
	o.mustChat(t, 10*time.Second)
	o.workers[0].Start()
	o.end(t)
}

func TestALaneThatReturnsCatchesUpSoonAndGetsNoJobMeanwhile(t *testing.T) {
	t.Parallel()
	const dead, epochs = 2, 6000
	o := beginOutage(dead, time.Millisecond)
	o.client.patient = true
	o.net.Run(epochs * time.Millisecond)
	var reported, sealed uint64
	var returned time.Duration
	held := true
	o.drop(func(_, to actor.Addr, msg any) bool {
		if r, ok := msg.(*meshpb.LaneReport); ok && r.Lane == dead {
			reported = r.Epoch
		} else if ok {
			sealed = r.Epoch
		}
		return held && to.Port == actor.LanePort(dead) && is[*meshpb.Markers](msg)
	})
	o.down = false
	o.net.Run(4 * time.Second)
	earlier := len(o.client.jobs)
	for range 6 {
		o.client.submitProgram(compileUnder(o.rules, "idler.star", []byte(idler)), &reprisev1.JobSpec{Parts: 1})
	}
	jobs := o.client.jobs[earlier:]
	o.net.Run(time.Second)
	if o.checkAroundLane(dead, jobs, nil); reported == 0 || sealed < reported+epochs {
		t.Fatalf("the lane says that it is at epoch %d of %d", reported, sealed)
	}
	held, returned = false, o.net.Now()
	if o.net.RunUntil(time.Minute, func() bool { return reported+100 > sealed }); o.net.Now()-returned > 2*time.Second {
		t.Errorf("it took %v to catch up", o.net.Now()-returned)
	}
	if len(o.result.Violations) > 0 {
		t.Error(o.result.Violations)
	}
}
