# What came with semantics 2, in the form of language.star. Values are those that Python and NumPy give.

# Powers.
same((2 ** 10, 2 ** -1, 2.0 ** 3, 4 ** 0.5, 0 ** 0, (-2) ** 63, pow(3, 2), 1 ** 9223372036854775807), (1024, 0.5, 8.0, 2.0, 1, -9223372036854775808, 9, 1))
a, b, c = 2, 3, 2
same((-a ** 2, a ** b ** c, a * b ** c, a ** b * c, 100 // a ** b // c, a ** -b ** c, ~a ** c, 1 + a**b % 5, (a * b) ** c), (-4, 512, 18, 16, 6, 1 / 512, -5, 4, 36))
squares = [3]
squares[0] **= 2
a **= 3
same((a, squares, (lambda **k: k)(**{"x": 2 ** 2}), dict([], **{}), "**@", 7 // 2), (8, [9], {"x": 4}, {}, "*" + "*@", 3))
same((floats([1, 2]) ** 3, ints([2, 3]) ** 2, 2 ** ints([3]), ints([4]) ** 0.5), (floats([1, 8]), ints([4, 9]), ints([8]), floats([2])))
same(abs((-8) ** (1 / 3) - complex(1, math.sqrt(3))) < 1e-15, True)
---
2 ** 63 ### overflow: 64 bits
---
0 ** -1 ### zero_division: negative
---
ints([2]) ** -1 ### value: use floats
---
"a" ** 2 ### type: string ** int
---
# F-strings.
x, name, d = 2.5, "é", {"k": [1, 2]}
same(f"{x} {x:.2f} {name!r:>6} {d['k'][1] ** 2}{{}} {x != 2} {(x, 1)} {x=} {x = :5.1f}", '2.5 2.50    "é" 4{} True (2.5, 1) x=2.5 x =   2.5')
same((f'', F"\t\x7b\"", rf"\d{x}", f"{f"{x}"}".upper(), f"{ {'a': 1}['a'] }{'}'}{1 if x >= 2 else 0}"), ("", '\t{"', "\\d2.5", "2.5", "1}1"))
same(f"""a "{
    x
}"
b""", 'a "2.5"\nb')
same(f"{1234567:,} {-1234.5:,.2f} {999:+,d} {0.256:.1%} {1:>6.0%}", "1,234,567 -1,234.50 +999 25.6%   100%")
same([f"q{i}" for i in range(2)], ["q0", "q1"])
---
f"""é
{1 // 0}""" ### zero_division: by zero
---
# Complex numbers.
z = 1 + 2j
same((z * z, z / 2j, z - 1, -z, 1j ** 2, z.conjugate(), abs(3 + 4j), z.real, z.imag), (-3 + 4j, 1 - 0.5j, 2j, -1 - 2j, -1 + 0j, 1 - 2j, 5.0, 1.0, 2.0))
same((str(z), str(1e3j), str(complex(-0.5)), f"{z:.2f}", "%+.1e" % z, type(z), json.encode([z])), ("(1+2j)", "1000j", "(-0.5+0j)", "1.00+2.00j", "+1.0e+00+2.0e+00j", "complex", "[[1.0,2.0]]"))
same((complex(2) == 2, {2: "a", z: "b"}[2 + 0j], z in set([complex(1, 2)]), bool(0j), sum([z, 1]), (3).real, 1.5.imag, 1.5.conjugate()), (True, "a", True, False, 2 + 2j, 3, 0, 1.5))
same((cmath.sqrt(-4), cmath.exp(0), cmath.polar(2j), cmath.phase(-1), cmath.log(1), cmath.rect(2, 0), cmath.sin(0), cmath.cos(0) == 1), (2j, 1 + 0j, (2.0, math.pi / 2), math.pi, 0j, 2 + 0j, 0j, True))
same((pack([z]), copy(z), wait(z), dir(z)), ([z], z, z, ["conjugate", "imag", "real"]))
---
1j < 2j ### type: cannot order
---
1j / 0 ### zero_division: by zero
---
1j // 2 ### type: complex // int
---
# Matrices.
def near(got, want):
    return linalg.norm(matrix(got) - matrix(want)) < 1e-12 or fail("got", got, "want", want)
a, y = matrix([[2, 1], [1, 3]]), matrix([[0, -1j], [1j, 0]])
same((a @ a, a * a, 2 * a - a / 1 + 1, a @ [1, 0], (1, 1) @ a, [1, 2] @ floats([3, 4])), (matrix([[5, 5], [5, 10]]), matrix([[4, 1], [1, 9]]), a + 1, floats([2, 1]), floats([3, 4]), 11.0))
same((a.shape, a[0, 1], a[-1], a.trace(), a.tolist(), y.H == y, y.T == y.conjugate(), y.imag, abs(y), y @ [1, 0]), ((2, 2), 1.0, floats([1, 3]), 5.0, [[2.0, 1.0], [1.0, 3.0]], True, True, matrix([[0, -1], [1, 0]]), matrix([[0, 1], [1, 0]]), [0j, 1j]))
same((str(a), json.encode(y), pack([a, y]), wait(y), matrix([1, 2]).shape), ("matrix([[2.0, 1.0], [1.0, 3.0]])", "[[[0.0,0.0],[0.0,-1.0]],[[0.0,1.0],[0.0,0.0]]]", [a, y], y, (2, 1)))
same((linalg.det(a), linalg.kron([1, 2], [1, 10]), linalg.kron(a, y).shape, linalg.norm([3, 4j]), linalg.matrix_power(a, 3)), (5.0, floats([1, 10, 2, 20]), (4, 4), 5.0, a @ a @ a))
near(linalg.solve(a, [3, 5]), [0.8, 1.4])
near(linalg.inv(a) @ a, linalg.identity(2))
near(linalg.lstsq([[1, 0], [1, 1], [1, 2]], [1, 2, 4]), [5 / 6, 1.5])
near(linalg.expm(-0.5j * math.pi * y), [[0, -1], [1, 0]])
near(linalg.eigvalsh(a), [1.381966011250105, 3.618033988749895])
near(linalg.eigvals([[0, -1], [1, 0]]), [-1j, 1j])
values, vectors = linalg.eigh(y)
near(values, [-1, 1])
near(vectors, matrix([[1, 1], [-1j, 1j]]) / math.sqrt(2))
values, vectors = linalg.eig([[1, 2], [3, 4]])
near(values, [-0.3722813232690143, 5.372281323269014])
near(vectors, [[0.8245648401323938, 0.4159735579192843], [-0.5657674649689923, 0.9093767091321241]])
a @= a
same((type(values), a[0, 0]), ("floats", 5.0))
---
matrix([[1, 2], [3]]) ### value: row 1 of the matrix should have 2 numbers
---
matrix([[1, 2]]) @ [[1, 2]] ### value: cannot multiply shapes (1, 2) and (1, 2)
---
linalg.solve([[1, 2], [2, 4]], [1, 1]) ### value: singular
---
linalg.eigh([[1, 2], [3, 4]]) ### value: not symmetric
---
linalg.eig([[math.nan]]) ### value: NaN
---
linalg.identity(2)[2, 0] ### index: shape (2, 2)
---
linalg.identity(2)[0, 0] = 1 ### type: cannot be changed
---
linalg.identity(1 << 40) ### memory: out of memory
---
# Statistics.
data, other = [2, 4, 4, 4, 5, 5, 7, 9], floats(range(8))
same((statistics.mean(data), statistics.median(data), statistics.pstdev(data), statistics.pvariance(data), statistics.variance(data)), (5.0, 4.5, 2.0, 4.0, 32 / 7))
same((statistics.quantile(data, 0.75), statistics.mean([0, 1], weights = {"0": 3, "1": 1}.values()), statistics.stdev([1e9 + 1, 1e9 + 2, 1e9 + 3])), (5.5, 0.25, 1.0))
same((statistics.mean([1e100, 3, -1e100]), statistics.covariance(data, other), round(statistics.correlation(data, other), 12)), (1.0, 34 / 7, 0.927426033503))
same((statistics.linear_regression([1, 2, 3], [3, 5, 7]), statistics.median([1, math.nan])), ((2.0, 1.0), math.nan))
---
statistics.stdev([1]) ### value: at least 2
---
statistics.correlation([1, 1], [1, 2]) ### value: does not vary
---
# Mends.
same((math.isnan(float("-nan")), math.isnan(float("+NaN")), len(set(["ab".upper]))), (True, True, 1))
---
json.decode("[9223372036854775808]") ### value: does not fit an int
