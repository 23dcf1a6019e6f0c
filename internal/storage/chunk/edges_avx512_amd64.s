//go:build !purego

// These are run.locatePortable and run.fetchPortable for eight edges at once, one in each lane. Read
// those first: the comments here name the Go functions and variables that each part stands for.
// Each loop finishes its last vector, for which locate makes up more edges.

#include "go_asm.h"
#include "textflag.h"
#include "avx512_amd64.h"

// Capitals are set up before a loop. Z0 to Z9 are scratch.
#define RANK Z10
#define ORIGIN Z11
#define INTERVAL Z12
#define PER_INTERVAL Z13
#define EDGES Z14
#define EIGHT_STEPS Z16
#define LAST_SLOT Z17
#define HOLE Z18
#define HALF_PER_INTERVAL Z19
#define LATE_WIDTH Z20
#define LATE_MASK Z21
#define MAX_LATE Z22
#define REACH Z23
#define SEVEN Z24
#define ONES Z25

// DOUBT marks the lanes of a mask in the doubts.
#define DOUBT(mask) KMOVB mask, AX; ORB AX, (DI)(DX*1)

// func locateAVX512(r *run, w *sweep)
//
// SI has the list of latenesses, or the bits of the late slots, and R11 the flag that says which.
// R12 and R13 bound the holes that are still ahead. DX counts vectors, and CX the edges left.
TEXT ·locateAVX512(SB), NOSPLIT, $0-16
	MOVQ r+0(FP), BX
	MOVQ w+8(FP), DX
	MOVQ run_holes(BX), R12
	MOVQ (run_holes+8)(BX), R13
	ADDQ R12, R13

	CONSTANT($-1, ONES)
	VPBROADCASTQ run_origin(BX), ORIGIN
	VPBROADCASTQ run_interval(BX), INTERVAL
	VPADDQ.BCST  run_slots(BX), ONES, LAST_SLOT

	// The first hole is a made-up one before all slots.
	VMOVDQA64    ONES, HOLE
	VPBROADCASTQ sweep_rank(DX), RANK
	VPSUBQ       ONES, RANK, RANK

	// An edge that wants the sample after it is one interval later here. Its slot is
	// (edge + 0.5) * (1 / interval), truncated: the half keeps the product further from a whole
	// number than rounding can move it.
	MOVQ         run_interval(BX), AX
	IMULQ        sweep_after(DX), AX
	ADDQ         sweep_x(DX), AX
	VPBROADCASTQ AX, Z0
	VPMOVZXBQ    lanes<>(SB), EDGES
	VPBROADCASTQ sweep_step(DX), EIGHT_STEPS
	VPMULLQ      EIGHT_STEPS, EDGES, EDGES
	VPADDQ       Z0, EDGES, EDGES
	VPSLLQ       $3, EIGHT_STEPS, EIGHT_STEPS
	CONSTANT(ONE_POINT_ZERO, Z0)
	VCVTQQ2PD    INTERVAL, Z1
	VDIVPD       Z1, Z0, PER_INTERVAL
	CONSTANT($0x3fe0000000000000, Z1)
	VMULPD       Z1, PER_INTERVAL, HALF_PER_INTERVAL

	MOVBQZX      run_flags(BX), R11
	ANDQ         $(const_someLate|const_allLate), R11
	JZ           begin
	MOVQ         (run_late+packed_bytes)(BX), SI
	MOVQ         (run_late+packed_width)(BX), AX
	MOVQ         $1, CX
	CMPQ         R11, $const_someLate
	CMOVQEQ      run_lateSlots(BX), SI
	CMOVQEQ      CX, AX
	VPBROADCASTQ AX, LATE_WIDTH
	VPSLLVQ      LATE_WIDTH, ONES, LATE_MASK // inverted
	VPBROADCASTQ run_maxLate(BX), MAX_LATE
	VPTESTMQ.BCST sweep_after(DX), ONES, K7
	CONSTANT($7, SEVEN)
	CONSTANT($56, REACH)

begin:
	MOVQ sweep_slots(DX), R9
	MOVQ (sweep_slots+8)(DX), CX
	MOVQ sweep_ts(DX), R8
	MOVQ sweep_ranks(DX), R10
	MOVQ sweep_doubts(DX), DI
	MOVQ sweep_lates(DX), BX
	XORQ DX, DX
	XORQ R14, R14 // 64 times DX

