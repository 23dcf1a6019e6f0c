//go:build !purego

// These are run.fetchPortable and run.locatePortable for four edges at once, one in each lane. Read
// those first: the comments here name the Go functions and variables that each part stands for.

#include "go_asm.h"
#include "textflag.h"

#define WORDS(name, a, b, c, d) \
	DATA name<>+0(SB)/8, $a  \
	DATA name<>+8(SB)/8, $b  \
	DATA name<>+16(SB)/8, $c \
	DATA name<>+24(SB)/8, $d \
	GLOBL name<>(SB), RODATA|NOPTR, $32
#define EACH(name, x) WORDS(name, x, x, x, x)

WORDS(lanes, 0.0, 1.0, 2.0, 3.0)
WORDS(bitCounts, 0x0302020102010100, 0x0403030203020201, 0x0302020102010100, 0x0403030203020201)
EACH(nibbles, 0x0f0f0f0f0f0f0f0f)
EACH(zero, 0)
EACH(one, 1)
EACH(two, 2)
EACH(three, 3)
EACH(four, 4)
EACH(lastItem, const_frameLen-1)
EACH(half, 0.5)
EACH(whole, 1.0)
EACH(lowHalf, 0x4330000000000000)  // 2^52
EACH(highHalf, 0x4530000080000000) // 2^84 + 2^63
EACH(halves, 0x4530000080100000)   // their sum

#define VS R9
#define SLOTS R10

#define DIVISOR Y13
#define BIT_COUNTS Y14
#define ONES Y15

// SPLIT loads the low 32 bits of each of four slots into AX, BX, R11 and R12.
#define SPLIT \
	MOVL (SLOTS)(DX*8), AX    \
	MOVL 8(SLOTS)(DX*8), BX   \
	MOVL 16(SLOTS)(DX*8), R11 \
	MOVL 24(SLOTS)(DX*8), R12

// NEIGHBOURS loads two words of a list at each of those four places. Y10 gets the first and the third pair, and Y11 the others.
// It does without a gather, which is slow on most processors that have nothing better than AVX2.
#define NEIGHBOURS(offset, list) \
	VMOVDQU     offset(list)(AX*8), X10           \
	VMOVDQU     offset(list)(BX*8), X11           \
	VINSERTI128 $1, offset(list)(R11*8), Y10, Y10 \
	VINSERTI128 $1, offset(list)(R12*8), Y11, Y11

// COUNT replaces each byte of a plane with the count of its wanted bits, which Y1 and Y2 have for
// its low and high nibbles, or with zero in a lane whose frame has no such plane.
#define COUNT(plane, index) \
	VPSRLQ   $4, plane, Y10           \
	VPAND    Y1, plane, plane         \
	VPAND    Y2, Y10, Y10             \
	VPSHUFB  plane, BIT_COUNTS, plane \
	VPSHUFB  Y10, BIT_COUNTS, Y10     \
	VPADDB   Y10, plane, plane        \
	VPCMPGTQ index<>(SB), Y5, Y10     \
	VPAND    Y10, plane, plane

// PAIR counts two planes of each lane into out, the second twice.
#define PAIR(offset, first, second, out) \
	NEIGHBOURS(offset, DI)                      \
	VPUNPCKLQDQ Y11, Y10, out                   \
	VPUNPCKHQDQ Y11, Y10, Y9                    \
	COUNT(out, first)                           \
	COUNT(Y9, second)                           \
	VPADDB      Y9, out, out                    \
	VPADDB      Y9, out, out

