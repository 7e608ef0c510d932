package wal

// Seed makes one write durable without a writer, to fill a log before its node
// first starts. It must not be called once Start has been.
func (l *Log) Seed(write *Write) error { return l.commit([]*Write{write}) }
