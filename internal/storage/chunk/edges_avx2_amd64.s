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
EACH(seven, 7)
EACH(lastItem, const_frameLen-1)
EACH(half, 0.5)
EACH(whole, 1.0)
EACH(lowHalf, 0x4330000000000000)  // 2^52
EACH(highHalf, 0x4530000080000000) // 2^84 + 2^63
EACH(halves, 0x4530000080100000)   // their sum

// There are too few registers, so what is the same in every lane is on the stack.
#define BASE 0(R14)
#define SIGNED 32(R14)
#define DIVISOR 64(R14)
#define START_WIDTH 96(R14)
#define START_MASK 128(R14)
#define ANCHOR_WIDTH 160(R14)
#define ANCHOR_MASK 192(R14)

#define VS R9
#define SLOTS R10

#define BIT_COUNTS Y14
#define ONES Y15

// KEEP spreads a value over a place on the stack, and leaves it in Y0 for KEEP_MASK, which keeps so many ones.
#define KEEP(value, place) VPBROADCASTQ value, Y0; VMOVDQA Y0, place
#define KEEP_MASK(place) VPSLLVQ Y0, ONES, Y0; VPXOR ONES, Y0, Y0; VMOVDQA Y0, place

// SPLIT loads 32 bits of each of four items, from the given byte on, into AX, BX, R11 and R12.
#define SPLIT(items, at) \
	MOVL at(items)(DX*8), AX       \
	MOVL (at+8)(items)(DX*8), BX   \
	MOVL (at+16)(items)(DX*8), R11 \
	MOVL (at+24)(items)(DX*8), R12

// REPEAT ends a pass: DX goes through the CX slots, four at once, and then back to 0.
#define REPEAT(pass) ADDQ $4, DX; CMPQ DX, CX; JLT pass; XORQ DX, DX

// PACKED loads into out, for each frame in Y2, the bits of a packed list from its item on.
// It does without a gather, which is slow on most processors that have nothing better than AVX2.
#define PACKED(bytes, at, width, out) \
	SPLIT(VS, at)                     \
	VPBROADCASTQ (bytes)(AX*1), out   \
	VPBROADCASTQ (bytes)(BX*1), Y9    \
	VPBROADCASTQ (bytes)(R11*1), Y10  \
	VPBROADCASTQ (bytes)(R12*1), Y11  \
	VPBLENDD     $0x0c, Y9, out, out  \
	VPBLENDD     $0xc0, Y11, Y10, Y10 \
	VPBLENDD     $0xf0, Y10, out, out \
	VPMULUDQ     width, Y2, Y8        \
	VPAND        seven<>(SB), Y8, Y8  \
	VPSRLVQ      Y8, out, out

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
	VMOVDQU     offset(DI)(AX*8), X10           \
	VMOVDQU     offset(DI)(BX*8), X11           \
	VINSERTI128 $1, offset(DI)(R11*8), Y10, Y10 \
	VINSERTI128 $1, offset(DI)(R12*8), Y11, Y11 \
	VPUNPCKLQDQ Y11, Y10, out                   \
	VPUNPCKHQDQ Y11, Y10, Y9                    \
	COUNT(out, first)                           \
	COUNT(Y9, second)                           \
	VPADDB      Y9, out, out                    \
	VPADDB      Y9, out, out

// func fetchAVX2(r *run, slots *int64, vs *float64, n int)
//
// n is a positive multiple of 4. One loop would wait on its own long chain of loads, so there are
// three, and each leaves what the next needs in slots and vs. SI has the column's starts, R13 its
// anchors and DI its planes.
TEXT ·fetchAVX2(SB), $256-32
	MOVQ r+0(FP), BX
	MOVQ slots+8(FP), SLOTS
	MOVQ vs+16(FP), VS
	MOVQ n+24(FP), CX
	MOVQ (run_values+column_starts+packed_bytes)(BX), SI
	MOVQ (run_values+column_anchors+packed_bytes)(BX), R13
	MOVQ (run_values+column_planes)(BX), DI
	LEAQ 31(SP), R14
	ANDQ $-32, R14

	VPCMPEQQ ONES, ONES, ONES
	VMOVDQU  bitCounts<>(SB), BIT_COUNTS
	KEEP(run_divisor(BX), DIVISOR)
	KEEP((run_values+column_base)(BX), BASE)
	KEEP((run_values+column_signed)(BX), SIGNED)
	KEEP((run_values+column_starts+packed_width)(BX), START_WIDTH)
	KEEP_MASK(START_MASK)
	KEEP((run_values+column_anchors+packed_width)(BX), ANCHOR_WIDTH)
	KEEP_MASK(ANCHOR_MASK)
	XORQ DX, DX