// func fetchAVX2(r *run, f *frames, slots *int64, vs *float64, n int)
//
// n is a positive multiple of 4. SI has the frames and DI the planes, R8 the run's flags and R13 its divisor. DX counts the slots that are done.
TEXT ·fetchAVX2(SB), NOSPLIT, $0-40
	MOVQ    r+0(FP), BX
	MOVQ    f+8(FP), SI
	MOVQ    slots+16(FP), SLOTS
	MOVQ    vs+24(FP), VS
	MOVQ    n+32(FP), CX
	MOVQ    (run_values+column_planes)(BX), DI
	MOVBQZX run_flags(BX), R8
	MOVQ    run_divisor(BX), R13

	VPCMPEQQ     ONES, ONES, ONES
	VMOVDQU      bitCounts<>(SB), BIT_COUNTS
	VPBROADCASTQ run_divisor(BX), DIVISOR
	XORQ         DX, DX

loop:
	// This is column.frame.
	VMOVDQU (SLOTS)(DX*8), Y1
	VPAND   lastItem<>(SB), Y1, Y1 // j
	SPLIT
	SHRL    $const_frameShift, AX
	SHRL    $const_frameShift, BX
	SHRL    $const_frameShift, R11
	SHRL    $const_frameShift, R12
	NEIGHBOURS(frames_anchors, SI)
	VPUNPCKLQDQ Y11, Y10, Y0       // the sum so far
	NEIGHBOURS(frames_starts, SI)
	VPUNPCKLQDQ Y11, Y10, Y3       // from
	VPUNPCKHQDQ Y11, Y10, Y5       // to
	VPSUBQ  Y3, Y5, Y5             // planes left
	MOVL    frames_starts(SI)(AX*8), AX
	MOVL    frames_starts(SI)(BX*8), BX
	MOVL    frames_starts(SI)(R11*8), R11
	MOVL    frames_starts(SI)(R12*8), R12
	TESTQ   $const_signed, R8
	JZ      unbiased

	// Less j times the bias, which is 0 for 64 planes as it is for none.
	VPAND   lastItem<>(SB), Y5, Y6
	VPADDQ  ONES, Y6, Y6
	VPSLLVQ Y6, Y1, Y6
	VPSUBQ  Y6, Y0, Y0

unbiased:
	VPSLLVQ Y1, ONES, Y1
	VPSRLQ  $4, Y1, Y2
	VPANDN  nibbles<>(SB), Y1, Y1
	VPANDN  nibbles<>(SB), Y2, Y2
	VPXOR   Y6, Y6, Y6            // planes done

planes:
	// This is sumBefore, for four planes. A byte holds their weighted counts: at most 8 * 15.
	PAIR(0, zero, one, Y7)
	TESTQ   $const_narrow, R8
	JNZ     counted
	PAIR(16, two, three, Y8)
	VPSLLQ  $2, Y8, Y8
	VPADDB  Y8, Y7, Y7

counted:
	VPSADBW zero<>(SB), Y7, Y7
	VPSLLVQ Y6, Y7, Y7
	VPADDQ  Y7, Y0, Y0

	VPCMPGTQ  four<>(SB), Y5, Y7
	VMOVMSKPD Y7, AX
	TESTL     AX, AX
	JZ        summed
	VPADDQ    four<>(SB), Y6, Y6
	VPMINUD   four<>(SB), Y5, Y7 // no lane goes past the end of its frame
	VPSUBQ    Y7, Y5, Y5
	VPADDQ    Y7, Y3, Y3
	VMOVDQU   Y3, (SLOTS)(DX*8)
	SPLIT
	JMP       planes

summed:
	// And this is toFloat. Each half of the integer becomes a float exactly, so only their sum rounds.
	TESTQ    R13, R13
	JZ       store
	VPSRLQ   $32, Y0, Y1
	VPBLENDD $0xaa, lowHalf<>(SB), Y0, Y0
	VPXOR    highHalf<>(SB), Y1, Y1
	VSUBPD   halves<>(SB), Y1, Y1
	VADDPD   Y1, Y0, Y0
	CMPQ     R13, whole<>(SB)
	JEQ      store
	VDIVPD   DIVISOR, Y0, Y0

store:
	VMOVDQU Y0, (VS)(DX*8)
	ADDQ    $4, DX
	CMPQ    DX, CX
	JLT     loop
	VZEROUPPER
	RET

