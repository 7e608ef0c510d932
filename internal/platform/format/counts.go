package format

import (
	"cmp"
	"encoding/json"
	"maps"
	"math/big"
	"slices"
	"strings"
)

// Counts has how often each string of bits was measured.
type Counts map[string]int

// Row is one of a sweep. Its Counts are nil unless it has any, or has packed shots that can be read.
type Row struct {
	Row       *int   `json:"row"`
	Shots     int    `json:"shots"`
	Counts    Counts `json:"counts"`
	Registers []int  `json:"registers"`
	Packed    string `json:"packed"`
}

// RowOf reports whether a device's result is a row.
func RowOf(result []byte) (row Row, is bool) {
	if json.Unmarshal(result, &row) != nil || row.Row == nil {
		return row, false
	} else if row.Counts == nil {
		row.Counts = unpack(row.Packed, row.Registers)
	}
	return row, row.Counts != nil
}

// unpack counts shots that are hexadecimal numbers of one length. It returns nil for anything else.
func unpack(packed string, registers []int) Counts {
	const bitsPerDigit, hexadecimal = 4, 16
	bits := 0
	for _, size := range registers {
		if bits += size; size < 0 || size > len(packed)*bitsPerDigit {
			return nil
		}
	}
	digits := max((bits+bitsPerDigit-1)/bitsPerDigit, 1)
	if packed == "" || len(packed)%digits != 0 || strings.Trim(packed, "0123456789abcdefABCDEF") != "" {
		return nil
	}
	numbers, counts := Counts{}, Counts{}
	for at := 0; at < len(packed); at += digits {
		numbers[packed[at:at+digits]]++
	}
	for number, count := range numbers {
		value, _ := new(big.Int).SetString(number, hexadecimal) // It has only such digits.
		rest := strings.Repeat("0", bits) + value.Text(2)
		rest = rest[len(rest)-bits:]
		groups := make([]string, len(registers))
		for i, size := range registers {
			groups[i], rest = rest[:size], rest[size:]
		}
		counts[strings.Join(groups, " ")] += count
	}
	return counts
}

// Commonest returns so many of the counts, the largest first.
func (c Counts) Commonest(most int) (commonest Object) {
	all := slices.SortedFunc(maps.Keys(c), func(a, b string) int { return cmp.Or(cmp.Compare(c[b], c[a]), cmp.Compare(a, b)) })
	for _, bits := range all[:min(len(all), most)] {
		commonest = append(commonest, Field{bits, c[bits]})
	}
	return commonest
}
