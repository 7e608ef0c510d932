package pki

// MeshProtocol names, in the TLS handshake, the version of the frames and messages between nodes. Two nodes of this release agree on it.
const MeshProtocol = "reprise-mesh/5"

// PreviousSemantics has the protocols of the releases that can run beside this one, each with that release's semantics.
// They have the same frames, and lack only messages that wait for an upgrade's switch.
var PreviousSemantics = map[string]uint32{"reprise-mesh/4": 6}

// SpokenProtocols are those under which nodes talk, the preferred one first.
var SpokenProtocols = meshProtocols[: 1+len(PreviousSemantics) : 1+len(PreviousSemantics)]

// meshProtocols adds the earlier ones. A handshake under those serves only to learn whom this node refuses.
var meshProtocols = []string{MeshProtocol, "reprise-mesh/4", "reprise-mesh/3", "reprise-mesh/2", "reprise-mesh/1"}

// StandbyProtocol is for an agent's standby, whose link must not replace the agent's. It has not changed since the last release.
const StandbyProtocol = "reprise-standby/4"
