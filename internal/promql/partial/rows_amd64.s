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

// func addPairsAVX512(hi, lo, values *float64, n int) (done int)
TEXT ·addPairsAVX512(SB), NOSPLIT, $0-40
	MOVQ hi+0(FP), DI
	MOVQ lo+8(FP), DX
	MOVQ values+16(FP), SI
	MOVQ n+24(FP), CX

	MOVQ         $0x7ff0000000000002, AX
	VPBROADCASTQ AX, Z14                 // steps.Absent
	VPXORQ       Z12, Z12, Z12           // +0
	XORQ         AX, AX

	VPTERNLOGQ   $0xff, Z13, Z13, Z13
	VPSRLQ       $1, Z13, Z13            // all but the sign

// ADD_CARRY leaves lo plus Z0 in Z4, which is exact if taking either term away leaves the other: if Z5 is Z1, and Z6 is Z0.
#define ADD_CARRY \
	VMOVUPD (DX)(AX*8), Z1 \
	VADDPD  Z0, Z1, Z4     \
	VSUBPD  Z0, Z4, Z5     \
	VSUBPD  Z1, Z4, Z6

smaller:
	// While each sum is above the size of its value, as nearly all are, its rounding error takes two subtractions (Dekker).
	VMOVUPD  (SI)(AX*8), Z0
	VMOVUPD  (DI)(AX*8), Z1
	VPANDQ   Z13, Z0, Z3
	VCMPPD   $0x1e, Z3, Z1, K1 // greater, and no NaN
	VADDPD   Z0, Z1, Z2
	VSUBPD   Z1, Z2, Z3
	VSUBPD   Z3, Z0, Z0
	ADD_CARRY
	VCMPPD   $0, Z1, Z5, K1, K1
	VCMPPD   $0, Z0, Z6, K1, K1
	KORTESTB K1, K1
	JCC      loop
	VMOVUPD  Z2, (DI)(AX*8)
	VMOVUPD  Z4, (DX)(AX*8)
	ADDQ     $8, AX
	CMPQ     AX, CX
	JLT      smaller
	JMP      done

loop:
	// K1 has the values that are present. Any other becomes +0, and is not stored.
	VMOVUPD  (SI)(AX*8), Z0
	VPCMPQ   $4, Z14, Z0, K1
	VADDPD.Z Z12, Z0, K1, Z0
	VMOVUPD  (DI)(AX*8), Z1
	TWOSUM(Z1, Z0, Z2, Z3)
	ADD_CARRY
	VCMPPD   $4, Z1, Z5, K2 // not equal, or NaN
	VCMPPD   $4, Z0, Z6, K3
	KORTESTB K2, K3
	JNZ      done

	VMOVUPD Z2, K1, (DI)(AX*8)
	VMOVUPD Z4, K1, (DX)(AX*8)
	ADDQ    $8, AX
	CMPQ    AX, CX
	JLT     loop

done:
	VZEROUPPER
	MOVQ AX, done+32(FP)
	RET

// func countPresentAVX2(c *int64, values *float64, n int)
TEXT ·countPresentAVX2(SB), NOSPLIT, $0-24
	MOVQ c+0(FP), DI
	MOVQ values+8(FP), SI
	MOVQ n+16(FP), CX

	MOVQ         $0x7ff0000000000002, AX
	VMOVQ        AX, X14
	VPBROADCASTQ X14, Y14                // steps.Absent
	VPCMPEQQ     Y13, Y13, Y13           // -1
	XORQ         AX, AX

loop:
	VPCMPEQQ (SI)(AX*8), Y14, Y0
	VPSUBQ   Y13, Y0, Y0         // 0 if absent, else 1
	VPADDQ   (DI)(AX*8), Y0, Y0
	VMOVDQU  Y0, (DI)(AX*8)
	ADDQ     $4, AX
	CMPQ     AX, CX
	JLT      loop
	VZEROUPPER
	RET

// func keepGreaterAVX2(best, values *float64, sign float64, n int) (done int)
TEXT ·keepGreaterAVX2(SB), NOSPLIT, $0-40
	MOVQ best+0(FP), DI
	MOVQ values+8(FP), SI
	MOVQ n+24(FP), CX

	MOVQ         $0x7ff0000000000002, AX
	VMOVQ        AX, X14
	VPBROADCASTQ X14, Y14                // steps.Absent
	VBROADCASTSD sign+16(FP), Y13
	XORQ         AX, AX

loop:
	VMOVUPD (SI)(AX*8), Y0
	VMOVUPD (DI)(AX*8), Y1
	VMULPD  Y13, Y0, Y2
	VMULPD  Y13, Y1, Y3

	// A lane is decided if its two values are ordered and differ, have the same bits, or the new one is absent.
	VCMPPD    $0x0c, Y3, Y2, Y4
	VPCMPEQQ  Y1, Y0, Y5
	VPCMPEQQ  Y14, Y0, Y6
	VPOR      Y5, Y4, Y4
	VPOR      Y6, Y4, Y4
	VMOVMSKPD Y4, BX
	CMPL      BX, $15
	JNE       done

	VCMPPD    $0x1e, Y3, Y2, Y4 // greater
	VBLENDVPD Y4, Y0, Y1, Y1
	VMOVUPD   Y1, (DI)(AX*8)
	ADDQ      $4, AX
	CMPQ      AX, CX
	JLT       loop

done:
	VZEROUPPER
	MOVQ AX, done+32(FP)
	RET
