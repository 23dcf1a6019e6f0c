//go:build !purego

// These are the folds of fold.go for eight windows at once, one in each lane. Read those first: each
// finite result must have their bits, so no arithmetic may be reordered.

#include "go_asm.h"
#include "textflag.h"

DATA numbers<>+0(SB)/8, $0x0706050403020100
GLOBL numbers<>(SB), RODATA|NOPTR, $8
DATA pairs<>+0(SB)/8, $0x0d0c050409080100
DATA pairs<>+8(SB)/8, $0x0f0e07060b0a0302
GLOBL pairs<>(SB), RODATA|NOPTR, $16

// Comparisons of floats, and then of signed integers.
#define DIFFERS $0x04
#define NOT_AT_MOST $0x16
#define ORDERED $0x07
#define ABOVE $6

#define CONSTANT(value, reg) MOVQ value, AX; VPBROADCASTQ AX, reg
#define ZERO(reg) VPXORQ reg, reg, reg

// Z0 to Z4 are scratch, and Z5 to Z14 each fold's own.
#define PLACES Z16 // of each lane's next sample
#define HIS Z17
#define PAIRS_LOW Z18
#define PAIRS_HIGH Z29
#define ONES Z19
#define P Z20
#define Q Z21
#define ONE Z22

// In a group, K1 has the lanes that are windows, and K2 those that have a next sample. DX counts
// the windows that are done, and CX those that are left.
//
// The next four samples of all lanes are turned on their side, into aligned lines of the stack at
// R14. R12 is the offset among them of the next.
#define TS SI
#define VS DI
#define TIMES 0
#define VALUES 256
#define SCRATCH 512

#define BEGIN \
	MOVQ         l+0(FP), BX       \
	MOVQ         lanes_ts(BX), TS  \
	MOVQ         lanes_vs(BX), VS  \
	MOVQ         lanes_lo(BX), R8  \
	MOVQ         (lanes_lo+8)(BX), CX \
	MOVQ         lanes_hi(BX), R9  \
	MOVQ         lanes_a(BX), R10  \
	MOVQ         lanes_b(BX), R11  \
	VBROADCASTSD lanes_p(BX), P    \
	VBROADCASTSD lanes_q(BX), Q    \
	CONSTANT($-1, ONES)            \
	CONSTANT($0x3ff0000000000000, ONE) \
	VPMOVZXBQ    pairs<>(SB), PAIRS_LOW \
	VPMOVZXBQ    pairs<>+8(SB), PAIRS_HIGH \
	LEAQ         63(SP), R14       \
	ANDQ         $-64, R14         \
	XORQ         DX, DX

#define GROUP \
	MOVQ        $8, R13                \
	CMPQ        CX, R13                \
	CMOVQLT     CX, R13                \
	MOVQ        $-1, AX                \
	BZHIQ       R13, AX, AX            \
	KMOVB       AX, K1                 \
	VMOVDQU64.Z (R8)(DX*8), K1, PLACES \
	VMOVDQU64.Z (R9)(DX*8), K1, HIS    \
	VPCMPQ      ABOVE, PLACES, HIS, K2 \
	XORQ        R12, R12

// ROWS loads four items of one lane, and above them four of the lane four further on.
#define ROWS(items, lane, low, both) \
	MOVQ         (SCRATCH+8*lane)(R14), AX    \
	MOVQ         (SCRATCH+32+8*lane)(R14), R13 \
	VMOVDQU      (items)(AX*8), low           \
	VINSERTI64X4 $1, (items)(R13*8), both, both

// COLUMNS stores the items k and k+2 of all lanes, given those of each pair of lanes.
#define COLUMNS(first, second, at) \
	VMOVDQA64 first, Z3                \
	VPERMT2Q  second, PAIRS_LOW, Z3    \
	VPERMT2Q  second, PAIRS_HIGH, first \
	VMOVDQA64 Z3, (at)(R14)            \
	VMOVDQA64 first, (at+128)(R14)

