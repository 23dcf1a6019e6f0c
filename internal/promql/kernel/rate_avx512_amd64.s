//go:build !purego

// This is extrapolation.allPortable for eight steps at once, one in each lane. Read that first: the
// names here are its names, and each result must have its bits, so no arithmetic may be reordered.

#include "go_asm.h"
#include "textflag.h"
#include "avx512_amd64.h"

DATA lanes<>+0(SB)/8, $0x0706050403020100
GLOBL lanes<>(SB), RODATA|NOPTR, $8

// Comparisons that are false for NaN, as Go's are.
#define LT $0x11
#define GE $0x1d
#define GT $0x1e
#define NOT_GT $0x1a // true for NaN

// Greater than, for signed integers.
#define ABOVE $6

// A timing for each lane.
#define BEFORE Z24
#define AFTER Z25
#define GAPS Z26
#define SAMPLED Z27
#define TO_START Z28
#define TO_END Z29
#define FACTOR Z30

#define LEAST_GAPS Z14 // the timing holds for any number of gaps from this up to GAPS
#define TWICE_TO_START Z13

#define THOUSANDTH Z10
#define PER_SECOND Z11
#define NEAR Z12
#define ENDS Z16
#define EIGHT_STEPS Z17
#define WIDTH Z18
#define SECONDS Z19
#define THOUSAND Z20
#define SLACK Z21
#define HALF Z22
#define ABSENT Z23
#define ZERO Z31

// func extrapolateAVX512(x *extrapolation, first, last columns, out *float64, n int)
TEXT ·extrapolateAVX512(SB), NOSPLIT, $0-72
	MOVQ x+0(FP), BX
	MOVQ first_t+8(FP), R8
	MOVQ first_v+16(FP), R9
	MOVQ first_rank+24(FP), R10
	MOVQ last_t+32(FP), R11
	MOVQ last_v+40(FP), R12
	MOVQ last_rank+48(FP), SI
	MOVQ out+56(FP), DI
	MOVQ n+64(FP), CX

	VPMOVZXBQ    lanes<>(SB), ENDS
	VPBROADCASTQ extrapolation_step(BX), EIGHT_STEPS
	VPMULLQ      EIGHT_STEPS, ENDS, ENDS
	VPADDQ.BCST  extrapolation_start(BX), ENDS, ENDS
	VPSLLQ       $3, EIGHT_STEPS, EIGHT_STEPS
	VPBROADCASTQ extrapolation_width(BX), WIDTH
	VPBROADCASTQ extrapolation_seconds(BX), SECONDS
	CONSTANT($0x408f400000000000, THOUSAND)
	CONSTANT($0x3ff199999999999a, SLACK) // 1.1
	CONSTANT($0x3fe0000000000000, HALF)
	CONSTANT($0x7ff0000000000002, ABSENT) // steps.Absent
	CONSTANT($0x3ff1700000000000, NEAR)   // a little less than 1.1
	CONSTANT($0x3ff0000000000000, Z0)
	VDIVPD       THOUSAND, Z0, THOUSANDTH
	VDIVPD       SECONDS, Z0, PER_SECOND
	VPXORQ       ZERO, ZERO, ZERO
	VPXORQ       LEAST_GAPS, LEAST_GAPS, LEAST_GAPS
	VPXORQ       GAPS, GAPS, GAPS        // no window with a result has none, so the first measures

	// K7 is all ones for a counter, else all zeros.
	MOVQ  extrapolation_kind(BX), AX
	ANDQ  $const_counter, AX
	NEGQ  AX
	KMOVB AX, K7

	XORQ DX, DX
	KXNORB K1, K1, K1

loop:
	// K1 has a bit for each of up to eight steps left, and K2 for those that have a result.
	CMPQ CX, $8
	JLT  few

