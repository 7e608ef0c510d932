// Qiskit's standard gates that are not one controlled matrix. Each is exact,
// global phase included, so that it can be controlled.
gate id a { }
gate u0(cycles) a { }
gate swap a, b { cx a, b; cx b, a; cx a, b; }
gate cswap c, a, b { cx b, a; ccx c, a, b; cx b, a; }
gate dcx a, b { cx a, b; cx b, a; }
gate iswap a, b { cz a, b; s a; s b; swap a, b; }
gate rzz(t) a, b { cx a, b; rz(t) b; cx a, b; }
gate rxx(t) a, b { cx a, b; rx(t) a; cx a, b; }
gate ryy(t) a, b { cy a, b; ry(t) a; cy a, b; }
gate rzx(t) a, b { cz a, b; rx(t) b; cz a, b; }
gate ecr a, b { rzx(pi/2) a, b; x a; }
gate xx_plus_yy(t, beta) a, b { cx a, b; ctrl @ r(t, -beta) b, a; cx a, b; }
gate xx_minus_yy(t, beta) a, b { cx a, b; negctrl @ r(t, beta) b, a; cx a, b; }
gate rccx a, b, c { cz a, c; ctrl(2) @ z a, b, c; ctrl @ cy a, b, c; }
gate rc3x a, b, c, d { ctrl(2) @ rz(-pi) a, b, d; ctrl(3) @ rx(-pi) a, b, c, d; }
gate rcccx a, b, c, d { rc3x a, b, c, d; }

// Amazon Braket's gates that are not Qiskit's under another name. Its angles are in radians.
gate cphaseshift00(t) a, b { negctrl(2) @ gphase(t) a, b; }
gate cphaseshift01(t) a, b { negctrl @ p(t) a, b; }
gate cphaseshift10(t) a, b { negctrl @ p(t) b, a; }
gate pswap(t) a, b { cx a, b; p(t) b; cx b, a; cx a, b; }
gate xy(t) a, b { xx_plus_yy(-t, 0) a, b; }
gate gpi(phi) a { U(pi, phi, pi - phi) a; }
gate gpi2(phi) a { r(pi/2, phi) a; }
gate ms(alpha, beta, t) a, b { cx a, b; negctrl @ r(t, alpha + beta) b, a; ctrl @ r(t, alpha - beta) b, a; cx a, b; }

// Quantinuum's, from hqslib1.inc.
gate ZZ a, b { rzz(pi/2) a, b; }
gate Rxxyyzz(alpha, beta, gamma) a, b { rxx(alpha) a, b; ryy(beta) a, b; rzz(gamma) a, b; }
