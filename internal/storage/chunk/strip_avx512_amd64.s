//go:build !purego

// These serve a strip, sixteen items of 32 bits at once. strip_amd64.go says what each does.

#include "go_asm.h"
#include "textflag.h"
#include "avx512_amd64.h"
#include "frame_amd64.h"

DATA sixteen<>+0(SB)/8, $0x0706050403020100
DATA sixteen<>+8(SB)/8, $0x0f0e0d0c0b0a0908
GLOBL sixteen<>(SB), RODATA|NOPTR, $16

// Byte 7-p of word l is 8p+l.
DATA transpose<>+0(SB)/8, $0x0008101820283038
DATA transpose<>+8(SB)/8, $0x0109111921293139
DATA transpose<>+16(SB)/8, $0x020a121a222a323a
DATA transpose<>+24(SB)/8, $0x030b131b232b333b
DATA transpose<>+32(SB)/8, $0x040c141c242c343c
DATA transpose<>+40(SB)/8, $0x050d151d252d353d
DATA transpose<>+48(SB)/8, $0x060e161e262e363e
DATA transpose<>+56(SB)/8, $0x070f171f272f373f
GLOBL transpose<>(SB), RODATA|NOPTR, $64

// Item l has l bytes that are 1.
DATA earlier<>+0(SB)/8, $0x0000000100000000
DATA earlier<>+8(SB)/8, $0x0001010100000101
GLOBL earlier<>(SB), RODATA|NOPTR, $16

// EACH_LANE_Q puts the low half of a 64-bit value into each lane.
#define EACH_LANE_Q(value, reg) MOVQ value, AX; VPBROADCASTD AX, reg

#define TRANSPOSE Z16
#define EACH_BIT Z17
#define EARLIER Z18
#define EACH_BYTE Z19
#define ZERO Z20
#define EIGHT Z21
#define LANES Z22
#define SHIFT Z23

// A frame is sixteen quads of four items, and four vectors. Z24 to Z27 have the quad of each lane of each vector.
#define EACH_VECTOR(do) do(0, Z24, Z0); do(1, Z25, Z1); do(2, Z26, Z2); do(3, Z27, Z3)

// QUADS turns the next planes at SI, eight or the R10 that are left, into a byte for each difference, in Z4.
// It leaves in Z5 each quad's first item, which is start plus the differences before it.
#define QUADS(start) \
	BZHIQ          R10, R9, AX          \
	KMOVB          AX, K1               \
	VMOVDQU64.Z    (SI), K1, Z4         \
	VPERMB         Z4, TRANSPOSE, Z4    \
	VGF2P8AFFINEQB $0, Z4, EACH_BIT, Z4 \
	VPXOR          X5, X5, X5           \
	VPDPBUSD       EACH_BYTE, Z4, Z5    \
	VALIGND        $15, start, Z5, Z5   \
	VALIGND        $15, ZERO, Z5, Z6    \
	VPADDD         Z6, Z5, Z5           \
	VALIGND        $14, ZERO, Z5, Z6    \
	VPADDD         Z6, Z5, Z5           \
	VALIGND        $12, ZERO, Z5, Z6    \
	VPADDD         Z6, Z5, Z5           \
	VALIGND        $8, ZERO, Z5, Z6     \
	VPADDD         Z6, Z5, Z5

#define ITEMS(vector, quads, out) VPERMD Z5, quads, out; VPERMD Z4, quads, Z6; VPDPBUSD EARLIER, Z6, out
#define ADD_SHIFTED(vector, quads, out) ITEMS(vector, quads, Z7); VPSLLVD SHIFT, Z7, Z7; VPADDD Z7, out, out
#define UNBIAS(vector, quads, out) VPSUBD Z6, out, out; VPADDD Z7, Z6, Z6
#define STORE(vector, quads, out) VMOVDQA32 out, (64*vector)(DI)

