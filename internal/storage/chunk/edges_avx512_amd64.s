//go:build !purego

// These are run.locatePortable and run.fetchPortable for eight edges at once, one in each lane. Read
// those first: the comments here name the Go functions and variables that each part stands for.

#include "go_asm.h"
#include "textflag.h"
#include "avx512_amd64.h"

DATA reach<>+0(SB)/8, $56
GLOBL reach<>(SB), RODATA|NOPTR, $8

// Capitals are set up before a loop. Z0 to Z9 are scratch.
#define ONES Z25
#define SEVEN Z26

// PACKED loads into out the bits of a packed list from the items in Z2 on, which ascend. The eight
// are usually within 64 bytes, which one load and a shuffle fetch faster than a gather.
#define PACKED(bytes, width, out, near, done) \
	VPMULDQ      width, Z2, Z8            \
	VPSRAQ       $3, Z8, Z9               \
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

#define RANK Z10
#define ORIGIN Z11
#define INTERVAL Z12
#define PER_INTERVAL Z13
#define EDGES Z14
#define EIGHT_STEPS Z16
#define LAST_SLOT Z17
#define AFTER Z18
#define HOLE Z19
#define LATE_WIDTH Z20
#define LATE_MASK Z21
#define MAX_LATE Z22
#define HALF_PER_INTERVAL Z23

// func locateAVX512(r *run, w *sweep)
//
// SI has the list of latenesses, or the bits of the late slots, and R11 the flag that says which.
// R12 and R13 bound the holes that are still ahead. DX counts the edges that are done, and CX those
// that are left.
TEXT ·locateAVX512(SB), NOSPLIT, $0-16
	MOVQ r+0(FP), BX
	MOVQ w+8(FP), DX
	MOVQ run_holes(BX), R12
	MOVQ (run_holes+8)(BX), R13
	ADDQ R12, R13

	CONSTANT($-1, ONES)
	CONSTANT($7, SEVEN)
	VPBROADCASTQ sweep_rank(DX), RANK
	VPBROADCASTQ sweep_after(DX), AFTER
	VPBROADCASTQ run_origin(BX), ORIGIN
	VPBROADCASTQ run_interval(BX), INTERVAL
	VPBROADCASTQ run_maxLate(BX), MAX_LATE
	VPADDQ.BCST  run_slots(BX), ONES, LAST_SLOT
	VPTESTMQ     AFTER, AFTER, K7
	VMOVDQA64    ONES, HOLE                     // every edge is past this, and so loads the first

	MOVBQZX run_flags(BX), R11
	ANDQ    $(const_someLate|const_allLate), R11
	MOVQ    (run_late+packed_bytes)(BX), SI
	MOVQ    (run_late+packed_width)(BX), AX
	MOVQ    $1, CX
	CMPQ    R11, $const_someLate
	CMOVQEQ run_lateSlots(BX), SI
	CMOVQEQ CX, AX
	VPBROADCASTQ AX, LATE_WIDTH
	VPSLLVQ      LATE_WIDTH, ONES, LATE_MASK // inverted
	VPSUBQ       ONES, RANK, RANK            // for the hole that is none

	// A slot is (x + 0.5) * (1 / interval), truncated. The half keeps the product further from
	// a whole number than rounding can move it.
	VPMOVZXBQ    lanes<>(SB), EDGES
	VPBROADCASTQ sweep_step(DX), EIGHT_STEPS
	VPMULLQ      EIGHT_STEPS, EDGES, EDGES
	VPADDQ.BCST  sweep_x(DX), EDGES, EDGES
	VPSLLQ       $3, EIGHT_STEPS, EIGHT_STEPS
	CONSTANT(ONE_POINT_ZERO, Z0)
	VCVTQQ2PD    INTERVAL, Z1
	VDIVPD       Z1, Z0, PER_INTERVAL
	CONSTANT($0x3fe0000000000000, Z1)
	VMULPD       Z1, PER_INTERVAL, HALF_PER_INTERVAL

	MOVQ sweep_slots(DX), R9
	MOVQ (sweep_slots+8)(DX), CX
	MOVQ sweep_ts(DX), R8
	MOVQ sweep_ranks(DX), R10
	MOVQ sweep_doubts(DX), DI
	XORQ DX, DX

