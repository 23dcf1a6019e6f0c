//go:build !purego

// This is run.sweepPortable for eight times at once, one in each lane. Read that first: the comments
// here name the Go functions and variables that each part stands for.

#include "go_asm.h"
#include "textflag.h"

DATA lanes<>+0(SB)/8, $0x0706050403020100
GLOBL lanes<>(SB), RODATA|NOPTR, $8
DATA eachByte<>+0(SB)/8, $0x0101010101010101
GLOBL eachByte<>(SB), RODATA|NOPTR, $8
DATA reach<>+0(SB)/8, $56
GLOBL reach<>(SB), RODATA|NOPTR, $8

// Greater than, for signed integers.
#define ABOVE $6

#define CONSTANT(value, reg) MOVQ value, AX; VPBROADCASTQ AX, reg

// These are set up before the loop. Z0 to Z9 are scratch.
#define RANK Z10
#define ORIGIN Z11
#define INTERVAL Z12
#define PER_INTERVAL Z13
#define TIMES Z14
#define EIGHT_STEPS Z16
#define LAST_SLOT Z17
#define BASE Z18
#define SIGNED Z19
#define DIVISOR Z20
#define START_WIDTH Z21
#define START_MASK Z22
#define ANCHOR_WIDTH Z23
#define ANCHOR_MASK Z24
#define ONES Z25
#define SEVEN Z26
#define LAST_ITEM Z27
#define TRANSPOSE Z28
#define WEIGHTS Z29
#define WORD_ONES Z30
#define EIGHT Z31

// PACKED loads into out, for each frame in Z2, the bits of a packed list from its item on. The
// eight items are usually within 64 bytes, which one load and a shuffle fetch faster than a gather.
#define PACKED(bytes, width, out, near, done) \
	VPMULUDQ     width, Z2, Z8            \
	VPSRLQ       $3, Z8, Z9               \
	VPBROADCASTQ X9, out                  \
	VPSUBQ       out, Z9, out             \
	VPCMPQ.BCST  ABOVE, reach<>(SB), out, K2 \
	KTESTB       K2, K2                   \
	JZ           near                     \
	KXNORB       K2, K2, K2               \
	VPGATHERQQ   (bytes)(Z9*1), K2, out   \
	JMP          done                     \
near:                                     \
	VMOVQ        X9, AX                   \
	VPMULLQ.BCST eachByte<>(SB), out, out \
	VPADDQ.BCST  lanes<>(SB), out, out    \
	VPERMB       (bytes)(AX*1), out, out  \
done:                                     \
	VPANDQ       SEVEN, Z8, Z8            \
	VPSRLVQ      Z8, out, out

// COUNT counts the wanted bits in eight planes for one lane, whose first plane and mask are on the
// stack, and shifts each count into the top of its word of counts.
#define COUNT(lane, counts) \
	MOVQ         (8*lane)(R14), AX     \
	VPBROADCASTQ (64+8*lane)(R14), Z9  \
	VPANDQ       (DI)(AX*8), Z9, Z9    \
	VPOPCNTQ     Z9, Z9                \
	VPSHRDQ      $8, Z9, counts, counts

// func sweepAVX512(r *run, x, step, rank int64, n int, ts *int64, vs *float64, ranks *int64)
//
// n is positive. SI has the column's starts, R13 its anchors and DI its planes; R14 is two aligned
// lines of the stack. DX counts the times that are done, and CX those that are left.
TEXT ·sweepAVX512(SB), $192-64
	MOVQ r+0(FP), BX
	MOVQ n+32(FP), CX
	MOVQ ts+40(FP), R8
	MOVQ vs+48(FP), R9
	MOVQ ranks+56(FP), R10
	MOVQ (run_values+column_starts+packed_bytes)(BX), SI
	MOVQ (run_values+column_anchors+packed_bytes)(BX), R13
	MOVQ (run_values+column_planes)(BX), DI
	MOVQ run_divisor(BX), R11
	MOVQ $0x3ff0000000000000, R12 // 1.0
	LEAQ 63(SP), R14
	ANDQ $-64, R14

	VPBROADCASTQ rank+24(FP), RANK
	VPBROADCASTQ run_origin(BX), ORIGIN
	VPBROADCASTQ run_interval(BX), INTERVAL
	VPBROADCASTQ (run_values+column_base)(BX), BASE
	VPBROADCASTQ (run_values+column_signed)(BX), SIGNED
	VPBROADCASTQ (run_values+column_starts+packed_width)(BX), START_WIDTH
	VPBROADCASTQ (run_values+column_anchors+packed_width)(BX), ANCHOR_WIDTH
	VPBROADCASTQ R11, DIVISOR
	CONSTANT($-1, ONES)
	CONSTANT($7, SEVEN)
	CONSTANT($8, EIGHT)
	CONSTANT($(const_frameLen-1), LAST_ITEM)
	CONSTANT($0x8040201008040201, WEIGHTS)
	CONSTANT($0x0001000100010001, WORD_ONES)
	VPADDQ.BCST  run_slots(BX), ONES, LAST_SLOT
	VPSLLVQ      START_WIDTH, ONES, START_MASK   // both masks are inverted
	VPSLLVQ      ANCHOR_WIDTH, ONES, ANCHOR_MASK

	// Byte p of word l of TRANSPOSE is 8p+l.
	VPMOVZXBQ lanes<>(SB), TIMES
	VPBROADCASTQ eachByte<>(SB), Z0
	CONSTANT($0x3830282018100800, Z1)
	VPMULLQ   TIMES, Z0, Z0
	VPADDQ    Z1, Z0, TRANSPOSE

	// A slot is (x + 0.5) * (1 / interval), truncated. The half keeps the product further from
	// a whole number than rounding can move it.
	VPBROADCASTQ step+16(FP), EIGHT_STEPS
	VPMULLQ      EIGHT_STEPS, TIMES, TIMES
	VPADDQ.BCST  x+8(FP), TIMES, TIMES
	VCVTQQ2PD    TIMES, TIMES
	CONSTANT($0x3fe0000000000000, Z1)
	VADDPD       Z1, TIMES, TIMES
	VPSLLQ       $3, EIGHT_STEPS, EIGHT_STEPS
	VCVTQQ2PD    EIGHT_STEPS, EIGHT_STEPS
	VPBROADCASTQ R12, Z0
	VCVTQQ2PD    INTERVAL, Z1
	VDIVPD       Z1, Z0, PER_INTERVAL

	XORQ DX, DX

