# Reading an archived stripe copied it again for each block

- **Found by** a profile of `reprise replay --archive`.
- **How it showed.** An eighth of the replay's time went on the decoder, and most of that on clearing and copying memory.
- **Cause.** A stripe is up to some hundreds of compressed blocks. Given them all at once, the decoder makes room for exactly one more at each.
- **Fix.** Blocks are decoded one by one. A replay of `corvane --scale 0.12` for 14 s took 4.1 processor-seconds in each of three runs, for 5.2 to 5.4, with the same hash. That build also gave the replay's heap less room.
- **Test.** `TestReadingAStripeCostsInProportionToIt`
