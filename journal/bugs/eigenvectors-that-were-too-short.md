# Eigenvectors were too short

**How it showed.** For a real matrix with a repeated real eigenvalue, `linalg.eig` returned a vector of length 0.75. Of 5,000 small matrices with such values, 245 had a short one.

**Found by.** A tester, on the running system, against NumPy.

**Cause.** Complex shifts can make such vectors complex. They were scaled to length 1, and then lost their imaginary parts because the matrix and its values were real.

**Fix.** From semantics 3 (`ScalesRealEigenvectors`), the real part is scaled again.

**Test.** `TestLanguage`, in `semantics3.star`.

**Cost.** Two more copies of the vectors, and no more fuel. Jobs of semantics 2 keep the short ones.
