// Package queue puts requests for device time in a fair order. It is pure, and knows nothing of devices or calendars.
//
// The project that has lately used the least of its share comes first, and within it the researcher who has. Between equals,
// the one with the oldest request does. Priority, deadline and age then order only that researcher's own requests.
// Ahead of all those go express requests: the short ones of researchers who have used next to nothing, whatever their colleagues have.
//
// Requests that the same devices would serve wait in one Line. The caller asks each line that has a free device for its First
// request that fits, serves the one that is Before the others, and reports the time with Charge and EndTurn. Those calls take time
// logarithmic in the number of requests. Every answer follows from the present requests, uses and shares, whatever order they came in.
package queue
