# What came with semantics 3, in the form of language.star. Values are those that Python gives.

# A zero before the width fills, whatever the alignment.
same((f"{5:>08b}", "{:>05d}".format(42), f"{-5:<05}", f"{5:^05}", f"{5:*>05}", f"{'a':05}"), ("00000101", "00042", "-5000", "00500", "****5", "a0000"))
same(("%05s" % "a", "%05s" % 7, "%-05d|" % 7), ("    a", "    7", "7    |"))
same((f"{1234:08,}", f"{-1234:08,}", f"{1234.5:010,.1f}", f"{12:04,}", f"{1234:>08,}"), ("0,001,234", "-001,234", "0,001,234.5", "0,012", "0001,234"))
---
# A precision is the least digits of an int, and the most characters of text.
same(("%.3d" % 5, "%6.3d" % -5, "%+.4x" % 255, "%.2s" % 1234, "%.3r" % 1.2345, "%+s" % 5), ("005", "  -005", "+00ff", "12", "1.2", "5"))
same((f"{1.0:.3}", f"{100.0:.3}", f"{12.0:.3}", f"{1234.5:.3}", f"{0.00001:.3}", f"{0.0:.2}"), ("1.0", "1e+02", "12.0", "1.23e+03", "1e-05", "0.0"))
f"{5:.3d}"  ### value: takes no precision
---
# A conversion makes text.
same((f"{[1]!r:5}|", f"{5!r:3}|", f"{5!s:3}|", f"{1.2345!r:.3}"), ("[1]  |", "5  |", "5  |", "1.2"))
f"{1.5!r:.2f}"  ### value: makes text
---
same((round(1.5, 999), round(123456.5, 995), round(5e-324, 999), round(-1e15 - 0.5, 990)), (1.5, 123456.5, 5e-324, -1e15 - 0.5))
same((cmath.sqrt(5e-324), cmath.sqrt(-5e-324), cmath.sqrt(1.5e-323)), (complex(2.2227587494850775e-162, 0), complex(0, 2.2227587494850775e-162), complex(math.sqrt(1.5e-323), 0)))
---
# The real eigenvectors of a repeated value have length 1.
def check_vectors(a):
    values, vectors = linalg.eig(a)
    for i, value in enumerate(values):
        v = vectors.T[i]
        same((round(linalg.norm(v), 12), round(linalg.norm(a @ v - v * value), 9), round(max(v) - max(math.fabs(v)), 6)), (1.0, 0.0, 0.0))
    same(abs(linalg.det(vectors)) > 1e-4, True)
check_vectors(matrix([[4, -2, -4, -1], [0, 2, 0, 0], [-2, 0, 2, 2], [4, -2, -4, -1]]))
check_vectors(matrix([[2, -1, 1, -2], [-2, 3, -1, 4], [0, 0, 2, 0], [0, -2, 2, -2]]))
---
# A conjugate lies on the other side of the negative axis.
z = complex(-4, 0)
same((cmath.sqrt(z.conjugate()).imag, cmath.phase(z.conjugate()), cmath.phase(z.conjugate().conjugate())), (-2.0, -math.pi, math.pi))
same((cmath.phase(matrix([[z]]).H[0, 0]), cmath.phase(matrix([[z]]).conjugate()[0, 0])), (-math.pi, -math.pi))
same(cmath.phase(matrix([[-4]]).H[0, 0]), math.pi)