offsets:
	VMOVDQU  (SLOTS)(DX*8), Y1
	VPSRLQ   $const_frameShift, Y1, Y2
	VPMULUDQ START_WIDTH, Y2, Y0
	VPSRLQ   $3, Y0, Y0           // the byte that has the frame's start
	VPMULUDQ ANCHOR_WIDTH, Y2, Y1
	VPSRLQ   $3, Y1, Y1           // and its anchor
	VPSLLQ   $32, Y1, Y1
	VPOR     Y1, Y0, Y0
	VMOVDQU  Y0, (VS)(DX*8)
	REPEAT(offsets)

frames:
	// This is column.frame.
	VMOVDQU (SLOTS)(DX*8), Y1
	VPSRLQ  $const_frameShift, Y1, Y2
	VPAND   lastItem<>(SB), Y1, Y1    // j
	PACKED(SI, 0, START_WIDTH, Y3)
	PACKED(R13, 4, ANCHOR_WIDTH, Y0)
	VPSRLVQ START_WIDTH, Y3, Y4
	VPAND   START_MASK, Y3, Y3        // from
	VPAND   START_MASK, Y4, Y4        // to
	VPAND   ANCHOR_MASK, Y0, Y0
	VPADDQ  BASE, Y0, Y0
	VPSUBQ  Y3, Y4, Y5
	VPSLLQ  $8, Y1, Y4
	VPOR    Y5, Y4, Y4
	VPSLLQ  $32, Y4, Y4
	VPOR    Y3, Y4, Y4
	VMOVDQU Y4, (SLOTS)(DX*8)         // the first plane; above it the number of planes, and j

	// Less j times the bias, which is 0 for 64 planes as it is for none.
	VPAND   lastItem<>(SB), Y5, Y6
	VPADDQ  ONES, Y6, Y6
	VPSLLVQ Y6, Y1, Y6
	VPAND   SIGNED, Y6, Y6
	VPSUBQ  Y6, Y0, Y0
	VMOVDQU Y0, (VS)(DX*8)         // the sum so far
	REPEAT(frames)

sums:
	VMOVDQU  (SLOTS)(DX*8), Y3
	VPSRLQ   $40, Y3, Y1
	VPSLLVQ  Y1, ONES, Y1
	VPXOR    ONES, Y1, Y1
	VPSRLQ   $4, Y1, Y2
	VPAND    nibbles<>(SB), Y1, Y1
	VPAND    nibbles<>(SB), Y2, Y2
	VMOVDQU  (VS)(DX*8), Y0
	VPSLLQ   $24, Y3, Y5
	VPSRLQ   $56, Y5, Y5            // planes left
	VPXOR    Y6, Y6, Y6             // planes done

planes:
	// This is sumBefore, for four planes. A byte holds their weighted counts: at most 8 * 15.
	SPLIT(SLOTS, 0)
	PAIR(0, zero, one, Y7)
	PAIR(16, two, three, Y8)
	VPSLLQ  $2, Y8, Y8
	VPADDB  Y8, Y7, Y7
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
	JMP       planes

summed:
	// And this is toFloat. Each half of the integer becomes a float exactly, so only their sum rounds.
	MOVQ     DIVISOR, AX
	TESTQ    AX, AX
	JZ       store
	VPSRLQ   $32, Y0, Y1
	VPBLENDD $0xaa, lowHalf<>(SB), Y0, Y0
	VPXOR    highHalf<>(SB), Y1, Y1
	VSUBPD   halves<>(SB), Y1, Y1
	VADDPD   Y1, Y0, Y0
	CMPQ     AX, whole<>(SB)
	JEQ      store
	VDIVPD   DIVISOR, Y0, Y0

store:
	VMOVDQU Y0, (VS)(DX*8)
	REPEAT(sums)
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