loop:
	LEFT
	VCVTQQ2PD   EDGES, Z1
	VFMADD213PD HALF_PER_INTERVAL, PER_INTERVAL, Z1
	VCVTTPD2QQ  Z1, Z1
	VPMINUQ     LAST_SLOT, Z1, Z1 // spare lanes may be past the run
	VPADDQ      AFTER, Z1, Z0     // the slot
	VMOVDQA64   ORIGIN, Z4
	KXORB       K4, K4, K4        // the doubts
	TESTQ       R11, R11
	JZ          located

	// One load has the lateness of the slot before (Z5), and of the slot itself (Z3).
	VPADDQ    ONES, Z0, Z2
	PACKED(SI, LATE_WIDTH, Z3, lateNear, haveLate)
	VPANDNQ   Z3, LATE_MASK, Z5
	VPSRLVQ   LATE_WIDTH, Z3, Z3
	VPANDNQ   Z3, LATE_MASK, Z3
	VPBLENDMQ Z5, Z3, K7, Z6     // and this is of the slot that the edge is in
	VPMULUDQ  INTERVAL, Z1, Z1
	VPSUBQ    Z1, EDGES, Z1      // into
	CMPQ      R11, $const_someLate
	JEQ       doubtLate

	// This is addLate.
	VPCMPQ    ABOVE, Z1, Z6, K3
	VPADDQ    ONES, Z0, K3, Z0
	VMOVDQA64 Z5, K3, Z3
	VPADDQ    Z3, Z4, Z4
	JMP       located

doubtLate:
	VPTESTMQ Z6, Z6, K3
	VPCMPQ   ABOVE, Z1, MAX_LATE, K3, K3
	VPADDQ   ONES, Z0, K3, Z0
	VPTESTMQ Z3, Z3, K4
	KORB     K3, K4, K4

located:
	VMOVDQU64 Z0, K1, (R9)(DX*8)
	VPMULUDQ  INTERVAL, Z0, Z1
	VPADDQ    Z4, Z1, Z1
	VMOVDQU64 Z1, K1, (R8)(DX*8)
	VPADDQ    RANK, Z0, Z1

holes:
	VPCMPEQQ HOLE, Z0, K3
	KORB     K3, K4, K4
	VPCMPQ   ABOVE, HOLE, Z0, K1, K3
	KTESTB   K3, K3
	JNZ      passed

	VMOVDQU64 Z1, K1, (R10)(DX*8)
	KANDB     K1, K4, K4
	KMOVB     K4, (DI)
	VPADDQ    EIGHT_STEPS, EDGES, EDGES
	INCQ      DI
	ADDQ      $8, DX
	SUBQ      $8, CX
	JGT       loop
	VZEROUPPER
	RET

passed:
	VPADDQ  ONES, Z1, K3, Z1
	VPADDQ  ONES, RANK, RANK
	MOVQ    $(2*const_maxSlots), AX
	CMPQ    R12, R13
	JEQ     next
	MOVWQZX (R12), AX
	ADDQ    $2, R12

next:
	SHRQ         $1, AX
	VPBROADCASTQ AX, HOLE
	JMP          holes

#define PER_DIVISOR Z17
#define BASE Z18
#define SIGNED Z19
#define DIVISOR Z20
#define START_WIDTH Z21
#define START_MASK Z22
#define ANCHOR_WIDTH Z23
#define ANCHOR_MASK Z24
#define LAST_ITEM Z27
#define TRANSPOSE Z28
#define WEIGHTS Z29
#define WORD_ONES Z30
#define EIGHT Z31

// COUNT counts the wanted bits in eight planes for one lane, whose first plane and mask are on the
// stack, and shifts each count into the top of its word of counts.
#define COUNT(lane, counts) \
	MOVQ         (8*lane)(R14), AX     \
	VPBROADCASTQ (64+8*lane)(R14), Z9  \
	VPANDQ       (DI)(AX*8), Z9, Z9    \
	VPOPCNTQ     Z9, Z9                \
	VPSHRDQ      $8, Z9, counts, counts

