package script

import (
	"regexp"
	"strconv"
	"time"
)

// reading matches seconds since 1970, a time of day with any date before it, or a time that something took.
var reading = regexp.MustCompile(`\b(\d{10})(?:\.\d+)?\b|(?:\d{4}-\d\d-\d\d[ T])?(\d\d:\d\d:\d\d)(?:[.,]\d+)?|(?i:\b(took|elapsed)(?: time)?[ :=]+\d[\d.:]*(?:e-\d+)? ?(?:[mµun]?s|sec|seconds|min|minutes)\b)`)

// withoutReadings is the same for two lines that differ only in the times that they tell.
func withoutReadings(text string) string { return reading.ReplaceAllLiteralString(text, "\x00") }

// tellsThePresent reports whether each time in a line is that of the clock, and so is none of the script's data.
func tellsThePresent(text string, now time.Time) bool {
	const lag = 10
	for _, found := range reading.FindAllStringSubmatch(text, -1) {
		isPresent := found[3] != ""
		for second := now.Unix() - lag; second <= now.Unix()+1; second++ {
			then := time.Unix(second, 0)
			isPresent = isPresent || found[1] == strconv.FormatInt(second, 10) || found[2] == then.Format(time.TimeOnly) || found[2] == then.UTC().Format(time.TimeOnly)
		}
		if !isPresent {
			return false
		}
	}
	return true
}
