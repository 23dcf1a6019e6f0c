//go:build !purego

// This is extrapolation.allPortable for four steps at once, one in each lane. Read that first: the
// names here are its names, and each result must have its bits, so no arithmetic may be reordered.

#include "go_asm.h"
#include "textflag.h"

#define EACH(name, x) \
	DATA name<>+0(SB)/8, $x  \
	DATA name<>+8(SB)/8, $x  \
	DATA name<>+16(SB)/8, $x \
	DATA name<>+24(SB)/8, $x \
	GLOBL name<>(SB), RODATA|NOPTR, $32

EACH(thousand, 1000.0)
EACH(slack, 1.1)
EACH(half, 0.5)
EACH(absent, 0x7ff0000000000002)   // steps.Absent
EACH(lowHalf, 0x4330000000000000)  // 2^52
EACH(highHalf, 0x4530000080000000) // 2^84 + 2^63
EACH(halves, 0x4530000080100000)   // their sum

// TO_FLOAT converts integers. Each half of one becomes a float exactly, so only their sum rounds.
#define TO_FLOAT(x) \
	VPSRLQ   $32, x, Y4                 \
	VPBLENDD $0xaa, lowHalf<>(SB), x, x \
	VPXOR    highHalf<>(SB), Y4, Y4     \
	VSUBPD   halves<>(SB), Y4, Y4       \
	VADDPD   Y4, x, x

// Comparisons that are false for NaN, as Go's are.
#define LT $0x11
#define GE $0x1d
#define GT $0x1e

// A stretch for each lane.
#define BEFORE Y7
#define AFTER Y8
#define GAPS Y9
#define SAMPLED Y10
#define TO_START Y11
#define TO_END Y12
#define FACTOR Y13

#define FULL Y6 // all ones in the lanes that have a result
#define ENDS Y14
#define ZERO Y15

// There are too few registers, so these are on the stack.
#define STEP 0(SP)
#define FOUR_STEPS 32(SP)
#define WIDTH 64(SP)
#define SECONDS 96(SP)

#define KEEP(value, place) VPBROADCASTQ value, Y0; VMOVDQU Y0, place

// func extrapolateAVX2(x *extrapolation, first, last columns, out *float64, n int)
//
// n is at least 4.
TEXT ·extrapolateAVX2(SB), NOSPLIT, $128-72
	MOVQ x+0(FP), BX
	MOVQ first_t+8(FP), R8
	MOVQ first_v+16(FP), R9
	MOVQ first_rank+24(FP), R10
	MOVQ last_t+32(FP), R11
	MOVQ last_v+40(FP), R12
	MOVQ last_rank+48(FP), SI
	MOVQ out+56(FP), DI
	MOVQ n+64(FP), CX

	VPXOR        ZERO, ZERO, ZERO
	VPXOR        GAPS, GAPS, GAPS              // no window with a result has none, so the first measures
	KEEP(extrapolation_width(BX), WIDTH)
	KEEP(extrapolation_seconds(BX), SECONDS)
	KEEP(extrapolation_step(BX), STEP)
	VPSLLQ       $2, Y0, Y1
	VMOVDQU      Y1, FOUR_STEPS
	VPADDQ       Y0, Y0, Y1
	VPBLENDD     $0xcc, Y0, ZERO, Y0           // 0, 1, 0 and 1 steps
	VPBLENDD     $0xf0, Y1, ZERO, Y1           // 0, 0, 2 and 2
	VPBROADCASTQ extrapolation_start(BX), ENDS
	VPADDQ       Y0, ENDS, ENDS
	VPADDQ       Y1, ENDS, ENDS

	XORQ DX, DX
	SUBQ $4, CX // where the last four start