// func locateAVX2(r *run, w *sweep)
//
// This is run.locatePortable as if every scrape had been punctual, and follows locateAVX512. SI and
// R13 bound the holes that are still ahead. DX counts the edges that are done.
TEXT ·locateAVX2(SB), NOSPLIT, $0-16
	MOVQ r+0(FP), BX
	MOVQ w+8(FP), DX
	MOVQ run_holes(BX), SI
	MOVQ (run_holes+8)(BX), R13
	ADDQ SI, R13

	VPCMPEQQ     ONES, ONES, ONES
	VMOVDQA      ONES, Y6              // the next hole: at first, a made-up one before all slots
	VPBROADCASTQ sweep_rank(DX), Y7
	VPSUBQ       ONES, Y7, Y7
	VPBROADCASTQ run_origin(BX), Y8
	VPBROADCASTQ run_interval(BX), Y9
	VPBROADCASTQ run_slots(BX), Y10
	VPADDQ       ONES, Y10, Y10        // the last slot

	VCVTSI2SDQ   run_interval(BX), X15, X0
	VBROADCASTSD X0, Y0
	VMOVUPD      whole<>(SB), Y3
	VDIVPD       Y0, Y3, Y3                // 1 / interval
	VCVTSI2SDQ   sweep_step(DX), X15, X0
	VBROADCASTSD X0, Y0
	VMULPD       lanes<>(SB), Y0, Y4
	VADDPD       Y0, Y0, Y0
	VADDPD       Y0, Y0, Y5                // four steps
	MOVQ         run_interval(BX), AX
	IMULQ        sweep_after(DX), AX
	ADDQ         sweep_x(DX), AX
	VCVTSI2SDQ   AX, X15, X0
	VBROADCASTSD X0, Y0
	VADDPD       half<>(SB), Y0, Y0
	VADDPD       Y0, Y4, Y4                // the edges

	MOVQ sweep_slots(DX), R9
	MOVQ (sweep_slots+8)(DX), R11
	MOVQ sweep_ts(DX), R8
	MOVQ sweep_ranks(DX), R10
	MOVQ sweep_doubts(DX), DI
	XORQ DX, DX

loop:
	VMULPD      Y3, Y4, Y0
	VADDPD      Y5, Y4, Y4
	VCVTTPD2DQY Y0, X0
	VPMOVZXDQ   X0, Y0
	VPMINUD     Y10, Y0, Y0    // the slot
	VMOVDQU     Y0, (R9)(DX*8)
	VPMULUDQ    Y9, Y0, Y1
	VPADDQ      Y8, Y1, Y1
	VMOVDQU     Y1, (R8)(DX*8)
	VPADDQ      Y7, Y0, Y1     // its rank

holes:
	VPCMPGTQ  Y0, Y6, Y2
	VMOVMSKPD Y2, AX
	CMPL      AX, $15
	JNE       reached

ranked:
	VMOVDQU Y1, (R10)(DX*8)
	ADDQ    $4, DX
	CMPQ    DX, R11
	JLT     loop
	VZEROUPPER
	RET

reached:
	VPCMPEQQ  Y6, Y0, Y2
	VMOVMSKPD Y2, AX
	MOVQ      DX, CX
	SHLQ      CX, AX
	SHRQ      $6, CX
	ORQ       AX, (DI)(CX*8)
	VPCMPGTQ  Y6, Y0, Y2
	VPTEST    Y2, Y2
	JZ        ranked
	VPADDQ    Y2, Y1, Y1
	VPADDQ    ONES, Y7, Y7
	MOVQ      $(2*const_maxSlots), AX
	CMPQ      SI, R13
	JEQ       next
	MOVWQZX   (SI), AX
	ADDQ      $2, SI

next:
	SHRQ         $1, AX
	VMOVQ        AX, X6
	VPBROADCASTQ X6, Y6
	JMP          holes
