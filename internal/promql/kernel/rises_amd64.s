//go:build !purego

// These are the twins of the portable functions in rises.go. Each result must have their bits, so no arithmetic may be reordered.

#include "go_asm.h"
#include "textflag.h"
#include "avx512_amd64.h"

// func scaleChangesAVX512(out *float64, changes *int32, n int, factor float64)
TEXT ·scaleChangesAVX512(SB), NOSPLIT, $0-32
	MOVQ         out+0(FP), DI
	MOVQ         changes+8(FP), SI
	MOVQ         n+16(FP), CX
	VBROADCASTSD factor+24(FP), Z1

loop:
	VCVTDQ2PD (SI), Z0
	VMULPD    Z1, Z0, Z0
	CMPQ      CX, $8
	JLE       last
	VMOVUPD   Z0, (DI)
	ADDQ      $32, SI
	ADDQ      $64, DI
	SUBQ      $8, CX
	JMP       loop

last:
	MOVQ    $-1, AX
	BZHIQ   CX, AX, AX
	KMOVB   AX, K1
	VMOVUPD Z0, K1, (DI)
	VZEROUPPER
	RET

#define WIDTH Z16
#define SECONDS Z17
#define PER_SECOND Z18
#define THOUSAND Z19
#define THOUSANDTH Z20
#define MOST_GAPS Z21 // over 1.09

// func timeEachAVX512(x *extrapolation, changes, befores, afters *int32, mostGaps float64, out *float64, from, n int, before, after float64) (done int)
TEXT ·timeEachAVX512(SB), NOSPLIT, $0-88
	MOVQ           x+0(FP), BX
	MOVQ           changes+8(FP), SI
	MOVQ           befores+16(FP), R8
	MOVQ           afters+24(FP), R9
	MOVQ           out+40(FP), DI
	MOVQ           from+48(FP), DX
	MOVQ           n+56(FP), CX
	SUBQ           DX, CX
	VCVTQQ2PD.BCST extrapolation_width(BX), WIDTH
	VBROADCASTSD   extrapolation_seconds(BX), SECONDS
	CONSTANT($0x3ff0000000000000, Z0)
	VDIVPD         SECONDS, Z0, PER_SECOND
	CONSTANT($0x408f400000000000, THOUSAND)
	CONSTANT($0x3f50624dd2f1a9fc, THOUSANDTH)
	CONSTANT($0x3fed5b98a919d5b9, MOST_GAPS)
	VMULPD.BCST    mostGaps+32(FP), MOST_GAPS, MOST_GAPS
	VBROADCASTSD   before+64(FP), Z6
	VBROADCASTSD   after+72(FP), Z7
	KXNORB         K1, K1, K1

loop:
	CMPQ CX, $8
	JLT  few

step:
	VCVTDQ2PD (R8)(DX*4), Z0
	VCVTDQ2PD (R9)(DX*4), Z1
	VADDPD    Z6, Z0, Z0     // to the start
	VADDPD    Z7, Z1, Z1     // to the end
	VSUBPD    Z0, WIDTH, Z2
	VSUBPD    Z1, Z2, Z2     // sampled
	VMAXPD    Z0, Z1, Z4
	VMULPD    MOST_GAPS, Z4, Z4
	VCMPPD    $0x1d, Z2, Z4, K1, K2 // the bound does not suffice
	DIVIDE(Z0, THOUSAND, THOUSANDTH)
	DIVIDE(Z1, THOUSAND, THOUSANDTH)
	DIVIDE(Z2, THOUSAND, THOUSANDTH)
	VADDPD    Z0, Z2, Z0
	VADDPD    Z1, Z0, Z0
	VDIVPD    Z2, Z0, Z0
	DIVIDE(Z0, SECONDS, PER_SECOND)
	VCVTDQ2PD (SI)(DX*4), Z1
	VMULPD    Z0, Z1, Z1
	VMOVUPD   Z1, K1, (DI)(DX*8)
	KORTESTB  K2, K2
	JNZ       stop
	ADDQ      $8, DX
	SUBQ      $8, CX
	JGT       loop
	ADDQ      CX, DX
	MOVQ      DX, done+80(FP)
	VZEROUPPER
	RET