// func readOffsetsAVX512(r *run, frame int, out *int32, frames int) (ok bool)
TEXT ·readOffsetsAVX512(SB), NOSPLIT, $0-33
	MOVQ r+0(FP), BX
	MOVQ frame+8(FP), R8
	MOVQ out+16(FP), DI
	MOVQ frames+24(FP), CX
	MOVQ $-1, R9

	VMOVDQU64       transpose<>(SB), TRANSPOSE
	CONSTANT($0x8040201008040201, EACH_BIT)
	VBROADCASTI32X4 earlier<>(SB), EARLIER
	VPBROADCASTQ    eachByte<>(SB), EACH_BYTE
	VPXORD          ZERO, ZERO, ZERO
	EACH_LANE_Q($8, EIGHT)
	VPMOVZXBD       sixteen<>(SB), LANES
	VPSRLD          $2, LANES, Z24
	VPSRLD          $1, EIGHT, Z25
	VPADDD          Z24, Z25, Z25
	VPADDD          EIGHT, Z24, Z26
	VPADDD          EIGHT, Z25, Z27

frame:
	FRAME
	VPBROADCASTD R11, Z7
	QUADS(Z7)
	EACH_VECTOR(ITEMS)
	CMPQ         (run_values+column_signed)(BX), $0
	JNE          signed

unbiased:
	CMPQ R10, $8
	JGT  wide

store:
	EACH_VECTOR(STORE)
	INCQ R8
	ADDQ $(4*const_frameLen), DI
	DECQ CX
	JNZ  frame

done:
	TESTQ CX, CX
	SETEQ ok+32(FP)
	VZEROUPPER
	RET

signed:
	BIAS
	VPBROADCASTD R12, Z7
	VPMULLD      LANES, Z7, Z6
	VPSLLD       $4, Z7, Z7
	EACH_VECTOR(UNBIAS)
	JMP          unbiased

wide:
	CMPQ      R10, $const_maxOffsetPlanes
	JGT       done
	VMOVDQA32 ZERO, SHIFT

wider:
	SUBQ   $8, R10
	ADDQ   $64, SI
	VPADDD EIGHT, SHIFT, SHIFT
	QUADS(ZERO)
	EACH_VECTOR(ADD_SHIFTED)
	CMPQ   R10, $8
	JGT    wider
	JMP    store

// PHASES leaves in a and b one item of each quad, for each of the two phases.
#define PHASES(a, b) VMOVDQA32 Z5, a; VMOVDQA32 Z5, b; VPDPBUSD Z24, Z4, a; VPDPBUSD Z25, Z4, b

// func readQuadsAVX512(r *run, f *frames, frame, frames int, out, otherOut *int32, phase, otherPhase int) (ok bool)
TEXT ·readQuadsAVX512(SB), NOSPLIT, $0-65
	MOVQ r+0(FP), BX
	MOVQ (run_values+column_signed)(BX), R13
	MOVQ (run_values+column_planes)(BX), BX
	MOVQ f+8(FP), R8
	MOVQ frame+16(FP), AX
	LEAQ (R8)(AX*8), R8
	MOVQ frames+24(FP), CX
	MOVQ out+32(FP), DI
	MOVQ otherOut+40(FP), R11
	SUBQ DI, R11
	MOVQ $-1, R9

	VMOVDQU64    transpose<>(SB), TRANSPOSE
	CONSTANT($0x8040201008040201, EACH_BIT)
	VPBROADCASTQ eachByte<>(SB), EACH_BYTE
	VPXORD       ZERO, ZERO, ZERO
	EACH_LANE_Q($8, EIGHT)
	VPMOVZXBD    sixteen<>(SB), LANES
	VPSLLD       $2, LANES, LANES
	LEAQ         earlier<>(SB), DX
	EACH_LANE_Q(phase+48(FP), Z26)
	VPBROADCASTD (DX)(AX*4), Z24
	VPADDD       LANES, Z26, Z26            // the items' places in the frame
	EACH_LANE_Q(otherPhase+56(FP), Z27)
	VPBROADCASTD (DX)(AX*4), Z25
	VPADDD       LANES, Z27, Z27

frame:
	MOVQ         frames_starts(R8), SI
	MOVQ         (frames_starts+8)(R8), R10
	SUBQ         SI, R10
	LEAQ         (BX)(SI*8), SI
	VPBROADCASTD frames_anchors(R8), Z7
	QUADS(Z7)
	PHASES(Z0, Z1)
	TESTQ        R13, R13
	JNZ          signed

unbiased:
	CMPQ R10, $8
	JGT  wide

store:
	VMOVDQA32 Z0, (DI)
	VMOVDQA32 Z1, (DI)(R11*1)
	ADDQ      $8, R8
	ADDQ      $64, DI
	DECQ      CX
	JNZ       frame

done:
	TESTQ CX, CX
	SETEQ ok+64(FP)
	VZEROUPPER
	RET

