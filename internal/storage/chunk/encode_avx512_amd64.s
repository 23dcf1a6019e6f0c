//go:build !purego

#include "textflag.h"

// LANES sets K1 to the first CX of eight lanes, or to all of them. CX is positive. It overwrites DX.
#define LANES \
	MOVQ    $8, DX     \
	CMPQ    CX, DX     \
	CMOVQLT CX, DX     \
	BZHIQ   DX, R8, DX \
	KMOVB   DX, K1

// A scan has a count of items in CX, and those that it has passed in AX. Its loop sets K2 to the lanes that end it.
#define BEGIN_SCAN \
	XORL  AX, AX  \
	MOVQ  $-1, R8 \
	TESTQ CX, CX  \
	JLE   done

// END_SCAN leaves in AX the place of the first such lane, or else the count.
#define END_SCAN \
	KMOVB  K2, BX \
	TESTL  BX, BX \
	JNZ    found  \
	ADDQ   $8, AX \
	SUBQ   $8, CX \
	JGT    eight  \
	ADDQ   CX, AX \
	JMP    done   \
found:            \
	TZCNTL BX, BX \
	ADDQ   BX, AX \
done:             \
	VZEROUPPER

// func punctualAVX512(ts []int64, interval int64) int
TEXT ·punctualAVX512(SB), NOSPLIT, $0-40
	MOVQ         ts_base+0(FP), SI
	MOVQ         ts_len+8(FP), CX
	DECQ         CX
	VPBROADCASTQ interval+24(FP), Z2
	BEGIN_SCAN

eight:
	LANES
	VMOVDQU64.Z 8(SI)(AX*8), K1, Z0
	VPSUBQ.Z    (SI)(AX*8), Z0, K1, Z0
	VPCMPQ      $4, Z2, Z0, K1, K2     // not equal
	END_SCAN
	MOVQ        AX, ret+32(FP)
	RET

// func untilStaleAVX512(vs []float64) int
TEXT ·untilStaleAVX512(SB), NOSPLIT, $0-32
	MOVQ         vs_base+0(FP), SI
	MOVQ         vs_len+8(FP), CX
	MOVQ         $0x7ff0000000000002, AX
	VPBROADCASTQ AX, Z2
	BEGIN_SCAN

eight:
	LANES
	VPCMPEQQ (SI)(AX*8), Z2, K1, K2
	END_SCAN
	MOVQ     AX, ret+24(FP)
	RET

// func risingValuesAVX512(vs []float64) int
TEXT ·risingValuesAVX512(SB), NOSPLIT, $0-32
	MOVQ vs_base+0(FP), SI
	MOVQ vs_len+8(FP), CX
	DECQ CX
	BEGIN_SCAN

eight:
	LANES
	VMOVUPD.Z 8(SI)(AX*8), K1, Z0
	VCMPPD    $0x19, (SI)(AX*8), Z0, K1, K2 // not at least
	END_SCAN
	MOVQ      AX, ret+24(FP)
	RET

// func risingIntegersAVX512(xs []int64) int
TEXT ·risingIntegersAVX512(SB), NOSPLIT, $0-32
	MOVQ xs_base+0(FP), SI
	MOVQ xs_len+8(FP), CX
	DECQ CX
	BEGIN_SCAN

eight:
	LANES
	VMOVDQU64.Z 8(SI)(AX*8), K1, Z0
	VPCMPQ      $1, (SI)(AX*8), Z0, K1, K2 // less
	END_SCAN
	MOVQ        AX, ret+24(FP)
	RET

// OR_LANES leaves in a register the OR of the lanes of a vector, which it overwrites, as it does Z0.
#define OR_LANES(z, y, x, out) \
	VEXTRACTI64X4 $1, z, Y0   \
	VPOR          Y0, y, y    \
	VEXTRACTI128  $1, y, X0   \
	VPOR          X0, x, x    \
	VPSHUFD       $0xee, x, X0 \
	VPOR          X0, x, x    \
	VMOVQ         x, out

// func scaleFirstAVX512(xs []int64, vs []float64, scale float64) (n int, all int64)
TEXT ·scaleFirstAVX512(SB), NOSPLIT, $0-72
	MOVQ         xs_base+0(FP), DI
	MOVQ         vs_base+24(FP), SI
	MOVQ         vs_len+32(FP), CX
	MOVQ         scale+48(FP), R9
	VPBROADCASTQ R9, Z3
	MOVQ         $0x3ff0000000000000, R10 // 1
	MOVQ         $0x3fe0000000000000, AX  // 0.5
	VPBROADCASTQ AX, Z4
	MOVQ         $0x8000000000000000, AX
	VPBROADCASTQ AX, Z5
	VPXORQ       Z6, Z6, Z6
	XORL         R11, R11
	BEGIN_SCAN

