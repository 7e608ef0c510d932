# A Go device's float became a whole number

**How it showed.** An outcome with 2.5e19 was `malformed`, and 1.0 arrived as 1.

**Found by.** An independent tester (a model).

**Cause.** `encoding/json` writes such floats without a point.

**Fix.** The kit writes outcomes, shots and settings with the library behind `encoding/json/v2`, under the first version's rules, and gives each float a point. `counts`, `shot` and `shots` stay whole, as a device may have decoded them into floats.

**Test.** `TestAFloatStaysAFloat`.
