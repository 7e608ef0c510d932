package rules

// RefusesHugeJSONInts says that a whole number in JSON that does not fit an int is an error, where it used to become a float.
func (s Set) RefusesHugeJSONInts() bool { return s.Version() >= 2 }

// WritesAllData says that a result, a reply and an emitted value may hold NaN, infinities and any key, and that a message may hold such floats too.
// Before, one of them failed the process.
func (s Set) WritesAllData() bool { return s.Version() >= 4 }