eight:
	LANES
	VMOVUPD.Z  (SI)(AX*8), K1, Z0
	CMPQ       R9, R10
	JNE        scaled
	VCVTTPD2QQ Z0, Z1
	VCVTQQ2PD  Z1, Z2
	JMP        compare

scaled:
	VANDPD     Z5, Z0, Z2
	VORPD      Z4, Z2, Z2
	VMULPD     Z3, Z0, Z1
	VADDPD     Z2, Z1, Z1
	VCVTTPD2QQ Z1, Z1
	VCVTQQ2PD  Z1, Z2
	VDIVPD     Z3, Z2, Z2

compare:
	VPCMPQ    $4, Z0, Z2, K1, K2
	VMOVDQU64 Z1, K1, (DI)(AX*8)
	KMOVB     K2, BX
	BLSMSKL   BX, BX             // through the first that fails
	SHRL      $1, BX
	KMOVB     BX, K3
	VPORQ     Z1, Z6, K3, Z6
	KORTESTB  K2, K2
	JNZ       sum
	CMPQ      CX, $8
	JGT       next

sum:
	OR_LANES(Z6, Y6, X6, R11)

next:
	END_SCAN
	MOVQ AX, n+56(FP)
	MOVQ R11, all+64(FP)
	RET

// func differAVX512(ds *[frameLen]uint64, xs []int64) (all, magnitudes uint64)
TEXT ·differAVX512(SB), NOSPLIT, $0-48
	MOVQ   ds+0(FP), DI
	MOVQ   xs_base+8(FP), SI
	MOVQ   xs_len+16(FP), CX
	DECQ   CX
	MOVQ   $-1, R8
	BZHIQ  CX, R8, R8
	KMOVQ  R8, K1
	VPXORQ Z2, Z2, Z2
	VPXORQ Z3, Z3, Z3
	XORL   AX, AX

eight:
	VMOVDQU64.Z 8(SI)(AX*8), K1, Z0
	VPSUBQ.Z    (SI)(AX*8), Z0, K1, Z0
	VMOVDQU64   Z0, (DI)(AX*8)
	VPORQ       Z0, Z2, Z2
	VPSRAQ      $63, Z0, Z1
	VPTERNLOGQ  $0xf6, Z1, Z0, Z3      // Z3 |= Z0 ^ Z1
	KSHIFTRQ    $8, K1, K1
	ADDQ        $8, AX
	CMPQ        AX, $64
	JLT         eight
	OR_LANES(Z2, Y2, X2, AX)
	OR_LANES(Z3, Y3, X3, BX)
	MOVQ        AX, all+32(FP)
	MOVQ        BX, magnitudes+40(FP)
	VZEROUPPER
	RET

// BYTES narrows eight differences, with the bias in Z8 and from the plane in X9 on, to a byte each.
#define BYTES(i, out) \
	VPADDQ  (64*i)(SI), Z8, Z0 \
	VPSRLQ  X9, Z0, Z0         \
	VPMOVQB Z0, out

// func planesAVX512(planes *[8 * frameLen]byte, ds *[frameLen]uint64, count int, bias uint64, width int)
TEXT ·planesAVX512(SB), NOSPLIT, $0-40
	MOVQ         planes+0(FP), DI
	MOVQ         ds+8(FP), SI
	MOVQ         count+16(FP), CX
	MOVQ         $-1, R8
	BZHIQ        CX, R8, R8
	VPBROADCASTQ bias+24(FP), Z8
	MOVQ         width+32(FP), CX
	XORL         AX, AX

eight:
	VMOVQ        AX, X9
	BYTES(0, X1)
	BYTES(1, X2)
	VPUNPCKLQDQ  X2, X1, X1
	BYTES(2, X2)
	BYTES(3, X3)
	VPUNPCKLQDQ  X3, X2, X2
	VINSERTI128  $1, X2, Y1, Y1
	BYTES(4, X2)
	BYTES(5, X3)
	VPUNPCKLQDQ  X3, X2, X2
	BYTES(6, X3)
	BYTES(7, X4)
	VPUNPCKLQDQ  X4, X3, X3
	VINSERTI128  $1, X3, Y2, Y2
	VINSERTI64X4 $1, Y2, Z1, Z1
	MOVL         $7, BX

plane:
	VPMOVB2M Z1, K1
	KMOVQ    K1, DX
	ANDQ     R8, DX
	MOVQ     DX, (DI)(BX*8)
	VPADDB   Z1, Z1, Z1
	DECL     BX
	JGE      plane
	ADDQ     $64, DI
	ADDQ     $8, AX
	CMPQ     AX, CX
	JLT      eight
	VZEROUPPER
	RET