loop:
	VMOVDQU  (SI)(DX*8), Y2
	VPSUBQ   (R10)(DX*8), Y2, Y2   // gaps
	VPCMPGTQ ZERO, Y2, FULL
	VMOVDQU  (R8)(DX*8), Y0
	VPSUBQ   ENDS, Y0, Y0
	VPADDQ   WIDTH, Y0, Y0         // before
	VPSUBQ   (R11)(DX*8), ENDS, Y1 // after
	VPADDQ   FOUR_STEPS, ENDS, ENDS

	VPXOR  BEFORE, Y0, Y3
	VPXOR  AFTER, Y1, Y4
	VPXOR  GAPS, Y2, Y5
	VPOR   Y4, Y3, Y3
	VPOR   Y5, Y3, Y3
	VPTEST FULL, Y3
	JZ     measured

	// This is measure, for all lanes if the stretch of any has changed.
	VMOVDQA   Y0, BEFORE
	VMOVDQA   Y1, AFTER
	VMOVDQA   Y2, GAPS
	VMOVDQU   WIDTH, Y3
	VPSUBQ    Y0, Y3, Y3
	VPSUBQ    Y1, Y3, Y3
	TO_FLOAT(Y3)
	TO_FLOAT(Y0)
	TO_FLOAT(Y1)
	TO_FLOAT(Y2)
	VDIVPD    thousand<>(SB), Y3, SAMPLED
	VDIVPD    thousand<>(SB), Y0, TO_START
	VDIVPD    thousand<>(SB), Y1, TO_END
	VDIVPD    Y2, SAMPLED, Y2              // gap
	VMULPD    slack<>(SB), Y2, Y3
	VMULPD    half<>(SB), Y2, Y2
	VCMPPD    GE, Y3, TO_START, Y4
	VBLENDVPD Y4, Y2, TO_START, TO_START
	VCMPPD    GE, Y3, TO_END, Y4
	VBLENDVPD Y4, Y2, TO_END, TO_END
	VADDPD    TO_START, SAMPLED, Y3
	VADDPD    TO_END, Y3, Y3
	VDIVPD    SAMPLED, Y3, Y3
	VDIVPD    SECONDS, Y3, FACTOR

measured:
	VMOVUPD (R9)(DX*8), Y0  // first
	VMOVUPD (R12)(DX*8), Y1
	VSUBPD  Y0, Y1, Y1      // change
	VMOVAPD FACTOR, Y2
	TESTQ   $const_counter, extrapolation_kind(BX)
	JZ      store

	// Y5: the lanes whose counter may have been zero inside the window.
	VCMPPD  GT, ZERO, Y1, Y5
	VCMPPD  GE, ZERO, Y0, Y3
	VANDPD  Y3, Y5, Y5
	VADDPD  TO_START, TO_START, Y3
	VMULPD  Y1, Y3, Y3
	VMULPD  SAMPLED, Y0, Y4
	VCMPPD  GT, Y3, Y4, Y4
	VANDNPD Y5, Y4, Y5
	VTESTPD FULL, Y5
	JZ      store

	VDIVPD    Y1, Y0, Y3
	VMULPD    Y3, SAMPLED, Y3      // toZero
	VCMPPD    LT, TO_START, Y3, Y4
	VANDPD    Y4, Y5, Y5
	VADDPD    Y3, SAMPLED, Y3
	VADDPD    TO_END, Y3, Y3
	VDIVPD    SAMPLED, Y3, Y3
	VDIVPD    SECONDS, Y3, Y3
	VBLENDVPD Y5, Y3, Y2, Y2

store:
	VMULPD    Y2, Y1, Y1
	VMOVUPD   absent<>(SB), Y3
	VBLENDVPD FULL, Y1, Y3, Y3
	VMOVUPD   Y3, (DI)(DX*8)
	ADDQ      $4, DX

next:
	CMPQ DX, CX
	JLE  loop
	LEAQ 4(CX), AX
	CMPQ DX, AX
	JEQ  done

	// Fewer than four are left, so go back over some that are done.
	VPSUBQ STEP, ENDS, ENDS
	DECQ   DX
	JMP    next

done:
	VZEROUPPER
	RET