// TURN turns the next four items of each lane. A lane that is finished stays at its end.
#define TURN(items, at) \
	VPMINSQ     HIS, PLACES, Z0  \
	VMOVDQA64   Z0, SCRATCH(R14) \
	ROWS(items, 0, Y0, Z0)       \
	ROWS(items, 1, Y1, Z1)       \
	ROWS(items, 2, Y2, Z2)       \
	ROWS(items, 3, Y3, Z3)       \
	VPUNPCKLQDQ Z1, Z0, Z4       \
	VPUNPCKHQDQ Z1, Z0, Z0       \
	VPUNPCKLQDQ Z3, Z2, Z1       \
	VPUNPCKHQDQ Z3, Z2, Z2       \
	COLUMNS(Z4, Z1, at)          \
	COLUMNS(Z0, Z2, at+64)

// LOAD fetches each lane's next item.
#define LOAD(items, at, out, turned) \
	TESTQ     R12, R12 \
	JNZ       turned   \
	TURN(items, at)    \
turned:                \
	VMOVDQA64 at(R14)(R12*1), out

// ADVANCE moves to the next sample, and clears the zero flag if any lane has one.
#define ADVANCE \
	ADDQ   $64, R12               \
	ANDQ   $255, R12              \
	VPSUBQ ONES, PLACES, PLACES   \
	VPCMPQ ABOVE, PLACES, HIS, K2 \
	KTESTB K2, K2

#define END(a, b, group) \
	VMOVUPD a, K1, (R10)(DX*8) \
	VMOVUPD b, K1, (R11)(DX*8) \
	ADDQ    $8, DX             \
	SUBQ    $8, CX             \
	JGT     group              \
	VZEROUPPER                 \
	RET

// PLUS is compensated.plus, by way of twoSum. It overwrites v.
#define PLUS(v, sum, lost) \
	VADDPD  v, sum, Z2         \
	VSUBPD  sum, Z2, Z3        \
	VSUBPD  Z3, v, v           \
	VSUBPD  Z3, Z2, Z3         \
	VSUBPD  Z3, sum, Z3        \
	VADDPD  Z3, v, v           \
	VMOVAPD Z2, K2, sum        \
	VADDPD  v, lost, K2, lost

// func sumAVX512(l *lanes)
TEXT ·sumAVX512(SB), $640-8
	BEGIN

group:
	GROUP
	ZERO(Z5)
	ZERO(Z6)

sample:
	LOAD(VS, VALUES, Z0, loaded)
	PLUS(Z0, Z5, Z6)
	ADVANCE
	JNZ sample
	END(Z5, Z6, group)

// func varianceAVX512(l *lanes)
TEXT ·varianceAVX512(SB), $640-8
	BEGIN

group:
	GROUP
	ZERO(Z5) // the mean
	ZERO(Z6)
	ZERO(Z7) // the deviations
	ZERO(Z8)
	ZERO(Z9) // the mean's value
	ZERO(Z10)

sample:
	LOAD(VS, VALUES, Z11, loaded)
	VADDPD ONE, Z10, Z10
	VSUBPD Z9, Z11, Z1   // off
	VDIVPD Z10, Z1, Z0
	PLUS(Z0, Z5, Z6)
	VADDPD Z6, Z5, Z9
	VSUBPD Z9, Z11, Z0
	VMULPD Z0, Z1, Z0
	PLUS(Z0, Z7, Z8)
	ADVANCE
	JNZ    sample
	END(Z7, Z8, group)

#define ORIGINS Z23
#define EIGHT_STEPS Z24
#define THOUSAND Z25
#define THOUSANDTH Z26
#define ORIGIN Z27
#define FIRST Z28
#define COUNTS Z30

// func lineAVX512(l *lanes)
TEXT ·lineAVX512(SB), $640-8
	BEGIN
	CONSTANT($0x408f400000000000, THOUSAND)
	VDIVPD       THOUSAND, ONE, THOUSANDTH
	VPMOVZXBQ    numbers<>(SB), ORIGINS
	VPBROADCASTQ lanes_step(BX), EIGHT_STEPS
	VPMULLQ      EIGHT_STEPS, ORIGINS, ORIGINS
	VPADDQ.BCST  lanes_origin(BX), ORIGINS, ORIGINS
	VPSLLQ       $3, EIGHT_STEPS, EIGHT_STEPS
	MOVBQZX      lanes_predict(BX), AX
	NEGQ         AX
	KMOVB        AX, K7