loop:
	VCVTQQ2PD   EDGES, Z0
	VFMADD213PD HALF_PER_INTERVAL, PER_INTERVAL, Z0
	VCVTTPD2QQ  Z0, Z0
	VPMINUQ     LAST_SLOT, Z0, Z0 // the slot
	VPMULUDQ    INTERVAL, Z0, Z4  // its time
	TESTQ       R11, R11
	JNZ         late

located:
	VMOVDQU64 Z0, (R9)(R14*1)
	VPADDQ    ORIGIN, Z4, Z4
	VMOVDQU64 Z4, (R8)(R14*1)
	VPADDQ    RANK, Z0, Z1

holes:
	VPCMPQ NOT_BELOW, HOLE, Z0, K3
	KTESTB K3, K3
	JNZ    reached

ranked:
	VMOVDQU64 Z1, (R10)(R14*1)
	VPADDQ    EIGHT_STEPS, EDGES, EDGES
	INCQ      DX
	ADDQ      $64, R14
	SUBQ      $8, CX
	JGT       loop
	VZEROUPPER
	RET

reached:
	VPCMPEQQ HOLE, Z0, K3
	DOUBT(K3)
	VPCMPQ   ABOVE, HOLE, Z0, K3
	KTESTB   K3, K3
	JZ       ranked
	VPADDQ   ONES, Z1, K3, Z1
	VPADDQ   ONES, RANK, RANK
	MOVQ     $(2*const_maxSlots), AX
	CMPQ     R12, R13
	JEQ      next
	MOVWQZX  (R12), AX
	ADDQ     $2, R12

next:
	SHRQ         $1, AX
	VPBROADCASTQ AX, HOLE
	JMP          holes

late:
	// One load has the lateness of the slot before, and of the slot itself. The eight loads are often
	// within 64 bytes, which a shuffle fetches faster than a gather.
	VPADDQ       ONES, Z0, Z8
	VPMULDQ      LATE_WIDTH, Z8, Z8
	VPSRAQ       $3, Z8, Z9
	VPBROADCASTQ X9, Z3
	VPSUBQ       Z3, Z9, Z3
	VPCMPQ       ABOVE, REACH, Z3, K2
	KTESTB       K2, K2
	JZ           near
	KXNORB       K2, K2, K2
	VPGATHERQQ   (SI)(Z9*1), K2, Z3
	JMP          loaded

near:
	VMOVQ        X9, AX
	VPMULLQ.BCST eachByte<>(SB), Z3, Z3
	VPADDQ.BCST  lanes<>(SB), Z3, Z3
	VPERMB       (SI)(AX*1), Z3, Z3

loaded:
	VPANDQ    SEVEN, Z8, Z8
	VPSRLVQ   Z8, Z3, Z3
	VPANDNQ   Z3, LATE_MASK, Z5 // of the slot before
	VPSRLVQ   LATE_WIDTH, Z3, Z3
	VPANDNQ   Z3, LATE_MASK, Z3 // of the slot itself
	VPBLENDMQ Z5, Z3, K7, Z6    // of the slot that the edge is in
	VPSUBQ    Z4, EDGES, Z1     // into
	CMPQ      R11, $const_someLate
	JEQ       some

	// This is addAllLate.
	VPCMPQ ABOVE, Z1, Z6, K3
	VPADDQ ONES, Z0, K3, Z0
	VPSUBQ INTERVAL, Z5, K3, Z3
	VPADDQ Z3, Z4, Z4
	JMP    located

some:
	// And this is addSomeLate, which leaves the adding to its caller.
	VPTESTMQ Z6, Z6, K3
	VPCMPQ   ABOVE, Z1, MAX_LATE, K3, K3
	DOUBT(K3)
	VPTESTMQ Z3, Z3, K4
	KANDNB   K4, K3, K4
	KMOVB    K4, (BX)(DX*1)
	JMP      located

#define PER_DIVISOR Z17
#define DIVISOR Z20
#define LAST_ITEM Z27
#define TRANSPOSE Z28
#define WEIGHTS Z29
#define EIGHT Z31

