package cache

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/core/record"
	"github.com/reprise-grid/reprise/internal/gen/meshpb"
	"github.com/reprise-grid/reprise/internal/platform/actor"
	"github.com/reprise-grid/reprise/internal/platform/actor/simnet"
	"github.com/reprise-grid/reprise/internal/platform/disk"
)

// rig is a node with a store, and an actor that writes one block for each of two cells in every epoch.
type rig struct {
	t     *testing.T
	sim   *simnet.Sim
	node  *simnet.Node
	store *Store
	epoch model.Epoch
}

const blockBytes = 32 << 10

var cells = []model.CellID{model.CellOf(1, 0, 1), model.CellOf(2, 0, 1)}

func blockOf(cell model.CellID, epoch model.Epoch) (model.CellDigest, []byte) {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], uint64(cell)<<32|uint64(epoch))
	records := make([]byte, blockBytes)
	_, _ = rand.NewChaCha8(seed).Read(records)
	return model.CellDigest{Epoch: epoch, Cell: cell, Digest: sha256.Sum256(records)}, records
}

func newRig(t *testing.T, maxDiskBytes int64) *rig {
	r := &rig{t: t, sim: simnet.New(1)}
	r.node = r.sim.Add(model.NodeOf(model.Journal, 1), func(n *simnet.Node) {
		n.Spawn(actor.PortMain, func(env actor.Env) actor.Actor {
			r.store = Start(env, n.Disk(), maxDiskBytes)
			w := r.store.Writer()
			return simnet.Func(func(_ actor.Addr, msg any) {
				for _, epoch := range msg.([]model.Epoch) {
					for _, cell := range cells {
						digest, records := blockOf(cell, epoch)
						w.Add(env, digest, records)
					}
				}
				w.Flush(env)
			})
		})
	})
	return r
}

// write adds that many MiB, at 6.4 MiB a second.
func (r *rig) write(mib int) {
	for range mib << 20 / blockBytes / len(cells) {
		r.epoch++
		r.node.Post(actor.Addr{Node: r.node.ID(), Port: actor.PortMain}, []model.Epoch{r.epoch})
		r.sim.Run(10 * time.Millisecond)
	}
}

// count fetches a cell's blocks, and returns how many are right and how many are wrong.
func (r *rig) count(from, through model.Epoch) (right, wrong int) {
	r.t.Helper()
	var digests []model.CellDigest
	for epoch := from; epoch <= through; epoch++ {
		digest, _ := blockOf(cells[1], epoch)
		digests = append(digests, digest)
	}
	for len(digests) > 0 {
		request := &meshpb.FetchBlocks{Digests: model.AppendDigests(nil, digests...), MaxBytes: 1 << 20}
		answer, _ := r.node.Call(actor.Addr{Node: r.node.ID(), Port: actor.PortTelemetry}, request, 100*time.Millisecond).(*meshpb.Blocks)
		if len(answer.GetBlocks()) == 0 {
			r.t.Fatalf("no answer for epoch %d", digests[0].Epoch)
		}
		if size := len(bytes.Join(answer.Blocks, nil)); size > 1<<20+blockBytes {
			r.t.Fatalf("an answer of %d bytes", size)
		}
		for i, block := range answer.Blocks {
			if sha256.Sum256(block) == digests[i].Digest {
				right++
			} else if len(block) > 0 {
				wrong++
			}
		}
		digests = digests[len(answer.Blocks):]
	}
	return right, wrong
}

func TestOnlyASoundBlockIsRuledOut(t *testing.T) {
	r := newRig(t, 0)
	r.write(4)
	sound, _ := blockOf(cells[1], 1)
	// To the store, a block that differs from the digest beyond its key is a damaged one.
	damaged, records := blockOf(cells[1], 2)
	damaged.Digest[20]++
	probe := record.WithTag(1 << 50)
	request := &meshpb.FetchBlocks{Digests: model.AppendDigests(nil, sound, damaged), MaxBytes: 1 << 20, ProbeField: uint32(probe.Field), ProbeValue: probe.Value}
	answer, _ := r.node.Call(actor.Addr{Node: r.node.ID(), Port: actor.PortTelemetry}, request, 100*time.Millisecond).(*meshpb.Blocks)
	if got := answer.GetBlocks(); len(got) != 2 || string(got[0]) != record.RuledOut || !bytes.Equal(got[1], records) {
		t.Errorf("got %.20q", got)
	}
}

func (r *rig) wantAll(from, through model.Epoch) {
	r.t.Helper()
	if right, _ := r.count(from, through); right != int(through-from+1) {
		r.t.Fatalf("found %d blocks of epochs %d to %d", right, from, through)
	}
}

func (r *rig) wantNone(from, through model.Epoch) {
	r.t.Helper()
	if right, wrong := r.count(from, through); right+wrong != 0 {
		r.t.Fatalf("found %d blocks of epochs %d to %d", right+wrong, from, through)
	}
}

func TestBlocksAreReadableFromMemoryAndDiskAndAfterARestart(t *testing.T) {
	r := newRig(t, 0)
	r.write(4)
	r.epoch++
	r.node.Post(actor.Addr{Node: r.node.ID(), Port: actor.PortMain}, []model.Epoch{r.epoch})
	r.sim.Run(time.Millisecond)
	r.wantAll(1, r.epoch)
	r.wantNone(r.epoch+1, r.epoch+3)

	r.node.Kill()
	r.node.Start()
	r.sim.Run(time.Second)
	r.wantAll(1, r.epoch-1)
	before := r.epoch
	r.write(2)
	r.wantAll(before+1, r.epoch)
}