stop:
	KMOVB  K2, AX
	TZCNTL AX, AX
	ADDQ   AX, DX
	MOVQ   DX, done+80(FP)
	VZEROUPPER
	RET

few:
	MOVQ  $-1, AX
	BZHIQ CX, AX, AX
	KMOVB AX, K1
	JMP   step

// func scaleChangesAVX2(out *float64, changes *int32, n int, factor float64)
TEXT ·scaleChangesAVX2(SB), NOSPLIT, $0-32
	MOVQ         out+0(FP), DI
	MOVQ         changes+8(FP), SI
	MOVQ         n+16(FP), CX
	VBROADCASTSD factor+24(FP), Y1
	XORQ         DX, DX

#define SCALE_EIGHT(at) \
	VCVTDQ2PD (SI)(at*4), Y0   \
	VCVTDQ2PD 16(SI)(at*4), Y2 \
	VMULPD    Y1, Y0, Y0       \
	VMULPD    Y1, Y2, Y2       \
	VMOVUPD   Y0, (DI)(at*8)   \
	VMOVUPD   Y2, 32(DI)(at*8)

	SUBQ $8, CX

loop:
	SCALE_EIGHT(DX)
	ADDQ $8, DX
	CMPQ DX, CX
	JLT  loop
	SCALE_EIGHT(CX)
	VZEROUPPER
	RET

#define FOUR_OF(value, reg) MOVQ value, AX; VMOVQ AX, X3; VPBROADCASTQ X3, reg

// func timeEachAVX2(x *extrapolation, changes, befores, afters *int32, mostGaps float64, out *float64, from, n int, before, after float64) (done int)
//
// Y8 to Y13 are WIDTH to MOST_GAPS.
TEXT ·timeEachAVX2(SB), NOSPLIT, $0-88
	MOVQ         x+0(FP), BX
	MOVQ         changes+8(FP), SI
	MOVQ         befores+16(FP), R8
	MOVQ         afters+24(FP), R9
	MOVQ         out+40(FP), DI
	MOVQ         from+48(FP), DX
	MOVQ         n+56(FP), CX
	FOUR_OF($0x3ff0000000000000, Y0)
	VCVTSI2SDQ   extrapolation_width(BX), X0, X8
	VBROADCASTSD X8, Y8
	VBROADCASTSD extrapolation_seconds(BX), Y9
	VDIVPD       Y9, Y0, Y10
	FOUR_OF($0x408f400000000000, Y11)
	FOUR_OF($0x3f50624dd2f1a9fc, Y12)
	FOUR_OF($0x3fed5b98a919d5b9, Y13)
	VBROADCASTSD mostGaps+32(FP), Y0
	VMULPD       Y0, Y13, Y13
	VBROADCASTSD before+64(FP), Y6
	VBROADCASTSD after+72(FP), Y7

loop:
	VCVTDQ2PD (R8)(DX*4), Y0
	VCVTDQ2PD (R9)(DX*4), Y1
	VADDPD    Y6, Y0, Y0
	VADDPD    Y7, Y1, Y1
	VSUBPD    Y0, Y8, Y2
	VSUBPD    Y1, Y2, Y2
	VMAXPD    Y0, Y1, Y4
	VMULPD    Y13, Y4, Y4
	VCMPPD    $0x1d, Y2, Y4, Y4
	DIVIDE_FOUR(Y0, Y11, Y12)
	DIVIDE_FOUR(Y1, Y11, Y12)
	DIVIDE_FOUR(Y2, Y11, Y12)
	VADDPD    Y0, Y2, Y0
	VADDPD    Y1, Y0, Y0
	VDIVPD    Y2, Y0, Y0
	DIVIDE_FOUR(Y0, Y9, Y10)
	VCVTDQ2PD (SI)(DX*4), Y1
	VMULPD    Y0, Y1, Y1
	VMOVUPD   Y1, (DI)(DX*8)
	VMOVMSKPD Y4, AX
	TESTL     AX, AX
	JNZ       stop
	ADDQ      $4, DX
	CMPQ      DX, CX
	JLT       loop
	MOVL      $1, AX

stop:
	BSFL AX, AX
	ADDQ AX, DX
	MOVQ DX, done+80(FP)
	VZEROUPPER
	RET