// COUNT counts the wanted bits in eight planes for one lane, whose first plane and mask are on the
// stack, and shifts each count into the top of its word of counts.
#define COUNT(lane, counts) \
	MOVQ         (8*lane)(R14), AX    \
	VPBROADCASTQ (64+8*lane)(R14), Z9 \
	VPANDNQ      (DI)(AX*8), Z9, Z9   \
	VPOPCNTQ     Z9, Z9               \
	VPSHRDQ      $8, Z9, counts, counts

// func fetchAVX512(r *run, f *frames, slots *int64, vs *float64, n int)
//
// SI has the frames and DI the planes, R10 the run's flags and R11 its divisor.
// R14 is two aligned lines of the stack.
TEXT ·fetchAVX512(SB), $192-40
	MOVQ    r+0(FP), BX
	MOVQ    f+8(FP), SI
	MOVQ    slots+16(FP), R8
	MOVQ    vs+24(FP), R9
	MOVQ    n+32(FP), CX
	MOVQ    (run_values+column_planes)(BX), DI
	MOVBQZX run_flags(BX), R10
	MOVQ    run_divisor(BX), R11
	LEAQ    63(SP), R14
	ANDQ    $-64, R14

	VPBROADCASTQ R11, DIVISOR
	CONSTANT(ONE_POINT_ZERO, Z0)
	VDIVPD       DIVISOR, Z0, PER_DIVISOR
	CONSTANT($-1, ONES)
	CONSTANT($8, EIGHT)
	CONSTANT($(const_frameLen-1), LAST_ITEM)
	CONSTANT($0x8040201008040201, WEIGHTS)
	MOVQ         $0x5555, AX
	KMOVW        AX, K7                       // the low half of each lane

	// Byte p of word l of TRANSPOSE is 8p+l.
	VPMOVZXBQ    lanes<>(SB), Z0
	VPMULLQ.BCST eachByte<>(SB), Z0, Z0
	CONSTANT($0x3830282018100800, Z1)
	VPADDQ       Z1, Z0, TRANSPOSE

loop:
	// This is column.frame. DX is the first lane's, and BX how many further the last lane's is.
	VMOVDQU64    (R8), Z1
	VPSRLQ       $const_frameShift, Z1, Z2
	VPANDQ       LAST_ITEM, Z1, Z1         // j
	MOVQ         (R8), DX
	MOVQ         56(R8), BX
	SHRQ         $const_frameShift, DX
	SHRQ         $const_frameShift, BX
	SUBQ         DX, BX
	CMPQ         BX, $8
	JGE          far
	VPBROADCASTQ X2, Z0
	VPSUBQ       Z0, Z2, Z2
	VPERMQ       frames_anchors(SI)(DX*8), Z2, Z0     // the sum so far
	VPERMQ       frames_starts(SI)(DX*8), Z2, Z3      // from
	VPERMQ       (frames_starts+8)(SI)(DX*8), Z2, Z4  // to

opened:
	VPSUBQ Z3, Z4, Z5 // planes left
	TESTQ  $const_signed, R10
	JZ     unbiased

	// Less j times the bias, which is 0 for 64 planes as it is for none.
	VPANDQ  LAST_ITEM, Z5, Z6
	VPADDQ  ONES, Z6, Z6
	VPSLLVQ Z6, Z1, Z6
	VPSUBQ  Z6, Z0, Z0

unbiased:
	VPSLLVQ Z1, ONES, Z1 // the mask, inverted
	TESTQ   $const_narrow, R10
	JZ      wide
	CMPQ    BX, $8
	JGE     wide

	// This is sumBefore where all lanes' planes are among sixteen: shuffles bring each its two.
	MOVQ        frames_starts(SI)(DX*8), AX
	VPSUBQ.BCST frames_starts(SI)(DX*8), Z3, Z6
	VPSUBQ      ONES, Z6, Z7
	VMOVDQU64   (DI)(AX*8), Z8
	VMOVDQU64   64(DI)(AX*8), Z9
	VPTESTMQ    Z5, Z5, K2
	VPADDQ      ONES, Z5, K2, Z5
	VPTESTMQ    Z5, Z5, K3
	VPERMI2Q    Z9, Z8, Z6
	VPERMI2Q    Z9, Z8, Z7
	VPANDNQ     Z6, Z1, Z6
	VPANDNQ     Z7, Z1, Z7
	VPOPCNTQ    Z6, Z6
	VPOPCNTQ    Z7, Z7
	VPADDQ      Z6, Z0, K2, Z0
	VPADDQ      Z7, Z7, Z7
	VPADDQ      Z7, Z0, K3, Z0

