package historytest

import (
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// CheckpointEvery is the number of epochs between a script's checkpoints, and so in its segments.
const CheckpointEvery = 25

// Script is a lane of random inputs, laid out as a real lane would lay them out.
// No machine could run it.
type Script struct {
	Lane    model.LaneID
	Entries [][]byte
	// Inputs holds by epoch what the lane's machines see.
	Inputs  map[model.Epoch][]model.Input
	Digests []model.CellDigest
	// Hashes holds those of the epochs from 1, in the control lane.
	Hashes []model.Hash
	// Checkpoints holds by shard and epoch the states that were uploaded in full.
	Checkpoints []map[model.Epoch][]byte

	random    *rand.Rand
	bodyBytes int
	semantics uint32
	entry     []byte
	verified  model.Epoch
	resume    uint64
	// chunks wait for their turn, in order within each upload.
	chunks [][]model.Input
}

// TimeOf returns the time of an epoch's seal in every script.
func TimeOf(epoch model.Epoch) model.Time { return model.Time(time.Hour) + model.Time(epoch)*1e7 }

// NewScript writes the epochs from after+1 through last, and verifies them all.
// Inputs have bodies of up to bodyBytes.
func NewScript(seed uint64, lane model.LaneID, after, last model.Epoch, bodyBytes int) *Script {
	return newScript(1, seed, lane, after, 0, last, bodyBytes)
}

// NewScriptUnder is NewScript for a lane from epoch 1, under a semantics version other than 1.
func NewScriptUnder(semantics uint32, seed uint64, lane model.LaneID, last model.Epoch, bodyBytes int) *Script {
	return newScript(semantics, seed, lane, 0, 0, last, bodyBytes)
}

// NewForkedScript is the same as NewScript through the epoch shared, and then has other inputs, as after an accepted loss.
func NewForkedScript(seed uint64, lane model.LaneID, shared, last model.Epoch, bodyBytes int) *Script {
	return newScript(1, seed, lane, 0, shared+1, last, bodyBytes)
}

func newScript(semantics uint32, seed uint64, lane model.LaneID, after, forkAt, last model.Epoch, bodyBytes int) *Script {
	s := &Script{
		Lane: lane, Inputs: map[model.Epoch][]model.Input{}, verified: after,
		random: rand.New(rand.NewPCG(seed, uint64(lane))), bodyBytes: bodyBytes, semantics: semantics,
	}
	for range lane.Shards() {
		s.Checkpoints = append(s.Checkpoints, map[model.Epoch][]byte{})
	}
	s.endEntry()
	for epoch := after + 1; epoch <= last+1; epoch++ {
		if epoch == forkAt {
			s.random = rand.New(rand.NewPCG(^seed, uint64(lane)))
		}
		s.writeEpoch(epoch)
	}
	s.verify(last)
	for len(s.chunks) > 0 {
		s.uploadOne()
	}
	s.endEntry()
	return s
}

// Cell returns the lane's cell for a job. A job has inputs in the 40 epochs from twice its id.
func (s *Script) Cell(job model.JobID) model.CellID {
	if s.Lane == model.ControlLane {
		return model.Grid
	}
	return model.CellOf(job, 0, 1)&^model.MaxLanes | model.CellID(s.Lane)
}

func (s *Script) endEntry() { s.Entries, s.entry = append(s.Entries, s.entry), nil }

func (s *Script) bytes(size int) []byte {
	data := make([]byte, size)
	for i := range data {
		data[i] = byte(s.random.Uint32())
	}
	return data
}

func (s *Script) add(epoch model.Epoch, in model.Input) {
	s.entry, s.Inputs[epoch] = in.Append(s.entry), append(s.Inputs[epoch], in)
}

func (s *Script) record(kind model.Kind, msg proto.Message) {
	s.entry = (&model.Input{Kind: kind, Body: model.Marshal(msg)}).Append(s.entry)
}

func (s *Script) liveJob(epoch model.Epoch) model.JobID {
	return model.JobID(max(int(epoch)/2-s.random.IntN(20), 1))
}

func (s *Script) writeEpoch(epoch model.Epoch) {
	seal := model.Seal{Epoch: epoch, Time: TimeOf(epoch), Lanes: 1, Semantics: s.semantics, Checkpoint: epoch%CheckpointEvery == 0}
	s.endEntry()
	inputEpoch, kinds := epoch, []model.Kind{model.KindResults, model.KindClient, model.KindCrossing}
	if s.Lane == model.ControlLane {
		s.add(epoch, seal.Input(model.KindSeal))
		if inputEpoch, kinds = epoch+1, []model.Kind{model.KindControl, model.KindCrossing}; seal.Checkpoint {
			s.startUploads(epoch)
		}
	} else {
		s.add(epoch, seal.Input(model.KindMarker))
		s.add(epoch, model.Input{Kind: model.KindDecision, Cell: s.Cell(s.liveJob(epoch)), Epoch: epoch, Body: s.bytes(9)})
		if epoch%CheckpointEvery == 1 && epoch > 1 {
			s.startUploads(epoch - 1)
		}
	}
	for range s.random.IntN(24) {
		switch s.random.IntN(12) {
		case 0, 1, 2, 3:
			s.endEntry()
		case 4:
			s.verify(epoch - 1)
		case 5, 6:
			s.uploadOne()
			s.uploadOne()
		default:
			in := model.Input{
				Kind: kinds[s.random.IntN(len(kinds))], Cell: s.Cell(s.liveJob(epoch)), Source: uint64(model.CellOf(s.liveJob(epoch), 0, 1)),
				Seq: s.random.Uint64N(1 << 30), Epoch: epoch, Body: s.bytes(1 + s.random.IntN(s.bodyBytes)),
			}
			if in.Kind == model.KindCrossing {
				in.Check = model.Checksum(in.Body)
			}
			s.add(inputEpoch, in)
		}
	}
}

// verify saves the digests, and in the control lane the hashes, through an epoch.
func (s *Script) verify(through model.Epoch) {
	if through <= s.verified {
		return
	}
	first, hashed := len(s.Digests), len(s.Hashes)
	for epoch := s.verified + 1; epoch <= through; epoch++ {
		for job := model.JobID(max(int(epoch)/2-19, 1)); job <= model.JobID(epoch/2); job++ {
			if s.random.IntN(4) == 0 {
				s.Digests = append(s.Digests, model.CellDigest{Epoch: epoch, Cell: s.Cell(job), Digest: model.Hash(s.bytes(32))})
				s.Digests[len(s.Digests)-1].Contents = uint64(epoch) / 7 % 3
				if s.Lane == model.ControlLane {
					break
				}
			}
		}
		if s.Lane == model.ControlLane {
			s.Hashes = append(s.Hashes, model.Hash(s.bytes(32)))
		}
	}
	s.record(model.KindDigests, &journalpb.Digests{
		FromEpoch: uint64(s.verified + 1), ThroughEpoch: uint64(through), Cells: model.AppendDigests(nil, s.Digests[first:]...),
	})
	if s.Lane == model.ControlLane {
		s.record(model.KindHashes, &journalpb.Hashes{FromEpoch: uint64(s.verified + 1), Hashes: model.JoinHashes(s.Hashes[hashed:])})
	}
	s.verified = through
}

// startUploads queues each shard's checkpoint. At every third, the last shard abandons its own.
func (s *Script) startUploads(epoch model.Epoch) {
	for len(s.chunks) > 0 {
		s.uploadOne()
	}
	s.resume = uint64(len(s.Entries)) + 1
	for shard := range s.Checkpoints {
		state := fmt.Appendf(s.bytes(20), "shard %d at %d", shard, epoch)
		data := model.Marshal(&journalpb.ShardCheckpoint{State: state})
		var upload []model.Input
		for seq, part := range [][]byte{data[:10], data[10:]} {
			chunk := &journalpb.Chunk{Shard: uint32(shard), Epoch: uint64(epoch), Total: 2, ResumeIndex: s.resume, Data: part}
			upload = append(upload, model.Input{Kind: model.KindChunk, Source: uint64(epoch)<<8 | uint64(shard), Seq: uint64(seq + 1), Body: model.Marshal(chunk)})
		}
		if epoch%(3*CheckpointEvery) == 0 && shard == model.ShardsPerLane-1 {
			upload = upload[:1]
		} else {
			s.Checkpoints[shard][epoch] = state
		}
		s.chunks = append(s.chunks, upload)
	}
}

func (s *Script) uploadOne() {
	if len(s.chunks) == 0 {
		return
	}
	i := s.random.IntN(len(s.chunks))
	s.entry = s.chunks[i][0].Append(s.entry)
	if s.chunks[i] = s.chunks[i][1:]; len(s.chunks[i]) == 0 {
		s.chunks = append(s.chunks[:i], s.chunks[i+1:]...)
	}
}

// Packed returns the inputs of those epochs that keep accepts. It may change them.
func (s *Script) Packed(from, through model.Epoch, keep func(*model.Input) bool) (packed []byte) {
	for epoch := from; epoch <= through; epoch++ {
		for _, in := range s.Inputs[epoch] {
			if keep(&in) {
				packed = in.Append(packed)
			}
		}
	}
	return packed
}

// Everything keeps every input.
func Everything(*model.Input) bool { return true }

// Carry returns the body of a decision or a crossing, as replay would derive it.
func (s *Script) Carry(lost *model.Input) []byte {
	for _, in := range s.Inputs[lost.Epoch] {
		if in.Kind == lost.Kind && in.Cell == lost.Cell && in.Source == lost.Source && in.Seq == lost.Seq {
			return in.Body
		}
	}
	return nil
}
