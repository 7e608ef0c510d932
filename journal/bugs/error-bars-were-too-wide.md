# The Estimator's error bars were too wide

- **Showed.** `stds` was 5 times the real spread, and 19 times for LiH: 57 against 2.9 mHa.
- **Cause.** The terms' errors were added as if all were perfectly correlated.
- **Fix.** Each shot gives one value of its circuit's weighted terms. The variance of those values holds every covariance, and the variances of circuits add. Adding the terms' own variances would be too small for correlated terms, and too large for opposed ones.
- **Test.** `test_error_bars_are_the_real_spread` compares spread and coverage over 400 estimates of all three kinds.
- **If every shot agreed,** the error bar was 0. It is now at least what one other shot in the heaviest term would give, so three of them cover a rare outcome that was missed (`test_shots_that_all_agree_have_an_error_bar`).
