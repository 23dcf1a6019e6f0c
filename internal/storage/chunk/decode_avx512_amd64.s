//go:build !purego

// These decode a packed list, and a column as run.readValuesPortable does, eight items at once.

#include "go_asm.h"
#include "textflag.h"
#include "avx512_amd64.h"
#include "frame_amd64.h"

// func unpackAVX512(p *packed, from int, base, stride int64, out *int64, n int)
TEXT ·unpackAVX512(SB), NOSPLIT, $0-48
	MOVQ p+0(FP), BX
	MOVQ out+32(FP), DI
	MOVQ n+40(FP), CX

	VPMOVZXBQ    lanes<>(SB), Z0
	VPADDQ.BCST  from+8(FP), Z0, Z0  // i
	VPBROADCASTQ stride+24(FP), Z1
	VPMULLQ      Z1, Z0, Z2
	VPADDQ.BCST  base+16(FP), Z2, Z2
	VPSLLQ       $3, Z1, Z1
	UNPACKER

loop:
	UNPACK
	VPADDQ    Z2, Z3, Z3
	SUBQ      $8, CX
	JLE       last
	VMOVDQU64 Z3, (DI)
	VPADDQ    Z1, Z2, Z2
	ADDQ      DX, SI
	ADDQ      $64, DI
	JMP       loop

last:
	ADDQ      $8, CX
	MOVQ      $-1, AX
	BZHIQ     CX, AX, AX
	KMOVB     AX, K1
	VMOVDQU64 Z3, K1, (DI)
	VZEROUPPER
	RET

// A frame is eight groups of eight items. Z0 to Z7 have each group's items less its first, and
// TOTALS the sum of each group's differences. Z9 to Z11 are scratch.
#define TOTALS Z8
#define SHIFT Z12
#define LANES Z16
#define TRANSPOSE Z17
#define EACH_BIT Z18
#define EARLIER Z19
#define DIVISOR Z20
#define PER_DIVISOR Z21
#define EIGHT Z22
#define ZERO Z23

#define EACH_GROUP(do) do(0, Z0); do(1, Z1); do(2, Z2); do(3, Z3); do(4, Z4); do(5, Z5); do(6, Z6); do(7, Z7)

// UNSLICE turns the next planes at SI, eight or the R10 that are left, into a byte for each
// difference: a transposition of bytes, and then one of bits. It leaves them on the stack, and
// each group's sum in Z9.
#define UNSLICE \
	MOVQ           $-1, AX                  \
	BZHIQ          R10, AX, AX              \
	KMOVB          AX, K2                   \
	VMOVDQU64.Z    (SI), K2, Z9             \
	VPERMB         Z9, TRANSPOSE, Z9        \
	VGF2P8AFFINEQB $0, Z9, EACH_BIT, Z9     \
	VMOVDQA64      Z9, (R14)                \
	VPSADBW        ZERO, Z9, Z9

// SUM adds up, in each lane, the bytes of a group that come before it.
#define SUM(group, out) VPANDQ.BCST (8*group)(R14), EARLIER, out; VPSADBW ZERO, out, out
#define ADD_SHIFTED(group, items) SUM(group, Z9); VPSLLVQ SHIFT, Z9, Z9; VPADDQ Z9, items, items
#define UNBIAS(group, items) VPSUBQ Z10, items, items
#define ADD_FIRST(group, items) VPADDQ.BCST (8*group)(R14), items, items
#define CONVERT(group, items) VCVTQQ2PD items, items
#define SCALE(group, items) DIVIDE(items, DIVISOR, PER_DIVISOR, Z9)
#define STORE(group, items) VMOVDQU64 items, (64*group)(DI)
#define STORE_SOME(group, items) KSHIFTRQ $(8*group), K1, K2; VMOVDQU64 items, K2, (64*group)(DI)