func TestALargeBlockIsCachedAndNeverChanged(t *testing.T) {
	r := newRig(t, 1<<30)
	for i, size := range []int{pageBytes / 2, pageBytes, 3 * pageBytes} {
		records := bytes.Repeat([]byte{byte(1 + i)}, size)
		digest := model.CellDigest{Epoch: 1, Cell: model.CellOf(model.JobID(3+i), 0, 1), Digest: sha256.Sum256(records)}
		r.write(1)
		r.node.Spawn(actor.PortGrid, func(env actor.Env) actor.Actor {
			r.store.Writer().Add(env, digest, records)
			return simnet.Func(func(actor.Addr, any) {})
		})
		for range 2 { // from memory, and then from the disk
			r.sim.Run(time.Millisecond)
			request := &meshpb.FetchBlocks{Digests: model.AppendDigests(nil, digest), MaxBytes: 1}
			answer, _ := r.node.Call(actor.Addr{Node: r.node.ID(), Port: actor.PortTelemetry}, request, time.Second).(*meshpb.Blocks)
			if len(answer.GetBlocks()) != 1 || sha256.Sum256(answer.Blocks[0]) != digest.Digest {
				t.Fatalf("a block of %d bytes is not in the cache", size)
			}
			r.write(4)
		}
		if sha256.Sum256(records) != digest.Digest {
			t.Fatalf("the cache wrote over a block of %d bytes", size)
		}
	}
	r.wantAll(1, r.epoch)
}

func TestOldestBlocksAreEvicted(t *testing.T) {
	const limit = 8 << 20
	r := newRig(t, limit)
	for range 24 {
		if r.write(1); r.node.Disk().Used() > limit {
			t.Fatalf("the cache takes %d bytes", r.node.Disk().Used())
		}
	}
	r.wantNone(1, r.epoch/2)
	r.wantAll(r.epoch-r.epoch/4, r.epoch)
}

func TestStalledDiskDropsOldBlocksAndServesFreshOnes(t *testing.T) {
	r := newRig(t, 0)
	r.write(2)
	r.node.Disk().SetSpeed(disk.Speed{Access: 20 * time.Second})
	r.write(48)
	r.wantAll(r.epoch-400, r.epoch)
	r.wantNone(100, 200)
	stats := r.store.Stats()
	if held := (int64(r.epoch)*int64(len(cells)) - stats.Written - stats.Dropped) * blockBytes; held > maxUnwrittenBytes+pageBytes {
		t.Fatalf("%d bytes are held in memory", held)
	}

	r.node.Disk().SetSpeed(simnet.HealthyDisk)
	r.sim.Run(2 * time.Minute)
	r.wantAll(1, 32)
	r.wantAll(r.epoch-400, r.epoch)
}

func TestWritersDropWhenTheStoreIsBehind(t *testing.T) {
	r := newRig(t, 0)
	burst := make([]model.Epoch, 2*maxQueuedBytes/blockBytes/len(cells))
	for i := range burst {
		burst[i] = model.Epoch(i + 1)
	}
	r.node.Post(actor.Addr{Node: r.node.ID(), Port: actor.PortMain}, burst)
	r.sim.Run(time.Second)
	if dropped := r.store.Stats().Dropped; dropped < int64(len(burst)) || r.store.queued.Load() != 0 {
		t.Fatalf("dropped %d blocks of a burst of twice the queue; %d bytes are still queued", dropped, r.store.queued.Load())
	}
	r.wantAll(1, 100)
}

func TestFullDiskKeepsRoomForOthers(t *testing.T) {
	const limit, capacity = 16 << 20, 10 << 20
	r := newRig(t, limit)
	r.node.Disk().SetCapacity(capacity)
	r.write(20)
	if used := r.node.Disk().Used(); used > capacity-limit/4 {
		t.Fatalf("the cache takes %d of %d bytes", used, capacity)
	}
	r.wantAll(r.epoch-64, r.epoch)
}

func TestCachingResumesAfterTheDiskFailsOrIsWiped(t *testing.T) {
	for name, harm := range map[string]func(*rig){
		"failed": func(r *rig) {
			r.node.Disk().SetFailure(errors.New("I/O error"))
			r.write(3)
			r.wantNone(1, 16)
			r.node.Disk().SetFailure(nil)
		},
		"wiped": func(r *rig) { r.node.Disk().Wipe() },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 32<<20)
			r.write(3)
			harm(r)
			r.write(2)
			from := r.epoch + 1
			r.write(3)
			r.wantAll(from, r.epoch)
		})
	}
}

func TestDamageCostsOnlyWhatItTouches(t *testing.T) {
	r := newRig(t, 32<<20)
	r.write(8)
	for range 8 {
		r.node.Disk().FlipBit(folder)
	}
	r.node.Kill()
	r.node.Start()
	r.sim.Run(time.Second)
	if right, _ := r.count(1, r.epoch); right == int(r.epoch) || right < int(r.epoch)/2 {
		t.Fatalf("%d of %d blocks are right after 8 flipped bits", right, r.epoch)
	}
}

func TestOnlyJournalNodesMayFetch(t *testing.T) {
	r := newRig(t, 0)
	r.write(1)
	digest, _ := blockOf(cells[0], 1)
	agent := r.sim.Add(model.NodeOf(model.Agent, 1), func(*simnet.Node) {})
	request := &meshpb.FetchBlocks{Digests: model.AppendDigests(nil, digest)}
	if answer := agent.Call(actor.Addr{Node: r.node.ID(), Port: actor.PortTelemetry}, request, time.Second); answer != nil {
		t.Fatal("an agent was sent records")
	}
}
