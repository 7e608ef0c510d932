package rules

// These are asked of the rules that a program was compiled under, which it keeps for life.

// ReadsSignedNaN reports whether float() accepts "+nan" and "-nan", as Python does.
func (s Set) ReadsSignedNaN() bool { return s.Version() >= 2 }

// HashesMethods reports whether a bound method, such as "ab".upper, can be a key.
func (s Set) HashesMethods() bool { return s.Version() >= 2 }

// HasLinearAlgebra reports whether programs have complex numbers, matrices, statistics, ** and @.
func (s Set) HasLinearAlgebra() bool { return s.Version() >= 2 }

// DiscountsMix reports whether a call of mix on an int costs only its rounds, and not a call's usual price.
func (s Set) DiscountsMix() bool { return s.Version() < 2 }

// FlattensLoops reports whether a loop that unpacks what zip, enumerate or items gives is compiled to make no tuples.
func (s Set) FlattensLoops() bool { return s.Version() >= 2 }

// HasShortCuts reports whether small objects, simple keys, formats and sorts cost what their quick forms take.
func (s Set) HasShortCuts() bool { return s.Version() >= 2 }

// GroupsDigits reports whether a format may have a comma between thousands, and the verb for percentages.
func (s Set) GroupsDigits() bool { return s.Version() >= 2 }

// FormatsAsPython reports whether a format's zero, precision and conversion mean what they do in Python, whatever they are combined with.
func (s Set) FormatsAsPython() bool { return s.Version() >= 3 }

// KeepsTinyDigits reports whether round to very many digits, and cmath.sqrt of a subnormal number, are right. Before, they gave 0.
func (s Set) KeepsTinyDigits() bool { return s.Version() >= 3 }

// ThawsMessages reports whether a message holds copies of frozen lists, dicts, sets and arrays. Before, only one to another part did.
func (s Set) ThawsMessages() bool { return s.Version() >= 3 }

// ScalesRealEigenvectors reports whether linalg.eig gives a real matrix with real values vectors of length 1. Before, those of a repeated value could be shorter.
func (s Set) ScalesRealEigenvectors() bool { return s.Version() >= 3 }

// ConjugatesZero reports whether a conjugate turns an imaginary part of 0 into -0, as in Python. Before, it stayed 0.
func (s Set) ConjugatesZero() bool { return s.Version() >= 3 }