signed:
	LEAQ    -1(R10), AX // the bias is a shift by this; one by -1 leaves 0
	VMOVQ   AX, X6
	VPSLLD  X6, Z26, Z7
	VPSUBD  Z7, Z0, Z0
	VPSLLD  X6, Z27, Z7
	VPSUBD  Z7, Z1, Z1
	JMP     unbiased

wide:
	CMPQ      R10, $const_maxOffsetPlanes
	JGT       done
	VMOVDQA32 ZERO, SHIFT

wider:
	SUBQ    $8, R10
	ADDQ    $64, SI
	VPADDD  EIGHT, SHIFT, SHIFT
	QUADS(ZERO)
	PHASES(Z2, Z3)
	VPSLLVD SHIFT, Z2, Z2
	VPSLLVD SHIFT, Z3, Z3
	VPADDD  Z2, Z0, Z0
	VPADDD  Z3, Z1, Z1
	CMPQ    R10, $8
	JGT     wider
	JMP     store

#define THIRTY_TWO Z28

// PICK leaves in Z2 the items of the list at SI whose numbers are in a vector. They ascend from AX, by R11 at most.
// It shuffles them out of 32 items at a time, which is quicker than a gather within permuteReach. It overwrites Z3 and Z4.
#define PICK(numbers, more, far, picked) \
	CMPQ         R11, $const_permuteReach  \
	JGE          far                       \
	VPBROADCASTD AX, Z3                    \
	VPSUBD       Z3, numbers, Z3           \
	LEAQ         (SI)(AX*4), AX            \
	VMOVDQU32    (AX), Z2                  \
	VPERMT2D     64(AX), Z3, Z2            \
	MOVQ         R11, DX                   \
more:                                      \
	SUBQ         $32, DX                   \
	JLT          picked                    \
	ADDQ         $128, AX                  \
	VPCMPD       NOT_BELOW, THIRTY_TWO, Z3, K1 \
	VPSUBD       THIRTY_TWO, Z3, Z3        \
	VMOVDQU32    (AX), Z4                  \
	VPERMT2D     64(AX), Z3, Z4            \
	VMOVDQA32    Z4, K1, Z2                \
	JMP          more                      \
far:                                       \
	KXNORW       K1, K1, K1                \
	VPXOR        X2, X2, X2                \
	VPGATHERDD   (SI)(numbers*4), K1, Z2   \
picked:

// SCALER leaves the base of the run at BX in Z9. R13 is 0 for whole numbers; else Z10 has the divisor, and Z11 its reciprocal.
#define SCALER(ready) \
	VCVTQQ2PD.BCST (run_values+column_base)(BX), Z9 \
	MOVQ           ONE_POINT_ZERO, R13              \
	VPBROADCASTQ   R13, Z11                         \
	XORQ           run_divisor(BX), R13             \
	JZ             ready                            \
	VBROADCASTSD   run_divisor(BX), Z10             \
	VDIVPD         Z10, Z11, Z11

// STORE_VALUES takes sixteen offsets as floats, in Z0 and Z1. It stores their values at DI, moves on, and counts CX down.
#define STORE_VALUES(store) \
	VADDPD  Z9, Z0, Z0       \
	VADDPD  Z9, Z1, Z1       \
	TESTQ   R13, R13         \
	JZ      store            \
	DIVIDE(Z0, Z10, Z11, Z3) \
	DIVIDE(Z1, Z10, Z11, Z3) \
store:                       \
	VMOVUPD Z0, (DI)         \
	VMOVUPD Z1, 64(DI)       \
	ADDQ    $128, DI         \
	SUBQ    $16, CX

// func pickOffsetsAVX512(r *run, offsets *int32, shift, reach int, slots *int32, vs *float64, n, thinning int)
TEXT ·pickOffsetsAVX512(SB), NOSPLIT, $0-64
	MOVQ r+0(FP), BX
	MOVQ offsets+8(FP), SI
	MOVQ shift+16(FP), AX
	MOVQ reach+24(FP), R11
	MOVQ slots+32(FP), R8
	MOVQ vs+40(FP), DI
	MOVQ n+48(FP), CX
	LEAQ (SI)(AX*4), SI

	EACH_LANE_Q($32, THIRTY_TWO)
	MOVQ           thinning+56(FP), R9
	VPBROADCASTD   R9, Z12
	VPBROADCASTD   -4(R8)(CX*4), Z8                  // the last slot
	SCALER(loop)