group:
	GROUP
	LOAD(TS, TIMES, ORIGIN, haveFirstTime)
	LOAD(VS, VALUES, FIRST, haveFirst)
	VPSUBQ    PLACES, HIS, COUNTS
	VMOVDQA64 ORIGIN, Z13
	VMOVDQA64 FIRST, Z14
	VMOVDQA64 ORIGINS, K7, ORIGIN
	VPADDQ    EIGHT_STEPS, ORIGINS, ORIGINS
	KXORB     K5, K5, K5                    // the lanes whose values are not all one
	ZERO(Z5)                                // xs
	ZERO(Z6)
	ZERO(Z7)                                // ys
	ZERO(Z8)
	ZERO(Z9)                                // xxs
	ZERO(Z10)
	ZERO(Z11)                               // xys
	ZERO(Z12)
	JMP       add

sample:
	LOAD(TS, TIMES, Z13, haveTime)
	LOAD(VS, VALUES, Z14, loaded)

add:
	VCMPPD DIFFERS, FIRST, Z14, K2, K4
	KORB   K4, K5, K5

	// A product, corrected by its exact remainder, has the bits of the quotient (Markstein).
	VPSUBQ       ORIGIN, Z13, Z13
	VCVTQQ2PD    Z13, Z13
	VMULPD       THOUSANDTH, Z13, Z0
	VFNMADD231PD THOUSAND, Z0, Z13
	VFMADD213PD  Z0, THOUSANDTH, Z13

	VMULPD Z13, Z13, Z0
	VMULPD Z14, Z13, Z1
	PLUS(Z13, Z5, Z6)
	PLUS(Z14, Z7, Z8)
	PLUS(Z0, Z9, Z10)
	PLUS(Z1, Z11, Z12)
	ADVANCE
	JNZ    sample

	VCVTQQ2PD COUNTS, Z0       // n
	VADDPD    Z6, Z5, Z5       // x
	VADDPD    Z8, Z7, Z7       // y
	VADDPD    Z10, Z9, Z9
	VADDPD    Z12, Z11, Z11
	VMULPD    Z7, Z5, Z1
	VDIVPD    Z0, Z1, Z1
	VSUBPD    Z1, Z11, Z11
	VMULPD    Z5, Z5, Z1
	VDIVPD    Z0, Z1, Z1
	VSUBPD    Z1, Z9, Z9
	VDIVPD.Z  Z9, Z11, K5, Z11 // the slope
	VDIVPD    Z0, Z7, Z7
	VMULPD    Z5, Z11, Z1
	VDIVPD    Z0, Z1, Z1
	VSUBPD    Z1, Z7, K5, FIRST
	END(Z11, FIRST, group)

// func smoothingAVX512(l *lanes)
TEXT ·smoothingAVX512(SB), $640-8
	BEGIN
	VSUBPD P, ONE, Z7
	VSUBPD Q, ONE, Z8

group:
	GROUP
	LOAD(VS, VALUES, Z5, haveFirst) // the level
	ADVANCE
	LOAD(VS, VALUES, Z6, haveSecond)
	VSUBPD Z5, Z6, Z6                 // the trend

sample:
	LOAD(VS, VALUES, Z0, loaded)
	VMULPD  P, Z0, Z0
	VADDPD  Z6, Z5, Z1
	VMULPD  Z7, Z1, Z1
	VADDPD  Z1, Z0, Z0 // next
	VSUBPD  Z5, Z0, Z1
	VMULPD  Q, Z1, Z1
	VMULPD  Z8, Z6, Z6
	VADDPD  Z6, Z1, Z6
	VMOVAPD Z0, K2, Z5
	ADVANCE
	JNZ     sample
	END(Z5, Z5, group)

// func maximumAVX512(l *lanes)
//
// Its twin is not in fold.go, but extremes.
TEXT ·maximumAVX512(SB), $640-8
	BEGIN

group:
	GROUP
	VMOVDQA64 ONES, Z5 // NaN

sample:
	LOAD(VS, VALUES, Z0, loaded)
	VMULPD  P, Z0, Z0
	VCMPPD  ORDERED, Z0, Z0, K2, K4
	VCMPPD  NOT_AT_MOST, Z5, Z0, K4, K4
	VMOVAPD Z0, K4, Z5
	ADVANCE
	JNZ     sample
	VMULPD  P, Z5, Z5
	END(Z5, Z5, group)