// func readValuesAVX512(r *run, from int, out *float64, n int)
//
// R8 is the frame, DI where its first item would go, and CX the items from there to the end of out.
// R9 has a bit for each item of the frame that is not before out. R14 is an aligned line of the stack.
TEXT ·readValuesAVX512(SB), $128-32
	MOVQ  r+0(FP), BX
	MOVQ  from+8(FP), R8
	MOVQ  out+16(FP), DI
	MOVQ  n+24(FP), CX
	MOVQ  R8, AX
	ANDQ  $(const_frameLen-1), AX
	SHRQ  $const_frameShift, R8
	ADDQ  AX, CX
	MOVQ  $-1, R9
	SHLXQ AX, R9, R9
	SHLQ  $3, AX
	SUBQ  AX, DI
	LEAQ  63(SP), R14
	ANDQ  $-64, R14

	MOVQ         ONE_POINT_ZERO, R13
	VPBROADCASTQ R13, Z0
	VPBROADCASTQ run_divisor(BX), DIVISOR
	VDIVPD       DIVISOR, Z0, PER_DIVISOR
	VPXORQ       ZERO, ZERO, ZERO
	CONSTANT($8, EIGHT)
	CONSTANT($0x8040201008040201, EACH_BIT)
	VPMOVZXBQ    lanes<>(SB), LANES
	VPMULLQ.BCST eachByte<>(SB), LANES, Z0
	CONSTANT($0x0008101820283038, Z1)
	VPADDQ       Z1, Z0, TRANSPOSE         // byte 7-p of word l is 8p+l
	CONSTANT($-1, Z0)
	VPSLLQ       $3, LANES, Z1
	VPSLLVQ      Z1, Z0, Z1
	VPXORQ       Z0, Z1, EARLIER           // word l has l bytes set

frame:
	FRAME
	ADDQ (run_values+column_base)(BX), R11
	BIAS

	UNSLICE
	VMOVDQA64 Z9, TOTALS
	EACH_GROUP(SUM)
	VMOVDQA64 ZERO, SHIFT

wider:
	SUBQ    $8, R10
	JLE     summed
	ADDQ    $64, SI
	VPADDQ  EIGHT, SHIFT, SHIFT
	UNSLICE
	VPSLLVQ SHIFT, Z9, Z9
	VPADDQ  Z9, TOTALS, TOTALS
	EACH_GROUP(ADD_SHIFTED)
	JMP     wider

summed:
	CMPQ         (run_values+column_signed)(BX), $0
	JEQ          unbiased
	VPBROADCASTQ R12, Z9
	VPMULLQ      LANES, Z9, Z10
	EACH_GROUP(UNBIAS)
	VPSLLQ       $3, Z9, Z9
	VPSUBQ       Z9, TOTALS, TOTALS

unbiased:
	// A group's first item is the anchor and the totals before it.
	VPBROADCASTQ R11, Z9
	VALIGNQ      $7, Z9, TOTALS, TOTALS
	VALIGNQ      $7, ZERO, TOTALS, Z9
	VPADDQ       Z9, TOTALS, TOTALS
	VALIGNQ      $6, ZERO, TOTALS, Z9
	VPADDQ       Z9, TOTALS, TOTALS
	VALIGNQ      $4, ZERO, TOTALS, Z9
	VPADDQ       Z9, TOTALS, TOTALS
	VMOVDQA64    TOTALS, (R14)
	EACH_GROUP(ADD_FIRST)

	// This is toFloat.
	CMPQ run_divisor(BX), $0
	JEQ  converted
	EACH_GROUP(CONVERT)
	CMPQ run_divisor(BX), R13
	JEQ  converted
	EACH_GROUP(SCALE)

converted:
	CMPQ  CX, $const_frameLen
	JGE   reachesEnd
	BZHIQ CX, R9, R9

reachesEnd:
	CMPQ R9, $-1
	JNE  partial
	EACH_GROUP(STORE)

stored:
	MOVQ $-1, R9
	INCQ R8
	ADDQ $(8*const_frameLen), DI
	SUBQ $const_frameLen, CX
	JGT  frame
	VZEROUPPER
	RET

partial:
	KMOVQ R9, K1
	EACH_GROUP(STORE_SOME)
	JMP   stored
