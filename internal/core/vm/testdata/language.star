# What differs from starlark-go, or does not exist there. Each "---" starts a
# new program. A comment "### code: text" marks the line where it must fail.

# Integers have 64 bits.
same(0xffffffffffffffff, -1)
same(-9223372036854775808 + 1, -9223372036854775807)
same((-1 << 63, -7 // 2, -7 % 2, 7 % -2, 1 >> 70, 0 << 9999), (-9223372036854775808, -4, 1, -1, 0, 0))
same(3037000499 * -3037000499, -9223372030926249001)
same((int("-0b11", 0), int("z", 36), int(-2.9), int(True)), (-3, 35, -2, 1))
same((9007199254740993 > 9007199254740992.0, 1 << 62 < 1e19, {1: "a"}[1.0]), (True, True, "a"))
same((round(2.5), round(-3.5), round(2.675, 2), round(7, 1)), (2, -4, 2.67, 7))
same(list(range(9223372036854775806, 9223372036854775807)), [9223372036854775806])
same((-9223372036854775807 in range(9223372036854775807, 0, -2), 4.0 in range(0, 9, 2)), (False, True))
---
9223372036854775807 + 1 ### overflow: 64 bits
---
-9223372036854775808 - 1 ### overflow: 64 bits
---
4294967296 * 2147483648 ### overflow: 64 bits
---
-9223372036854775808 // -1 ### overflow: 64 bits
---
abs(-9223372036854775808) ### overflow: 64 bits
---
1 << 63 ### overflow: 64 bits
---
int(1e300) ### overflow: cannot convert
---
int(math.nan) ### overflow: cannot convert
---
1.0 / 0 ### zero_division: by zero
---
# There is one NaN, and it sorts last.
same(floats([math.inf - math.inf, -math.nan, math.sqrt(-1)]).to_bytes().hex(), "000000000000f87f" * 3)
same(floats(b"\x01\x00\x00\x00\x00\x00\xf8\xff").to_bytes().hex(), "000000000000f87f")
same(sorted([math.nan, math.inf, 1, -0.5]), [-0.5, 1, math.inf, math.nan])
same((math.sin(math.pi / 6), math.pow(2, 10), math.log(1000, 10), math.exp(1)), (0.49999999999999994, 1024.0, 3.0, math.e))
same((math.floor(-0.5), math.ceil(0.5), math.atan2(1, 0), math.hypot(3, 4), math.fmod(-7, 2)), (-1, 1, math.pi / 2, 5.0, -1.0))
same((math.sqrt(ints([4, 9])), math.isnan(math.log(-1)), math.degrees(math.pi)), (floats([2, 3]), True, 180.0))
---
# Text.
same("%5d|%-5d|%05d|%+.2f|%.2s|%3s|%X|%c" % (42, 42, -42, 3.14159, "abc", "é", 255, 233), "   42|42   |-0042|+3.14|ab|  é|FF|é")
same("{:*^7}|{:>6.2f}|{:04b}|{:<3}|{:.3}|{!r:>4}".format("ab", 2.5, 5, 1, 1 / 3, "a"), '**ab***|  2.50|0101|1  |0.333| "a"')
same("%(a)s-%(b)03d" % {"a": "x", "b": 7}, "x-007")
same(("é".upper(), repr("é\x00"), str(b"a\xff"), "a\r\nb".splitlines()), ("é", '"é\\x00"', "a\ufffd", ["a", "b"]))
same(("é".codepoint_ords(), "é".elem_ords(), "aé".codepoints(), b"ab".elems()), ([233], [195, 169], ["a", "é"], [97, 98]))
same((b"a" + b"b" * 2, bytes([1, 2])[::-1], 97 in b"a", ord(b"a")), (b"abb", b"\x02\x01", True, 97))
same((" a b  c ".rsplit(None, 1), "aaa".rsplit("aa"), "abcb".rindex("b", 0, 3)), ([" a b", "c"], ["a", ""], 1))
same(range(0, 4, 3), range(0, 6, 3))
---
"%1000d" % 1 ### value: 3 digits
---
"{} {0}".format(1) ### value: cannot mix
---
[c for c in "abc"] ### type: use .elems()
---
# Arrays and words.
a = ints([1, 2, 3])
same((a + a, 10 - a, a * 0.5, a / 2, -a, a % 2, a << 1), (ints([2, 4, 6]), ints([9, 8, 7]), floats([0.5, 1, 1.5]), floats([0.5, 1, 1.5]), ints([-1, -2, -3]), ints([1, 0, 1]), ints([2, 4, 6])))
same((a.sum(), a.dot(floats([1, 1, 0.5])), a[::-1], a[-1], list(a), 2 in a, max(a), sum(a, 1)), (6, 4.5, ints([3, 2, 1]), 3, [1, 2, 3], True, 3, 7))
a[0] = 5
a.add_at(-1, 4)
same((a, abs(-a), floats(2), ints(floats([-1.5])), floats([1]) / 0), (ints([5, 2, 7]), a, floats([0, 0]), ints([-1]), floats([math.inf])))
w = words([-1, 2])
same((w + 1, w * w, w >> 63, w % 10, w.sum(), words(w.to_bytes())), (words([0, 3]), words([1, 4]), words([1, 0]), words([5, 2]), 1, w))
same((floats(w)[0], word.to_float(-1)), (18446744073709551616.0, 18446744073709551616.0))
same((mix(0), mix(5, 0), mix(5, rounds = 2), mix(w, 0), mix(w, 2)[1]), (0xe220a8397b1dcdaf, 5, mix(mix(5)), w, mix(2, 2)))
same((word.counter(3, -1, 2), word.stream(2, 7)), (words([-1, 1, 3]), words([mix(7), mix(8)])))
same((word.add(-1, 1, 1), word.mul(1 << 62, 4), word.mod(-1, 10), word.shr(-1, 60), word.div(-2, 2), word.less(1, -1)), (1, 0, 5, 15, 0x7fffffffffffffff, True))
same(word.hex(word.sub(0, word.shl(1, 4))), "0xfffffffffffffff0")
---
ints([1]) + ints([1, 2]) ### value: different lengths
---
ints([1 << 62, 1 << 62]).sum() ### overflow: 64 bits
---
words(1) + 0.5 ### type: words + float
---
words(b"abc") ### value: multiple of 8
---
# JSON.
same(json.encode({"b": (1, 2.0), 3: None, "s": struct(x = b"hi", a = ints(1)), "t": "\n\x01é"}), '{"b":[1,2.0],"3":null,"s":{"a":[0],"x":"aGk="},"t":"\\n\\u0001é"}')
same(json.decode(' {"z": [1, 1.0, -1e2, 9223372036854775808.0, true], "a": "\\u00e9\\"", "": {}} '), {"z": [1, 1.0, -100.0, 9.223372036854776e18, True], "a": 'é"', "": {}})
same(json.decode("{", default = 7), 7)
---
json.decode("[1,]") ### value: at byte 4
---
json.encode(math.inf) ### value: JSON has no way
---
# Random streams.
random.seed(3)
first = [random.random(), random.gauss(), random.word()]
random.seed(3)
same([random.random(), random.gauss(), random.word()], first)
same(sorted(set([random.randint(-1, 2) for _ in range(60)])), [-1, 0, 1, 2])
cards = list(range(20))
random.shuffle(cards)
same((sorted(cards), cards == sorted(cards), random.choice("a"), random.uniform(2, 3) // 1), (list(range(20)), False, "a", 2.0))
noise = floats([random.gauss(1, 2) for _ in range(400)])
same((round(noise.sum() / 400), round(math.sqrt((noise - 1).dot(noise - 1) / 400))), (1, 2))
---
# Structs, sets, methods and modules as values.
s = struct(b = [1], a = lambda x: x + 1)
same((s.a(1), dir(s), dict(s)["b"], getattr(s, "c", 0), hasattr([], "pop")), (2, ["a", "b"], [1], 0, True))
same({struct(a = 1, b = 2): 3}[struct(b = 2, a = 1)], 3)
push, m, block = s.b.append, math, wait
push(block(m.floor(2.5)))
same(s.b, [1, 2])
t = set([1, 2])
t.update([3], (4,))
t.remove(1)
same((t.pop(), t.issuperset([3]), t.symmetric_difference([4, 5]), t.intersection([4]), t.difference([4])), (2, True, set([3, 5]), set([4]), set([3])))
s.b.append(s.b)
same(str(s.b), "[1, 2, [...]]")
same((min([2, 1], key = None), sorted([1, 2], None, True), max("ab", "c", key = len)), (1, [2, 1], "ab"))
same(len((1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, wait(17))), 17)
---
struct(a = 1).b ### attribute: it has [a]
---
{"a": 1, "a": 2} ### key: duplicate key
---
# Elements may be replaced during a loop, but not added or removed.
x, d = [1, 2], {"a": 1}
for v in x:
    x[1] = 9
for k in d:
    d[k] = v
same(d, {"a": 9})
for v in x: ### value: changed size
    x.append(v)
---
d = {"a": 1, "b": 2}
for k in d: ### value: changed size
    d[d.pop(k)] = 0
---
# Copies share nothing mutable, and keep aliases and cycles.
def counter():
    seen = []
    def count():
        seen.append(count)
        return len(seen)
    return count
original = counter()
original()
twin = copy(original)
same((twin(), twin(), original()), (2, 3, 2))
inner = [1]
packed = pack([inner, {"k": inner}, struct(a = words(1))])
packed[0].append(2)
same((inner, packed[1]["k"]), ([1], [1, 2]))
pack([len]) ### type: only data can
---
# Globals are frozen after the top level; their copies are not.
table = {"a": [floats(1)]}
def main():
    mine = dict(table)
    mine["b"] = 1
    table["a"][0][0] = 1 ### frozen: work on a copy
---
def main():
    if wait(False):
        x = 1
    return x ### name: local variable x
---
def f(a, *, b):
    pass
f(1, 2) ### argument: too many positional
---
def f(a, *, b):
    pass
f(1) ### argument: missing argument for b
---
wait(y = 1) ### argument: its parameters are x
---
sorted([1, 0], key = lambda x: 1 // x) ### zero_division: by zero
---
fail("bad", 1, sep = "-") ### fail: bad-1