loop:
	MOVL          (R8), AX
	SHRXL         R9, AX, AX
	VPMINUD       (R8), Z8, Z0
	VPSRLVD       Z12, Z0, Z0
	PICK(Z0, more, far, picked)
	VEXTRACTI64X4 $1, Z2, Y1
	VCVTDQ2PD     Y2, Z0
	VCVTDQ2PD     Y1, Z1
	ADDQ          $64, R8
	STORE_VALUES(store)
	JGT           loop
	VZEROUPPER
	RET

// func pickDenseAVX512(r *run, offsets *int32, every int, vs *float64, n int)
TEXT ·pickDenseAVX512(SB), NOSPLIT, $0-40
	MOVQ r+0(FP), BX
	MOVQ offsets+8(FP), SI
	MOVQ every+16(FP), DX
	MOVQ vs+24(FP), DI
	MOVQ n+32(FP), CX
	SHLQ $6, DX
	CONSTANT($1, Z8)
	SCALER(loop)

loop:
	CMPQ      DX, $64
	JNE       second
	VCVTDQ2PD (SI), Z0
	VCVTDQ2PD 32(SI), Z1

picked:
	ADDQ DX, SI
	STORE_VALUES(store)
	JGT  loop
	VZEROUPPER
	RET

second:
	VPMULDQ   (SI), Z8, Z0 // which widens every second item
	VPMULDQ   64(SI), Z8, Z1
	VCVTQQ2PD Z0, Z0
	VCVTQQ2PD Z1, Z1
	JMP       picked

// RAMP leaves the first sixteen integers of a ramp in Z6, and what leads to the next sixteen in Z7.
#define RAMP(start, step) \
	VPMOVZXBD    sixteen<>(SB), LANES \
	MOVL         step, AX             \
	VPBROADCASTD AX, Z7               \
	VPMULLD      LANES, Z7, Z6        \
	MOVL         start, AX            \
	VPBROADCASTD AX, Z0               \
	VPADDD       Z0, Z6, Z6           \
	VPSLLD       $4, Z7, Z7

// ADD_RAMP stores Z0 plus the ramp at DI, moves on, and counts CX down.
#define ADD_RAMP VPADDD Z6, Z0, Z0; VMOVDQU32 Z0, (DI); VPADDD Z7, Z6, Z6; ADDQ $64, DI; SUBQ $16, CX

// func unpackNarrowAVX512(p *packed, from int, start, step int32, out *int32, n int)
//
// Sixteen items take a whole number of bytes, so one shuffle (Z1) and one shift (Z2) serve all.
TEXT ·unpackNarrowAVX512(SB), NOSPLIT, $0-40
	MOVQ p+0(FP), BX
	MOVQ out+24(FP), DI
	MOVQ n+32(FP), CX
	RAMP(start+16(FP), step+20(FP))

	MOVQ         packed_width(BX), DX
	MOVQ         from+8(FP), SI
	IMULQ        DX, SI
	MOVQ         SI, R8
	SHRQ         $3, SI
	ADDQ         packed_bytes(BX), SI
	ANDQ         $7, R8
	VPBROADCASTD DX, Z1
	VPMULLW      LANES, Z1, Z1
	VPBROADCASTD R8, Z2
	VPADDD       Z2, Z1, Z1
	EACH_LANE_Q($7, Z2)
	VPANDD       Z1, Z2, Z2
	VPSRLD       $3, Z1, Z1
	VPMULLD.BCST eachByte<>(SB), Z1, Z1
	VPADDD.BCST  sixteen<>(SB), Z1, Z1
	MOVQ         $-1, AX
	BZHIQ        DX, AX, AX
	VPBROADCASTD AX, Z3

loop:
	VPERMB  (SI), Z1, Z0
	VPSRLVD Z2, Z0, Z0
	VPANDD  Z3, Z0, Z0
	LEAQ    (SI)(DX*2), SI
	ADD_RAMP
	JGT     loop
	VZEROUPPER
	RET

// func expandAVX512(bits *byte, skip int, items *int32, start, step int32, out *int32, n int)
TEXT ·expandAVX512(SB), NOSPLIT, $0-48
	MOVQ bits+0(FP), BX
	MOVQ skip+8(FP), DX
	MOVQ items+16(FP), SI
	MOVQ out+32(FP), DI
	MOVQ n+40(FP), CX
	RAMP(start+24(FP), step+28(FP))

