package rules

// LeasesWindows says that a window is announced to one incarnation of an agent only, and just before its start; that an agent
// starts nothing on old news, and soon lets go of its devices; and that time which it might yet use, or which it lost, is accounted for. Before, an agent
// knew a quarter of an hour of windows, ran them whatever it heard, and shared them with its successor.
func (s Set) LeasesWindows() bool { return s.Version() >= 3 }

// GuardsEveryCell says that a lane takes results for a cell only from the agents that decisions have named to it, for as long
// as its job lives. Before, it took anyone's for cells of semantics 1, and for all but its 32,768 latest.
func (s Set) GuardsEveryCell() bool { return s.Version() >= 3 }

// SwitchesAtAFullStop says that no agent from before leases runs on after the switch, so its successor need not wait, and keeps the windows that have yet to start.
// Before, that agent was upgraded first, or its successor lost all that it had been told of.
func (s Set) SwitchesAtAFullStop() bool { return s.Version() >= 4 }
