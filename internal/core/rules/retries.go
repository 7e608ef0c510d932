package rules

// KeepsStreams says that a lane remembers a client's stream while its job lives, and an agent's
// while it may still be running. Before, it forgot each after a time, and saved a later retry again.
func (s Set) KeepsStreams() bool { return s.Version() >= 2 }

// RepliesToOwnAddresses says that a client's message may name the address of its reply, in its item's reservation.
func (s Set) RepliesToOwnAddresses() bool { return s.Version() >= 2 }

// RetriesBlindly says that an array's retry waits only for a service that has ended or was told to finish. Before, it also
// waited while a fault was terminating one, which changed when a job outside that fault's scope began.
func (s Set) RetriesBlindly() bool { return s.Version() >= 7 }
