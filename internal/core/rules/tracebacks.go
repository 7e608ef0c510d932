package rules

// MarksOmittedCalls says that a traceback tells where it leaves calls out. It is asked of the rules that a program was compiled under.
func (s Set) MarksOmittedCalls() bool { return s.Version() >= 3 }
