package runner

import (
	"encoding/json"
	"fmt"
	"strings"
)

const (
	// rowRoom bounds a streamed row, so that a program can pass it on in one message.
	rowRoom        = 2 << 20
	advisedRowRoom = rowRoom * advisedTenths / 10
	// settingsRoom bounds a row's later settings, so that they do not make it too large.
	settingsRoom = (rowRoom - advisedRowRoom) / 2

	bitsPerDigit = 4
)

// Row is the result of one row of a sweep. It has Counts, or else the shots that were given to Pack.
type Row struct {
	Shots  int
	Counts map[string]int
	// Extra is whatever else a provider's device said, as JSON.
	Extra json.RawMessage

	// first is the first shot, whose layout the others must have, and padding the zeros that fill up its first digit.
	first   string
	padding int
	packed  []byte

	laterSettings []string
	settingsBytes int
}

func digitsFor(bits int) int { return max((bits+bitsPerDigit-1)/bitsPerDigit, 1) }

// Pack adds a shot, as a hexadecimal number of fixed length.
func (r *Row) Pack(shot string) error {
	if r.Shots == 0 {
		bits := len(shot) - strings.Count(shot, " ")
		r.first, r.padding = shot, digitsFor(bits)*bitsPerDigit-bits
	}
	fits := len(shot) == len(r.first)
	digit, filled := 0, r.padding
	for i := 0; fits && i < len(shot); i++ {
		if r.first[i] == ' ' {
			fits = shot[i] == ' '
			continue
		}
		if filled == bitsPerDigit {
			r.put(digit)
			digit, filled = 0, 0
		}
		digit, filled, fits = digit<<1|int(shot[i]&1), filled+1, shot[i]|1 == '1'
	}
	if !fits {
		return fmt.Errorf("shot %d is %.100q, and cannot be packed: all must be 0s and 1s, in the same registers", r.Shots, shot)
	}
	r.put(digit)
	r.Shots++
	return nil
}

// NoteSettings adds the JSON of settings that have changed since the row began. Those that find no room are null.
func (r *Row) NoteSettings(settings []byte) {
	quoted, _ := json.Marshal(string(settings)) // Any string can be written.
	if r.settingsBytes += len(quoted); r.settingsBytes <= settingsRoom && len(settings) > 0 {
		r.laterSettings = append(r.laterSettings, string(settings))
	} else if n := len(r.laterSettings); n == 0 || r.laterSettings[n-1] != "null" {
		r.laterSettings = append(r.laterSettings, "null")
	}
}

func (r *Row) put(digit int) { r.packed = append(r.packed, "0123456789abcdef"[digit]) }

func (r *Row) encode(number int) []byte {
	encoded := struct {
		Row       int             `json:"row"`
		Shots     int             `json:"shots"`
		Counts    map[string]int  `json:"counts,omitzero"`
		Registers []int           `json:"registers,omitempty"`
		Packed    string          `json:"packed,omitempty"`
		Extra     json.RawMessage `json:"extra,omitempty"`
		Later     []string        `json:"later_settings,omitempty"`
	}{Row: number, Shots: r.Shots, Counts: r.Counts, Packed: string(r.packed), Extra: r.Extra, Later: r.laterSettings}
	if r.packed != nil {
		encoded.Counts = nil
		for register := range strings.SplitSeq(r.first, " ") {
			encoded.Registers = append(encoded.Registers, len(register))
		}
	}
	text, _ := json.Marshal(encoded) // Extra is valid.
	return text
}

func rowTooLarge(fit int) error {
	return misfit(fit, fmt.Sprintf("a row could be over the limit of %d MiB", rowRoom>>20))
}

// CheckRowSize refuses a streamed row that could be too large, or packed rows that will be, before time is spent.
// The circuit's registers have those sizes.
func (t *Task) CheckRowSize(r Request, registers []int) error {
	bits := 0
	for _, size := range registers {
		bits += size
	}
	const enoughBits = 20 // for any number of shots to differ
	entries, each := min(r.Shots, 1<<min(bits, enoughBits)), bits+len(registers)+len(`"":100,`)
	if r.Packed {
		entries, each = r.Shots, digitsFor(bits)
	}
	if t.byRow.Load() && entries > advisedRowRoom/each {
		return rowTooLarge(advisedRowRoom / each)
	}
	if each *= int(t.rowsTogether.Load()); r.Packed && entries > ResultRoom/each {
		return TooLarge(ResultRoom / each)
	}
	return nil
}