loop:
	SHRXL       DX, (BX), AX
	MOVWLZX     AX, AX
	KMOVW       AX, K1
	VMOVDQU32   (SI), Z0
	VPEXPANDD.Z Z0, K1, Z0
	POPCNTL     AX, AX
	LEAQ        (SI)(AX*4), SI
	ADDQ        $2, BX
	ADD_RAMP
	JGT         loop
	VZEROUPPER
	RET

#define SLOT Z10
#define INTO Z11
#define INTERVAL Z12
#define WHOLE Z13
#define MORE Z14
#define SPREAD Z16
#define AFTER Z17
#define AFTER_MILLIS Z18
#define LAST_SLOT Z19
#define ONE Z20

// func locateStripAVX512(p *strip, x, step, whole int64, after int, slots, ages *int32, n int)
TEXT ·locateStripAVX512(SB), NOSPLIT, $0-64
	MOVQ p+0(FP), BX
	MOVQ slots+40(FP), R8
	MOVQ ages+48(FP), DI
	MOVQ n+56(FP), CX
	MOVQ strip_late(BX), SI
	MOVQ strip_spread(BX), R10
	MOVQ whole+24(FP), R11
	ADDQ $2, R11

	EACH_LANE_Q($1, ONE)
	VPSLLD    $5, ONE, THIRTY_TWO
	EACH_LANE_Q(R10, SPREAD)
	EACH_LANE_Q(strip_interval(BX), INTERVAL)
	EACH_LANE_Q(strip_n(BX), LAST_SLOT)
	EACH_LANE_Q(whole+24(FP), WHOLE)
	EACH_LANE_Q(after+32(FP), AFTER)
	VPMULLD   INTERVAL, AFTER, AFTER_MILLIS
	EACH_LANE_Q(step+16(FP), Z0)
	VPSLLD    $4, Z0, MORE
	VPMULLD   INTERVAL, WHOLE, Z1
	VPSUBD    Z1, MORE, MORE
	VPMOVZXBD sixteen<>(SB), INTO
	VPMULLD   Z0, INTO, INTO
	EACH_LANE_Q(x+8(FP), Z0)
	VPADDD    Z0, INTO, INTO

	// The first sixteen edges are divided as floats. No quotient is near enough below a whole number to be rounded up to it.
	VCVTDQ2PD     Y12, Z2
	VEXTRACTI64X4 $1, INTO, Y1
	VCVTDQ2PD     Y11, Z0
	VCVTDQ2PD     Y1, Z1
	VDIVPD        Z2, Z0, Z0
	VDIVPD        Z2, Z1, Z1
	VCVTTPD2DQ    Z0, Y0
	VCVTTPD2DQ    Z1, Y1
	VINSERTI64X4  $1, Y1, Z0, SLOT
	VPMULLD       INTERVAL, SLOT, Z0
	VPSUBD        Z0, INTO, INTO

loop:
	VPMINSD LAST_SLOT, SLOT, Z0    // taken
	VPSUBD  AFTER_MILLIS, INTO, Z1 // age
	VPCMPD  ABOVE, INTO, SPREAD, K2
	KTESTW  K2, K2
	JNZ     near

settled:
	VPADDD AFTER, Z0, Z0
	TESTQ  R10, R10
	JZ     store
	VMOVD  X0, AX
	PICK(Z0, more, far, picked)
	VPSUBD Z2, Z1, Z1

store:
	VMOVDQU32 Z0, (R8)
	VMOVDQU32 Z1, (DI)
	VPADDD    MORE, INTO, INTO
	VPADDD    WHOLE, SLOT, SLOT
	VPCMPD    NOT_BELOW, INTERVAL, INTO, K2
	VPSUBD    INTERVAL, INTO, Z0
	VPMINUD   Z0, INTO, INTO
	VPADDD    ONE, SLOT, K2, SLOT
	ADDQ      $64, R8
	ADDQ      $64, DI
	SUBQ      $16, CX
	JGT       loop
	VZEROUPPER
	RET

near:
	// Some edge may be before the scrape of its slot.
	VMOVD  X0, AX
	PICK(Z0, moreNear, farNear, pickedNear)
	VPCMPD ABOVE, INTO, Z2, K2
	VPSUBD ONE, Z0, K2, Z0
	VPADDD INTERVAL, Z1, K2, Z1
	JMP    settled
