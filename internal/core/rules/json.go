package rules

// RefusesHugeJSONInts says that a whole number in JSON that does not fit an int is an error, where it used to become a float.
func (s Set) RefusesHugeJSONInts() bool { return s.Version() >= 2 }
