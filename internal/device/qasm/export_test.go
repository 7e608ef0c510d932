package qasm

// Inputs returns the names of the program's inputs as the source spells them.
func (p *Program) Inputs() []string { return p.inputs }
