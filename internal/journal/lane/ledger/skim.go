package ledger

import (
	"iter"

	"google.golang.org/protobuf/encoding/protowire"
)

// The fields of journalpb.Decision that concern a ledger.
const startField, grantedField, sharedField, agentField, successionField = 1, 2, 11, 15, 16

// agentWithin has the field that names the agent in each of those.
var agentWithin = [...]protowire.Number{grantedField: 4, sharedField: 2, successionField: 2}

// skim returns the agent that an encoded decision names, or 0, and whether it starts its cell. Decoding an outage's decisions would hold up the lane.
func skim(decision []byte) (agent uint32, starts bool) {
	var named []byte
	for kind, value := range fields(decision) {
		switch kind {
		case startField:
			starts = true
		case agentField:
			named = value
		case grantedField, sharedField, successionField:
			for number, inner := range fields(value) {
				if number == agentWithin[kind] {
					named = inner
				}
			}
		default:
		}
	}
	id, _ := protowire.ConsumeVarint(named)
	return uint32(id), starts
}

// fields yields those of an encoded message, without their tags and lengths, as far as it is well formed.
func fields(message []byte) iter.Seq2[protowire.Number, []byte] {
	return func(yield func(protowire.Number, []byte) bool) {
		for rest := message; len(rest) > 0; {
			number, wireType, size := protowire.ConsumeField(rest)
			if size < 0 {
				return
			}
			value := rest[protowire.SizeTag(number):size]
			if rest = rest[size:]; wireType == protowire.BytesType {
				value, _ = protowire.ConsumeBytes(value)
			}
			if !yield(number, value) {
				return
			}
		}
	}
}
