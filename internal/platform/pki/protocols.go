package pki

// MeshProtocol names, in the TLS handshake, the version of the frames and messages between nodes. Two nodes of this release agree on it.
const MeshProtocol = "reprise-mesh/4"

// PreviousMeshProtocol is the last release's. It has the same frames, and lacks only messages that wait for an upgrade's switch.
const PreviousMeshProtocol = "reprise-mesh/3"

// SpokenProtocols are those under which nodes talk, the preferred one first.
var SpokenProtocols = []string{MeshProtocol, PreviousMeshProtocol}

// meshProtocols adds the earlier ones. A handshake under those serves only to learn whom this node refuses.
var meshProtocols = []string{MeshProtocol, PreviousMeshProtocol, "reprise-mesh/2", "reprise-mesh/1"}

// StandbyProtocol is MeshProtocol for an agent's standby, whose link must not replace the agent's.
const StandbyProtocol = "reprise-standby/4"
