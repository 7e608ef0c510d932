# A new stream of replies began in the past

**How it showed.** A plain HTTP client read a reply and closed its stream. Half a second later it opened another at a node that had no listeners, without a cursor. That stream began with the reply that it had already read.

**Found by.** An independent tester (a model).

**Cause.** A gateway without listeners [asks the relays for little](../paying-for-messages.md), and hears from them every two seconds. A stream that begins "now" took its cursor from that old word. Only then did it wake the relays, whose backlog went to the new reader.

**Fix.** Such a stream first wakes the relays, and takes its cursor once each lane has spoken. It waits half a second at most for a lane that is down.

**Test.** `TestAQuietGatewayDoesNotKnowThePresentUntilEachRelayHasSpoken`. On a cluster, the tester's script went from six wrong streams of six to none.

**Cost.** The first stream at a quiet node opens one round trip later.