// func replaceAVX512(keys *int64, room int, leaving, entering *int64, n int)
//
// This is ordered.replace with no search. Without the leaving key, place i has keys[i] if that is
// below it, and else keys[i+1]. With the entering key, it has that, clamped to places i-1 and i.
TEXT ·replaceAVX512(SB), NOSPLIT, $0-40
	MOVQ keys+0(FP), SI
	MOVQ room+8(FP), DX
	LEAQ -64(SI)(DX*8), DX // the last vector
	MOVQ leaving+16(FP), R8
	MOVQ entering+24(FP), R9
	MOVQ n+32(FP), CX
	CONSTANT($const_nanKey, Z10)
	CONSTANT($const_vacant, Z11)

#define REPLACE(next) \
	VALIGNQ   $1, Z0, next, Z2   \
	VPCMPQ    ABOVE, Z0, Z8, K1  \
	VMOVDQA64 Z0, K1, Z2         \
	VALIGNQ   $7, Z1, Z2, Z3     \
	VPMAXSQ   Z9, Z3, Z3         \
	VPMINSQ   Z2, Z3, Z3         \
	VMOVDQU64 Z3, (DI)

pair:
	VPBROADCASTQ (R8), Z8
	VPBROADCASTQ (R9), Z9
	MOVQ         SI, DI
	VMOVDQU64    (DI), Z0
	VMOVDQA64    Z10, Z1  // the places before, without the leaving key
	CMPQ         DI, DX
	JEQ          last

vector:
	VMOVDQU64 64(DI), Z4
	REPLACE(Z4)
	VMOVDQA64 Z2, Z1
	VMOVDQA64 Z4, Z0
	ADDQ      $64, DI
	CMPQ      DI, DX
	JNE       vector

last:
	REPLACE(Z11)
	ADDQ $8, R8
	ADDQ $8, R9
	DECQ CX
	JNZ  pair
	VZEROUPPER
	RET

// func prefixSumsAVX512(vs *float64, sums *int64, n int) (size int64, ok bool)
//
// Z5 has the sum so far in each lane, and Z6 gathers the size.
TEXT ·prefixSumsAVX512(SB), NOSPLIT, $0-33
	MOVQ   vs+0(FP), SI
	MOVQ   sums+8(FP), DI
	MOVQ   n+16(FP), CX
	ZERO(Z4)
	ZERO(Z5)
	ZERO(Z6)
	CONSTANT($7, Z7)
	KXNORB K1, K1, K1

loop:
	CMPQ  CX, $8
	JGE   eight
	MOVQ  $-1, AX
	BZHIQ CX, AX, AX
	KMOVB AX, K1

eight:
	VMOVUPD.Z  (SI), K1, Z0
	VCVTTPD2QQ Z0, Z1
	VCVTQQ2PD  Z1, Z2
	VCMPPD     DIFFERS, Z0, Z2, K2
	KORTESTB   K2, K2
	JNZ        done
	VPSRAQ     $63, Z1, Z2
	VPTERNLOGQ $0xf6, Z2, Z1, Z6 // or x^x>>63
	VALIGNQ    $7, Z4, Z1, Z2
	VPADDQ     Z2, Z1, Z1
	VALIGNQ    $6, Z4, Z1, Z2
	VPADDQ     Z2, Z1, Z1
	VALIGNQ    $4, Z4, Z1, Z2
	VPADDQ     Z2, Z1, Z1
	VPADDQ     Z5, Z1, Z2
	VMOVDQU64  Z2, K1, (DI)
	VPERMQ     Z1, Z7, Z1
	VPADDQ     Z1, Z5, Z5
	ADDQ       $64, SI
	ADDQ       $64, DI
	SUBQ       $8, CX
	JGT        loop

done:
	TESTQ   CX, CX
	SETLE   ok+32(FP)
	VALIGNQ $4, Z6, Z6, Z2
	VPORQ   Z2, Z6, Z6
	VALIGNQ $2, Z6, Z6, Z2
	VPORQ   Z2, Z6, Z6
	VALIGNQ $1, Z6, Z6, Z2
	VPORQ   Z2, Z6, Z6
	VMOVQ   X6, size+24(FP)
	VZEROUPPER
	RET