// func fetchAVX512(r *run, slots *int64, vs *float64, n int)
//
// n is positive. SI has the column's starts, R13 its anchors and DI its planes; R14 is two aligned
// lines of the stack. DX counts the slots that are done, and CX those that are left.
TEXT ·fetchAVX512(SB), $192-32
	MOVQ r+0(FP), BX
	MOVQ slots+8(FP), R8
	MOVQ vs+16(FP), R9
	MOVQ n+24(FP), CX
	MOVQ (run_values+column_starts+packed_bytes)(BX), SI
	MOVQ (run_values+column_anchors+packed_bytes)(BX), R13
	MOVQ (run_values+column_planes)(BX), DI
	MOVQ run_divisor(BX), R11
	MOVQ ONE_POINT_ZERO, R12
	LEAQ 63(SP), R14
	ANDQ $-64, R14

	VPBROADCASTQ (run_values+column_base)(BX), BASE
	VPBROADCASTQ (run_values+column_signed)(BX), SIGNED
	VPBROADCASTQ (run_values+column_starts+packed_width)(BX), START_WIDTH
	VPBROADCASTQ (run_values+column_anchors+packed_width)(BX), ANCHOR_WIDTH
	VPBROADCASTQ R11, DIVISOR
	VPBROADCASTQ R12, Z0
	VDIVPD       DIVISOR, Z0, PER_DIVISOR
	CONSTANT($-1, ONES)
	CONSTANT($7, SEVEN)
	CONSTANT($8, EIGHT)
	CONSTANT($(const_frameLen-1), LAST_ITEM)
	CONSTANT($0x8040201008040201, WEIGHTS)
	CONSTANT($0x0001000100010001, WORD_ONES)
	VPSLLVQ      START_WIDTH, ONES, START_MASK   // both masks are inverted
	VPSLLVQ      ANCHOR_WIDTH, ONES, ANCHOR_MASK

	// Byte p of word l of TRANSPOSE is 8p+l.
	VPMOVZXBQ    lanes<>(SB), Z0
	VPMULLQ.BCST eachByte<>(SB), Z0, Z0
	CONSTANT($0x3830282018100800, Z1)
	VPADDQ       Z1, Z0, TRANSPOSE

	XORQ DX, DX

loop:
	// Spare lanes repeat the first, and do not store.
	LEFT
	VPBROADCASTQ (R8)(DX*8), Z1
	VMOVDQU64    (R8)(DX*8), K1, Z1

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
	DIVIDE(Z0, DIVISOR, PER_DIVISOR, Z1)

store:
	VMOVDQU64 Z0, K1, (R9)(DX*8)
	ADDQ      $8, DX
	SUBQ      $8, CX
	JGT       loop
	VZEROUPPER
	RET

// func pickAVX512(decoded *float64, from int64, slots *int64, vs *float64, n int)
TEXT ·pickAVX512(SB), NOSPLIT, $0-40
	MOVQ decoded+0(FP), SI
	MOVQ from+8(FP), AX
	MOVQ slots+16(FP), R8
	MOVQ vs+24(FP), R9
	MOVQ n+32(FP), CX
	SHLQ $3, AX
	SUBQ AX, SI
	CONSTANT($(const_pickReach-1), Z10)
	CONSTANT($(const_pickReach/2), Z11)

loop:
	LEFT
	MOVQ         (R8), DX
	VMOVDQU64.Z  (R8), K1, Z0
	VPSUBQ.BCST.Z (R8), Z0, K1, Z1
	VPCMPQ       ABOVE, Z10, Z1, K2
	KTESTB       K2, K2
	JNZ          far
	VMOVUPD      (SI)(DX*8), Z2
	VMOVUPD      128(SI)(DX*8), Z3
	VPERMT2PD    64(SI)(DX*8), Z1, Z2
	VPERMT2PD    192(SI)(DX*8), Z1, Z3
	VPTESTMQ     Z11, Z1, K2
	VMOVAPD      Z3, K2, Z2

store:
	VMOVUPD Z2, K1, (R9)
	ADDQ    $64, R8
	ADDQ    $64, R9
	SUBQ    $8, CX
	JGT     loop
	VZEROUPPER
	RET

far:
	KMOVB      K1, K2
	VPXORQ     Z2, Z2, Z2
	VGATHERQPD (SI)(Z0*8), K2, Z2
	JMP        store
