package model

import (
	"encoding/binary"
	"fmt"
	"time"
)

// BlindGap is the time from the last seal before a stop to the first of a start that has no clock to go by.
const BlindGap = Time(time.Second)

// Seal ends an epoch. Its time is the only clock that the machines see.
type Seal struct {
	Epoch Epoch
	// Time is later than that of the seal before.
	Time Time
	// Lanes is how many data lanes take part in this epoch.
	Lanes int
	// Semantics is the version of the rules in force.
	Semantics uint32
	// Checkpoint asks for the state of every machine at the end of this epoch.
	Checkpoint bool
	// Lasting asks that every shard keep that checkpoint for good, whatever its size.
	Lasting bool
	// Settled says that every crossing sent through that epoch has been stamped.
	Settled Epoch
	// Chained says that epoch hashes are saved through that epoch.
	Chained Epoch
	// Doubted says that the cluster has gone on from a stop, and that its clocks are ahead of Time. Agents hold their devices idle meanwhile.
	Doubted bool
	// Leapt says that no monotonic clock has measured the time since the seal before, so far less may have passed. Since semantics 7.
	Leapt bool
}

// These are the bits of a seal's last byte, which is left out if none is set.
const (
	markDoubted = 1 << iota
	markLeapt
)

// Input returns the seal as an input of KindSeal or KindMarker.
func (s Seal) Input(kind Kind) Input {
	body := binary.LittleEndian.AppendUint64(make([]byte, 0, 24), uint64(s.Time))
	var checkpoint uint64
	if s.Checkpoint {
		checkpoint = 1
	}
	if s.Checkpoint && s.Lasting {
		checkpoint = 2
	}
	for _, v := range []uint64{uint64(s.Lanes), uint64(s.Semantics), checkpoint, uint64(s.Settled), uint64(s.Chained)} {
		body = binary.AppendUvarint(body, v)
	}
	var marks byte
	if s.Doubted {
		marks |= markDoubted
	}
	if s.Leapt {
		marks |= markLeapt
	}
	if marks != 0 {
		body = append(body, marks)
	}
	return Input{Kind: kind, Epoch: s.Epoch, Body: body}
}

// Seal reads the body of a seal or marker. It refuses one whose rules this release does not know.
func (in *Input) Seal() (Seal, error) {
	r := reader{buf: in.Body}
	s := Seal{Epoch: in.Epoch, Time: Time(r.fixed64()), Lanes: int(r.uvarint()), Semantics: uint32(r.uvarint())}
	checkpoint := r.uvarint()
	s.Checkpoint, s.Lasting = checkpoint == 1 || checkpoint == 2, checkpoint == 2
	s.Settled, s.Chained = Epoch(r.uvarint()), Epoch(r.uvarint())
	if r.at < len(r.buf) {
		marks := r.uvarint()
		s.Doubted, s.Leapt = marks&markDoubted != 0, marks&markLeapt != 0
	}
	if r.failed || s.Lanes < 1 || s.Lanes > MaxLanes {
		return Seal{}, ErrMalformed
	}
	return s, s.Supported()
}

// Supported returns an error if the epoch follows rules that this release does not know.
func (s Seal) Supported() error {
	if s.Semantics <= Semantics {
		return nil
	}
	return Later(fmt.Sprintf("epoch %d uses semantics version", s.Epoch), uint64(s.Semantics), Semantics)
}
