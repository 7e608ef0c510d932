package qasm

// finish renumbers qubits, now that it is known which ones gates touch, and drops the operations that can have no effect.
func (c *compiler) finish() *Circuit {
	circuit, spares := c.circuit, c.spareQubits()
	jumpedTo := make([]bool, len(c.ops)+1)
	for _, op := range c.ops {
		if op.Kind == OpClassical && op.Jump != None {
			jumpedTo[op.Jump] = true
		}
	}
	kept, moved := c.ops[:0], make([]int, len(c.ops)+1)
	straight, latest := 0, make([]int, len(spares)+1) // These count the ops before this straight run, and through each spare's latest.
	for i, op := range c.ops {
		if moved[i] = len(kept); jumpedTo[i] || op.Kind == OpClassical {
			straight = len(kept)
		}
		if op.Kind != OpGate && op.Kind != OpClassical {
			op = c.placed(op, spares)
		}
		if op.Kind == OpGate && op.Gate.Target == None || (op.Kind == OpReset || op.Kind == OpID) && op.Qubit == None && op.Spare == 0 {
			continue
		}
		if through := latest[op.Spare]; op.Kind == OpID && through > straight && kept[through-1].Kind == OpID {
			kept[through-1].Times++
			continue
		}
		kept = append(kept, op)
		latest[op.Spare] = len(kept)
	}
	moved[len(moved)-1] = len(kept)
	for i := range kept {
		if op := &kept[i]; op.Kind == OpClassical && op.Jump != None {
			op.Jump = moved[op.Jump]
		}
	}
	circuit.Qubits, circuit.Spares, circuit.Ops = len(c.active), len(spares), kept
	return &circuit
}

// spareQubits numbers, from 1, the measured qubits whose only gate is id.
func (c *compiler) spareQubits() map[int]int {
	measured, spares := map[int]bool{}, map[int]int{}
	for _, op := range c.ops {
		if op.Kind == OpMeasure {
			measured[op.Qubit] = true
		}
	}
	for _, op := range c.ops {
		if _, active := c.active[op.Qubit]; op.Kind == OpID && !active && measured[op.Qubit] && spares[op.Qubit] == 0 {
			spares[op.Qubit] = len(spares) + 1
		}
	}
	return spares
}

// placed gives a measurement, reset or id the number that its declared qubit has in a run.
func (c *compiler) placed(op Op, spares map[int]int) Op {
	index, active := c.active[op.Qubit]
	switch {
	case !active:
		op.Qubit, op.Spare = None, spares[op.Qubit]
	case op.Kind == OpID:
		return identityOn(index, op.Line)
	default:
		op.Qubit = index
	}
	return op
}

func identityOn(target, line int) Op {
	return Op{Kind: OpGate, Line: line, Gate: Gate{Matrix: Identity, Target: target}}
}
