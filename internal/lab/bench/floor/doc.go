// Package floor times what a route would take if Reprise itself took no time: a bare chain with
// the hops, quorums and syncs of a route in the release 794c98bf, on the same machines.
//
// A Driver stands for the agents and clients, and a station for the nodes of one machine.
// journal/floor.md derives the chain. It is a yardstick, so it must not follow later changes to the route.
package floor