loop:
	// K1 has a bit for each of up to eight times left. Spare lanes read, but do not store.
	MOVQ    $8, AX
	CMPQ    CX, AX
	CMOVQLT CX, AX
	MOVQ    $-1, BX
	BZHIQ   AX, BX, AX
	KMOVB   AX, K1

	VMULPD     PER_INTERVAL, TIMES, Z1
	VADDPD     EIGHT_STEPS, TIMES, TIMES
	VCVTTPD2QQ Z1, Z1
	VPMINUQ    LAST_SLOT, Z1, Z1         // the slot
	VPADDQ     RANK, Z1, Z2
	VMOVDQU64  Z2, K1, (R10)(DX*8)
	VPMULLQ    INTERVAL, Z1, Z2
	VPADDQ     ORIGIN, Z2, Z2
	VMOVDQU64  Z2, K1, (R8)(DX*8)

	// This is column.frame.
	VPSRLQ  $const_frameShift, Z1, Z2
	VPANDQ  LAST_ITEM, Z1, Z1         // j
	PACKED(SI, START_WIDTH, Z3, startsNear, haveStarts)
	PACKED(R13, ANCHOR_WIDTH, Z0, anchorsNear, haveAnchors)
	VPSRLVQ START_WIDTH, Z3, Z4
	VPANDNQ Z3, START_MASK, Z3        // from
	VPANDNQ Z4, START_MASK, Z4        // to
	VPANDNQ Z0, ANCHOR_MASK, Z0
	VPADDQ  BASE, Z0, Z0              // the sum so far
	VPSUBQ  Z3, Z4, Z5                // planes left

	// Less j times the bias, which is 0 for 64 planes as it is for none.
	VPADDQ  ONES, Z5, Z6
	VPANDQ  LAST_ITEM, Z5, Z7
	VPTESTMQ SIGNED, Z7, K3
	VPSLLVQ Z6, Z1, Z6
	VPSUBQ  Z6, Z0, K3, Z0

	VPSLLVQ   Z1, ONES, Z1
	VPXORQ    ONES, Z1, Z1
	VMOVDQA64 Z1, 64(R14)
	VPXORQ    Z6, Z6, Z6 // planes done

planes:
	// This is sumBefore, for eight planes. Counts of planes beyond a frame get no weight.
	VMOVDQA64  Z3, (R14)
	VPXORQ     Z7, Z7, Z7
	COUNT(0, Z7)
	COUNT(1, Z7)
	COUNT(2, Z7)
	COUNT(3, Z7)
	COUNT(4, Z7)
	COUNT(5, Z7)
	COUNT(6, Z7)
	COUNT(7, Z7)
	VPERMB     Z7, TRANSPOSE, Z7
	VPSLLQ     $3, Z5, Z8
	VPSLLVQ    Z8, ONES, Z8
	VPANDNQ    WEIGHTS, Z8, Z8
	VPMADDUBSW Z7, Z8, Z7
	VPMADDWD   WORD_ONES, Z7, Z7
	VPSLLQ     $32, Z7, Z8
	VPADDQ     Z8, Z7, Z7
	VPSRLQ     $32, Z7, Z7
	VPSLLVQ    Z6, Z7, Z7
	VPADDQ     Z7, Z0, Z0

	VPCMPQ  ABOVE, EIGHT, Z5, K3
	KTESTB  K3, K3
	JZ      summed
	VPADDQ  EIGHT, Z6, Z6
	VPADDQ  EIGHT, Z3, Z3
	VPMINUQ Z4, Z3, Z3
	VPSUBQ  Z3, Z4, Z5
	JMP     planes

summed:
	// And this is toFloat.
	TESTQ     R11, R11
	JZ        store
	VCVTQQ2PD Z0, Z0
	CMPQ      R11, R12
	JEQ       store
	VDIVPD    DIVISOR, Z0, Z0

store:
	VMOVDQU64 Z0, K1, (R9)(DX*8)
	ADDQ      $8, DX
	SUBQ      $8, CX
	JGT       loop
	VZEROUPPER
	RET
