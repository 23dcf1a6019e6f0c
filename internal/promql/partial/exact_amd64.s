#include "textflag.h"

// TWOSUM leaves a+b in sum and its rounding error in b. It overwrites a and t.
#define TWOSUM(a, b, sum, t) \
	VADDPD b, a, sum \
	VSUBPD a, sum, t \
	VSUBPD t, b, b   \
	VSUBPD t, sum, t \
	VSUBPD t, a, a   \
	VADDPD a, b, b

// func addPairsAVX2(hi, lo, values *float64, n int) (done int)
TEXT ·addPairsAVX2(SB), NOSPLIT, $0-40
	MOVQ hi+0(FP), DI
	MOVQ lo+8(FP), DX
	MOVQ values+16(FP), SI
	MOVQ n+24(FP), CX

	MOVQ         $0x7ff0000000000002, AX
	VMOVQ        AX, X14
	VPBROADCASTQ X14, Y14                // steps.Absent
	VPCMPEQQ     Y13, Y13, Y13
	VPSLLQ       $63, Y13, Y13           // -0
	VPXOR        Y12, Y12, Y12           // +0
	XORQ         AX, AX

loop:
	// An absent value becomes -0, which changes no sum; a real -0 becomes +0.
	VMOVUPD   (SI)(AX*8), Y0
	VPCMPEQQ  Y14, Y0, Y1
	VADDPD    Y12, Y0, Y0
	VBLENDVPD Y1, Y13, Y0, Y0

	VMOVUPD (DI)(AX*8), Y1
	TWOSUM(Y1, Y0, Y2, Y3)
	VMOVUPD (DX)(AX*8), Y1
	TWOSUM(Y1, Y0, Y4, Y3)

	VCMPPD    $4, Y12, Y0, Y0 // not equal, or NaN
	VMOVMSKPD Y0, BX
	TESTL     BX, BX
	JNZ       done

	VMOVUPD Y2, (DI)(AX*8)
	VMOVUPD Y4, (DX)(AX*8)
	ADDQ    $4, AX
	CMPQ    AX, CX
	JLT     loop

done:
	VZEROUPPER
	MOVQ AX, done+32(FP)
	RET