summed:
	// And this is toFloat.
	TESTQ     R11, R11
	JZ        store
	VCVTQQ2PD Z0, Z0
	MOVQ      ONE_POINT_ZERO, AX
	CMPQ      R11, AX
	JEQ       store
	DIVIDE(Z0, DIVISOR, PER_DIVISOR, Z1)

store:
	VMOVDQU64 Z0, (R9)
	ADDQ      $64, R8
	ADDQ      $64, R9
	SUBQ      $8, CX
	JGT       loop
	VZEROUPPER
	RET

wide:
	VMOVDQA64 Z1, 64(R14)
	VPXORQ    Z6, Z6, Z6  // planes done

planes:
	// This is sumBefore, for eight planes. Counts of planes beyond a frame get no weight.
	VMOVDQA64 Z3, (R14)
	VPXORQ    Z7, Z7, Z7
	COUNT(0, Z7)
	COUNT(1, Z7)
	COUNT(2, Z7)
	COUNT(3, Z7)
	COUNT(4, Z7)
	COUNT(5, Z7)
	COUNT(6, Z7)
	COUNT(7, Z7)
	VPERMB    Z7, TRANSPOSE, Z7
	VPSLLQ    $3, Z5, Z8
	VPSLLVQ   Z8, ONES, Z8
	VPANDNQ   WEIGHTS, Z8, Z8
	VPXORQ    Z9, Z9, Z9
	VPDPBUSD  Z7, Z8, Z9
	VPSRLQ    $32, Z9, Z8
	VPADDD.Z  Z8, Z9, K7, Z7
	VPSLLVQ   Z6, Z7, Z7
	VPADDQ    Z7, Z0, Z0

	VPCMPQ  ABOVE, EIGHT, Z5, K3
	KTESTB  K3, K3
	JZ      summed
	VPADDQ  EIGHT, Z6, Z6
	VPADDQ  EIGHT, Z3, Z3
	VPMINUQ Z4, Z3, Z3
	VPSUBQ  Z3, Z4, Z5
	JMP     planes

#define GATHER(table, out) KXNORB K2, K2, K2; VPXORQ out, out, out; VPGATHERQQ (table)(SI)(Z2*8), K2, out

far:
	GATHER(frames_anchors, Z0)
	GATHER(frames_starts, Z3)
	GATHER(frames_starts+8, Z4)
	JMP opened

// func pickAVX512(decoded *float64, from int, slots *int64, vs *float64, n int)
TEXT ·pickAVX512(SB), NOSPLIT, $0-40
	MOVQ decoded+0(FP), SI
	MOVQ from+8(FP), AX
	MOVQ slots+16(FP), R8
	MOVQ vs+24(FP), R9
	MOVQ n+32(FP), CX
	SHLQ $3, AX
	SUBQ AX, SI
	CONSTANT($16, Z10)

loop:
	// BX is how far the last lane's slot is from the first's.
	MOVQ        (R8), DX
	MOVQ        56(R8), BX
	VMOVDQU64   (R8), Z0
	VPSUBQ.BCST (R8), Z0, Z1
	SUBQ        DX, BX
	CMPQ        BX, $8
	JGE         apart
	VPERMPD     (SI)(DX*8), Z1, Z2

store:
	VMOVUPD Z2, (R9)
	ADDQ    $64, R8
	ADDQ    $64, R9
	SUBQ    $8, CX
	JGT     loop
	VZEROUPPER
	RET

apart:
	CMPQ      BX, $const_pickReach
	JGE       far
	VMOVUPD   (SI)(DX*8), Z2
	VMOVUPD   128(SI)(DX*8), Z3
	VPERMT2PD 64(SI)(DX*8), Z1, Z2
	VPERMT2PD 192(SI)(DX*8), Z1, Z3
	VPTESTMQ  Z10, Z1, K2
	VMOVAPD   Z3, K2, Z2
	JMP       store

far:
	KXNORB     K2, K2, K2
	VPXORQ     Z2, Z2, Z2
	VGATHERQPD (SI)(Z0*8), K2, Z2
	JMP        store
