package script

import (
	"regexp"
	"slices"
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

var (
	number = regexp.MustCompile(`\d+(?:\.\d+)?`)
	// namedID matches the id of a process, a worker or an object, where the text says that it is one.
	namedID = regexp.MustCompile(`(?i:\bpid)[ =:]+\d+|(?:PoolWorker|Process)-\d+|\bat 0x[0-9a-f]+>`)
)

// withoutIDs gives two sets of lines, by their keys, other keys that lack each number in whose place ours have only ids of processes.
func withoutIDs(ours, theirs map[string]string, processes []int) (_, _ map[string]string) {
	// A sandbox's ids are so small that they are as likely to be results.
	const leastID = 300
	type place struct {
		shape string
		index int
	}
	rekey := func(lines map[string]string, isID func(place, int) bool) map[string]string {
		rekeyed := map[string]string{}
		for key, text := range lines {
			key = namedID.ReplaceAllLiteralString(key, "\x00")
			at := place{shape: number.ReplaceAllLiteralString(key, "\x00")}
			rekeyed[number.ReplaceAllStringFunc(key, func(digits string) string {
				at.index++
				if n, err := strconv.Atoi(digits); err == nil && isID(at, n) {
					return "\x00"
				}
				return digits
			})] = text
		}
		return rekeyed
	}
	hasID, hasLarge := map[place]bool{}, map[place]bool{}
	noteLarge := func(at place, n int) bool {
		hasLarge[at] = hasLarge[at] || n >= leastID
		return false
	}
	rekey(theirs, noteLarge)
	rekey(ours, func(at place, n int) bool {
		soFar, met := hasID[at]
		hasID[at] = (soFar || !met) && slices.Contains(processes, n)
		return noteLarge(at, n)
	})
	isID := func(at place, _ int) bool { return hasID[at] && hasLarge[at] }
	return rekey(ours, isID), rekey(theirs, isID)
}
