# Dodging a brief outage at any price

**How it showed.** While one device was down for two seconds, a booking of its domain for tomorrow got `time_taken`, and one for the next free time
got a window in a week.

**Found by.** A review of the second release's code.

**Cause.** The cell asked again without that device, and came back to it only if there was no other.

**Fix.** In semantics 3 a booking of a stated time keeps its place while it looks elsewhere, and if that fails is treated as if it had named the
device. A joint one comes back and waits. A booking of the next free time takes another device only if that is free within 3 s, or within eight
times as long as it has waited.

**Cost.** In a long outage, such a booking joins another queue later, by up to a quarter of that queue's length.

**Tests.** `TestADomainGetsAFarTimeOnTheOnlyFreeDeviceThoughThatIsDown`, `TestADomainWaitsForADeviceThatIsDownInProportionToTheOthersQueues`.