step:
	VMOVDQU64.Z (SI)(DX*8), K1, Z2
	VPSUBQ.Z    (R10)(DX*8), Z2, K1, Z2   // gaps
	VPCMPQ      ABOVE, ZERO, Z2, K2
	VMOVDQU64.Z (R8)(DX*8), K1, Z0
	VPSUBQ      ENDS, Z0, Z0
	VPADDQ      WIDTH, Z0, Z0             // before
	VPSUBQ.Z    (R11)(DX*8), ENDS, K1, Z1 // after
	VPADDQ      EIGHT_STEPS, ENDS, ENDS

	VPXORQ     BEFORE, Z0, Z3
	VPMINSQ    GAPS, Z2, Z4
	VPMAXSQ    LEAST_GAPS, Z4, Z4
	VPXORQ     Z2, Z4, Z4
	VPXORQ     AFTER, Z1, Z5
	VPTERNLOGQ $0xfe, Z3, Z4, Z5 // OR
	VPTESTMQ   Z5, Z5, K2, K3
	KTESTB     K3, K3
	JZ         measured

	// This is measure, for all lanes if the timing of any has changed.
	VMOVDQA64 Z0, BEFORE
	VMOVDQA64 Z1, AFTER
	VMOVDQA64 Z2, GAPS
	VPSUBQ    Z0, WIDTH, Z3
	VPSUBQ    Z1, Z3, Z3
	VCVTQQ2PD Z3, SAMPLED
	VCVTQQ2PD Z0, TO_START
	VCVTQQ2PD Z1, TO_END
	VCVTQQ2PD Z2, Z2
	DIVIDE(SAMPLED, THOUSAND, THOUSANDTH)
	DIVIDE(TO_START, THOUSAND, THOUSANDTH)
	DIVIDE(TO_END, THOUSAND, THOUSANDTH)

	// Where both edges are clearly nearer than 1.1 gaps, they also are if a scrape is missing.
	VMAXPD      TO_START, TO_END, Z3
	VMULPD      Z2, Z3, Z3
	VMULPD      NEAR, SAMPLED, Z4
	VCMPPD      GE, Z4, Z3, K2, K3
	VMOVDQA64.Z GAPS, K3, LEAST_GAPS
	KTESTB      K3, K3
	JZ          near
	VDIVPD      Z2, SAMPLED, Z2      // gap
	VMULPD      SLACK, Z2, Z3
	VCMPPD      GE, Z3, TO_START, K3
	VMULPD      HALF, Z2, K3, TO_START
	VCMPPD      GE, Z3, TO_END, K3
	VMULPD      HALF, Z2, K3, TO_END

near:
	VADDPD TO_START, TO_START, TWICE_TO_START
	VADDPD TO_START, SAMPLED, Z3
	VADDPD TO_END, Z3, Z3
	VDIVPD SAMPLED, Z3, FACTOR
	DIVIDE(FACTOR, SECONDS, PER_SECOND)

measured:
	VMOVUPD.Z (R9)(DX*8), K1, Z0  // first
	VMOVUPD.Z (R12)(DX*8), K1, Z1
	VSUBPD    Z0, Z1, Z1          // change
	VMOVAPD   FACTOR, Z2

	// K3: the lanes whose counter may have been zero inside the window.
	VCMPPD GT, ZERO, Z1, K7, K3
	VMULPD Z1, TWICE_TO_START, Z3
	VMULPD SAMPLED, Z0, Z4
	VCMPPD NOT_GT, Z3, Z4, K3, K3
	KTESTB K2, K3
	JZ     store

	VCMPPD GE, ZERO, Z0, K3, K3
	VDIVPD Z1, Z0, Z3
	VMULPD Z3, SAMPLED, Z3          // toZero
	VCMPPD LT, TO_START, Z3, K3, K3
	VADDPD Z3, SAMPLED, Z3
	VADDPD TO_END, Z3, Z3
	VDIVPD SAMPLED, Z3, Z3
	VDIVPD SECONDS, Z3, K3, Z2

store:
	VMOVAPD ABSENT, Z3
	VMULPD  Z2, Z1, K2, Z3
	VMOVUPD Z3, K1, (DI)(DX*8)
	ADDQ    $8, DX
	SUBQ    $8, CX
	JGT     loop
	VZEROUPPER
	RET

few:
	MOVQ  $-1, AX
	BZHIQ CX, AX, AX
	KMOVB AX, K1
	JMP   step
