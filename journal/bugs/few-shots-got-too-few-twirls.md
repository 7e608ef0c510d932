# Few shots got too few twirls

**How it showed.** With 100 shots, level 1 was often over four standard errors off.

**Found by.** An independent tester (a model).

**Cause.** Each twirl had at least 64 shots. The two were often equal, which left readout lopsided and showed no spread.

**Fix.** The shots are divided among about 16 twirls or more. Complementary pairs were rejected, as their spread would overstate the error.

**Test.** `test_few_shots_still_get_many_twirls`.

**Cost and limits.** An estimate of under 1,024 shots has more rows.
