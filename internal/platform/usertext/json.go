package usertext

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
)

// CheckInts refuses JSON with a whole number that does not fit a program's int.
func CheckInts(what, text string) error {
	if !hasLongDigits(text) {
		return nil
	}
	tokens := json.NewDecoder(strings.NewReader(text))
	tokens.UseNumber()
	for token, err := tokens.Token(); err == nil; token, err = tokens.Token() {
		number, isNumber := token.(json.Number)
		if !isNumber || strings.ContainsAny(number.String(), ".eE") {
			continue
		}
		if _, tooLarge := strconv.ParseInt(number.String(), 10, 64); tooLarge != nil {
			return fmt.Errorf("%s has the number %.40s, and an int lies between -2^63 and 2^63-1; write it as a string, or add .0 for the nearest float", what, number)
		}
	}
	return nil
}

// hasLongDigits reports whether text may hold a whole number past 64 bits. Most texts then need no second look.
func hasLongDigits(text string) bool {
	const shortest = len("9223372036854775808")
	run := 0
	for i := 0; i < len(text) && run < shortest; i++ {
		if run++; text[i] < '0' || text[i] > '9' {
			run = 0
		}
	}
	return run == shortest
}
