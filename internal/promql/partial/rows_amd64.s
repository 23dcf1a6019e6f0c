#include "textflag.h"

// TWOSUM leaves a+b in sum and its rounding error in b. It overwrites a and t.
#define TWOSUM(a, b, sum, t) \
	VADDPD b, a, sum \
	VSUBPD a, sum, t \
	VSUBPD t, b, b   \
	VSUBPD t, sum, t \
	VSUBPD t, a, a   \
	VADDPD a, b, b

// ADD_POSITIVE leaves the new hi in h, and the new lo in l. If neither v nor hi is negative, then the greater is the larger, and the
// rounding error takes two subtractions (Dekker). The lesser is left in small. Adding the error to lo was exact if taking either term
// away leaves the other: if t is lo, and v is carry.
#define ADD_POSITIVE(at, v, h, l, small, carry, lo, t) \
	VMOVUPD at(SI)(AX*8), v  \
	VMOVUPD at(DI)(AX*8), t  \
	VMOVUPD at(DX)(AX*8), lo \
	VADDPD  v, t, h          \
	VMINPD  v, t, small      \
	VMAXPD  v, t, t          \
	VSUBPD  t, h, t          \
	VSUBPD  t, small, carry  \
	VADDPD  carry, lo, l     \
	VSUBPD  carry, l, t      \
	VSUBPD  lo, l, v

// ADD_FOUR is that, and sets the signs of the lanes of failed for which it does not hold.
#define ADD_FOUR(at, h, l, failed) \
	ADD_POSITIVE(at, Y0, h, l, failed, Y1, Y2, Y3) \
	VCMPPD $4, Y2, Y3, Y3                          \
	VCMPPD $4, Y1, Y0, Y0                          \
	VPOR   Y3, failed, failed                      \
	VPOR   Y0, failed, failed

DATA absent<>+0(SB)/8, $0x7ff0000000000002 // steps.Absent
GLOBL absent<>(SB), RODATA|NOPTR, $8

// func addPairsAVX2(hi, lo, values *float64, n int) (done int)
TEXT ·addPairsAVX2(SB), NOSPLIT, $0-40
	MOVQ hi+0(FP), DI
	MOVQ lo+8(FP), DX
	MOVQ values+16(FP), SI
	MOVQ n+24(FP), CX

	VPBROADCASTQ absent<>(SB), Y14
	VPCMPEQQ     Y13, Y13, Y13
	VPSLLQ       $63, Y13, Y13     // -0
	VPXOR        Y12, Y12, Y12     // +0
	XORQ         AX, AX
	LEAQ         -8(CX), R8
	MOVQ         $4, R10           // half of how many values the next failure leaves to the general loop
	JMP          next

positive:
	ADD_FOUR(0, Y4, Y5, Y6)
	ADD_FOUR(32, Y7, Y8, Y9)
	VPOR      Y6, Y9, Y9
	VMOVMSKPD Y9, BX
	TESTL     BX, BX
	JNZ       failed
	VMOVUPD   Y4, (DI)(AX*8)
	VMOVUPD   Y7, 32(DI)(AX*8)
	VMOVUPD   Y5, (DX)(AX*8)
	VMOVUPD   Y8, 32(DX)(AX*8)
	ADDQ      $8, AX

next:
	CMPQ AX, R8
	JLE  positive
	CMPQ AX, CX
	JGE  done

failed:
	ADDQ    R10, R10
	LEAQ    (AX)(R10*1), R9
	CMPQ    R9, CX
	CMOVQGT CX, R9

general:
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
	CMPQ    AX, R9
	JLT     general
	JMP     next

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

	VPBROADCASTQ absent<>(SB), Z14
	VPXORQ       Z12, Z12, Z12     // +0
	XORQ         AX, AX
	LEAQ         -8(CX), R8
	MOVQ         $4, R10           // as above
	KXNORB       K4, K4, K4        // the lanes that have values
	JMP          next

positive:
	ADD_POSITIVE(0, Z0, Z4, Z5, Z6, Z1, Z2, Z3)
	VCMPPD   $0, Z2, Z3, K1
	VCMPPD   $0, Z1, Z0, K1, K1
	VPCMPQ   $5, Z12, Z6, K1, K1 // no sign
	KORTESTB K1, K1
	JCC      failed
	VMOVUPD  Z4, (DI)(AX*8)
	VMOVUPD  Z5, (DX)(AX*8)
	ADDQ     $8, AX

next:
	CMPQ  AX, R8
	JLE   positive
	MOVQ  CX, BX
	SUBQ  AX, BX
	JLE   all
	XORL  R9, R9
	BTSL  BX, R9
	DECL  R9
	KMOVB R9, K4

failed:
	ADDQ    R10, R10
	LEAQ    -8(AX)(R10*1), R9
	CMPQ    R9, R8
	CMOVQGT R8, R9

general:
	// K1 has the values that are present. Any other becomes +0, and is not stored.
	VMOVUPD.Z (SI)(AX*8), K4, Z0
	VPCMPQ    $4, Z14, Z0, K4, K1
	VADDPD.Z  Z12, Z0, K1, Z0
	VMOVUPD.Z (DI)(AX*8), K4, Z1
	TWOSUM(Z1, Z0, Z2, Z3)
	VMOVUPD.Z (DX)(AX*8), K4, Z1
	VADDPD    Z0, Z1, Z4
	VSUBPD    Z0, Z4, Z5
	VSUBPD    Z1, Z4, Z6
	VCMPPD    $4, Z1, Z5, K2      // not equal, or NaN
	VCMPPD    $4, Z0, Z6, K3
	KORTESTB  K2, K3
	JNZ       done

	VMOVUPD Z2, K1, (DI)(AX*8)
	VMOVUPD Z4, K1, (DX)(AX*8)
	ADDQ    $8, AX
	CMPQ    AX, R9
	JLE     general
	JMP     next

all:
	MOVQ CX, AX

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
