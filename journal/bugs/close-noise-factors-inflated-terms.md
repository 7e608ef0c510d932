# Close noise factors inflated small terms

- **Showed.** With factors of 1, 1.2 and 1.4, a term of 0.12 came out 0.035 too large on average.
- **Found by.** A second reader (a model).
- **Cause.** The fit was taken whenever two values were clear of zero. Close factors magnify the exponent's error s, and the mean grows by exp(s²/2).
- **Fix.** The fit is taken only if s is at most 1/4. Other terms get the next extrapolator.
- **Test.** `test_close_noise_factors_do_not_inflate_a_term`.
- **Cost and limits.** A line falls short of a steep decay. The result's metadata names the fit.
