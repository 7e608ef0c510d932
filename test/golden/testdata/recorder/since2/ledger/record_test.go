package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/reprise-grid/reprise/internal/core/keep"
	"github.com/reprise-grid/reprise/internal/core/model"
	"github.com/reprise-grid/reprise/internal/gen/journalpb"
)

// TestRecordStreams has streams of every kind come, go idle and be forgotten, in epochs of up to a day.
func TestRecordStreams(t *testing.T) {
	for seed := range uint64(6) {
		random := rand.New(rand.NewPCG(seed, 0))
		inputs := []model.Input{{Kind: model.KindEnded}}
		seal, seqs := model.Seal{Time: model.Time(time.Hour), Lanes: 1}, map[[3]uint64]uint64{}
		add := func(kind model.Kind, cell model.CellID, source uint64) {
			stream := [3]uint64{uint64(kind), source}
			if kind == model.KindClient {
				stream[2] = uint64(cell)
			}
			seqs[stream]++
			inputs = append(inputs, model.Input{Kind: kind, Cell: cell, Source: source, Seq: seqs[stream], Prev: seqs[stream] - 1, Epoch: seal.Epoch})
		}
		for seal.Epoch < 2100 {
			seal.Epoch++
			seal.Time += model.Time(random.Int64N(int64([]time.Duration{time.Second, time.Minute, 24 * time.Hour}[seed%3])))
			seal.Settled, seal.Chained = seal.Epoch-min(seal.Epoch, 3), seal.Epoch-min(seal.Epoch, 5)
			if seal.Semantics = model.Semantics; seed >= 3 && seal.Epoch < 700 {
				seal.Semantics = 1
			}
			inputs = append(inputs, seal.Input(model.KindMarker))
			job, agent := model.JobID(1+int(seal.Epoch)/50+random.IntN(4)), model.NodeOf(model.Agent, 1+random.IntN(2))
			cell := model.CellOf(job, random.IntN(2), 1)
			switch random.IntN(8) {
			case 0:
				inputs = append(inputs, model.Input{Kind: model.KindDecision, Cell: cell, Epoch: seal.Epoch, Body: model.Marshal(&journalpb.Decisions{Decisions: []*journalpb.Decision{
					{Kind: &journalpb.Decision_Start{Start: new(journalpb.Start)}},
					{Kind: &journalpb.Decision_Granted{Granted: &journalpb.Granted{Agent: uint32(agent)}}},
				}})})
			case 1:
				add(model.KindResults, cell, model.SourceOf(agent, uint32(seal.Epoch/30)))
			case 2:
				add(model.KindCrossing, cell, uint64(model.CellOf(job+1, 0, 1)))
			case 3:
				inputs = append(inputs, model.Input{Kind: model.KindEnded, Body: model.Marshal(&journalpb.JobList{Jobs: []uint64{1 + random.Uint64N(uint64(job))}})})
			default:
				add(model.KindClient, cell, model.SessionAddress(random.Uint64N(20)))
			}
		}
		keep.Tape(fmt.Sprint("streams/seed", seed), inputs, 100)
	}
}
