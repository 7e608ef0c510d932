# An item's null hid the argument that a member ran with

**How it showed.** With `-- --shots 1000` and the item `{"shots": null}`, a search for `args.shots = 1000` missed the member.

**Found by.** An independent tester (a model).

**Cause.** The fix that shows an item's own values laid its null over the script's words.

**Fix.** A null overrides nothing.

**Test.** `TestAnItemsNullLeavesTheArgumentThatTheScriptGot`.
