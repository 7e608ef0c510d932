package logbook

// Raise has the term serve under later semantics. The lane admits nothing until a seal has put them in force.
func (w *Writer) Raise(semantics uint32) { w.semantics = semantics }
