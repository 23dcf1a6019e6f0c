//go:build !purego

// These are pairedRates.fillPortable and lastChangesPortable, for eight or four windows at once. Each
// result must have their bits, so no arithmetic may be reordered. DX is the window.

#include "go_asm.h"
#include "textflag.h"
#include "avx512_amd64.h"

DATA thousand<>+0(SB)/8, $1000.0
GLOBL thousand<>(SB), RODATA|NOPTR, $8
DATA thousandth<>+0(SB)/8, $0.001
GLOBL thousandth<>(SB), RODATA|NOPTR, $8
DATA one<>+0(SB)/8, $1.0
GLOBL one<>(SB), RODATA|NOPTR, $8
DATA nearGaps<>+0(SB)/8, $1.09 // see chunk.GapsSuffice
GLOBL nearGaps<>(SB), RODATA|NOPTR, $8

// Comparisons that are false for NaN, as Go's are.
#define LT $0x11
#define GE $0x1d

#define LISTS \
	MOVQ first_v+8(FP), R8       \
	MOVQ first_ages+16(FP), R9   \
	MOVQ first_slots+24(FP), R10 \
	MOVQ last_v+32(FP), R11      \
	MOVQ last_ages+40(FP), R12   \
	MOVQ last_slots+48(FP), R13  \
	MOVQ out+56(FP), DI

// SCALE leaves the changes times the factors (Z7) in Z1, and the windows that are near zero in K2.
#define SCALE \
	VMOVUPD (R8)(DX*8), Z0  \
	VMOVUPD (R11)(DX*8), Z1 \
	VSUBPD  Z0, Z1, Z1      \
	VMULPD  Z8, Z0, Z2      \
	VCMPPD  LT, Z1, Z2, K2  \
	VMULPD  Z7, Z1, Z1

// NEXT stores a vector and goes on, unless it is the last or K2 stops it.
#define NEXT(loop) \
	CMPQ     DX, SI         \
	JGE      last           \
	VMOVUPD  Z1, (DI)(DX*8) \
	ADDQ     $8, DX         \
	KORTESTB K2, K2         \
	JZ       loop           \
	SUBQ     $8, DX         \
	KMOVB    K2, AX         \
	JMP      stop

// func fillRatesAVX512(r *pairedRates, first, last side, out *float64, from, n int) (done int)
TEXT ·fillRatesAVX512(SB), NOSPLIT, $0-88
	MOVQ         r+0(FP), BX
	LISTS
	MOVQ         from+64(FP), DX
	MOVQ         n+72(FP), CX
	LEAQ         -8(CX), SI
	VBROADCASTSD pairedRates_reach(BX), Z8
	VBROADCASTSD pairedRates_factor(BX), Z7
	CMPQ         pairedRates_factor(BX), $0
	JEQ          uneven

even:
	SCALE
	NEXT(even)

uneven:
	VBROADCASTSD   thousand<>(SB), Z9
	VBROADCASTSD   thousandth<>(SB), Z10
	VBROADCASTSD   pairedRates_seconds(BX), Z11
	VBROADCASTSD   one<>(SB), Z12
	VDIVPD         Z11, Z12, Z12
	VCVTQQ2PD.BCST pairedRates_width(BX), Z13
	VBROADCASTSD   nearGaps<>(SB), Z14

measure:
	VPXOR     Y4, Y4, Y4
	VPSUBD    (R9)(DX*4), Y4, Y4
	VCVTDQ2PD Y4, Z4              // before
	VCVTDQ2PD (R12)(DX*4), Z5     // after
	VSUBPD    Z4, Z13, Z6
	VSUBPD    Z5, Z6, Z6          // sampled
	VMOVDQU   (R13)(DX*4), Y0
	VPSUBD    (R10)(DX*4), Y0, Y0
	VCVTDQ2PD Y0, Z0              // gaps
	VMAXPD    Z4, Z5, Z1
	VMULPD    Z0, Z1, Z1
	VMULPD    Z14, Z6, Z2
	VCMPPD    GE, Z2, Z1, K3
	DIVIDE(Z4, Z9, Z10)
	DIVIDE(Z5, Z9, Z10)
	DIVIDE(Z6, Z9, Z10)
	VADDPD    Z4, Z6, Z7
	VADDPD    Z5, Z7, Z7
	VDIVPD    Z6, Z7, Z7
	DIVIDE(Z7, Z11, Z12)
	SCALE
	KORB      K3, K2, K2
	NEXT(measure)

last:
	SUBQ    DX, CX
	MOVQ    $-1, BX
	SHLXQ   CX, BX, BX // the lanes past the end
	KMOVB   BX, K1
	KNOTB   K1, K1
	VMOVUPD Z1, K1, (DI)(DX*8)
	KMOVB   K2, AX
	ORQ     BX, AX

stop:
	TZCNTQ AX, AX
	ADDQ   AX, DX
	MOVQ   DX, done+80(FP)
	VZEROUPPER
	RET

// func fillRatesAVX2(r *pairedRates, first, last side, out *float64, from, n int) (done int)
TEXT ·fillRatesAVX2(SB), NOSPLIT, $0-88
	MOVQ         r+0(FP), BX
	LISTS
	MOVQ         from+64(FP), DX
	MOVQ         n+72(FP), CX
	VBROADCASTSD pairedRates_factor(BX), Y4
	VBROADCASTSD pairedRates_reach(BX), Y8
	CMPQ         pairedRates_factor(BX), $0
	JEQ          uneven

// SCALE_FOUR stores the changes times the factors (Y4), and leaves the windows that are near zero in Y2.
#define SCALE_FOUR \
	VMOVUPD (R8)(DX*8), Y0  \
	VMOVUPD (R11)(DX*8), Y1 \
	VSUBPD  Y0, Y1, Y1      \
	VMULPD  Y8, Y0, Y2      \
	VCMPPD  LT, Y1, Y2, Y2  \
	VMULPD  Y4, Y1, Y1      \
	VMOVUPD Y1, (DI)(DX*8)

#define NEXT_FOUR(loop) \
	VMOVMSKPD Y2, AX \
	TESTL     AX, AX \
	JNZ       stop   \
	ADDQ      $4, DX \
	CMPQ      DX, CX \
	JLT       loop   \
	MOVL      $1, AX

even:
	SCALE_FOUR
	NEXT_FOUR(even)
	JMP stop

uneven:
	VBROADCASTSD thousand<>(SB), Y9
	VBROADCASTSD thousandth<>(SB), Y10
	VBROADCASTSD pairedRates_seconds(BX), Y11
	VBROADCASTSD one<>(SB), Y12
	VDIVPD       Y11, Y12, Y12
	VCVTSI2SDQ   pairedRates_width(BX), X8, X13
	VBROADCASTSD X13, Y13
	VBROADCASTSD nearGaps<>(SB), Y14

measure:
	VPXOR     X4, X4, X4
	VPSUBD    (R9)(DX*4), X4, X4
	VCVTDQ2PD X4, Y4              // before
	VCVTDQ2PD (R12)(DX*4), Y5     // after
	VSUBPD    Y4, Y13, Y6
	VSUBPD    Y5, Y6, Y6          // sampled
	VMOVDQU   (R13)(DX*4), X0
	VPSUBD    (R10)(DX*4), X0, X0
	VCVTDQ2PD X0, Y0              // gaps
	VMAXPD    Y4, Y5, Y1
	VMULPD    Y0, Y1, Y1
	VMULPD    Y14, Y6, Y2
	VCMPPD    GE, Y2, Y1, Y7
	DIVIDE_FOUR(Y4, Y9, Y10)
	DIVIDE_FOUR(Y5, Y9, Y10)
	DIVIDE_FOUR(Y6, Y9, Y10)
	VADDPD    Y4, Y6, Y4
	VADDPD    Y5, Y4, Y4
	VDIVPD    Y6, Y4, Y4
	DIVIDE_FOUR(Y4, Y11, Y12)
	SCALE_FOUR
	VORPD     Y7, Y2, Y2
	NEXT_FOUR(measure)

stop:
	BSFL AX, AX
	ADDQ AX, DX
	MOVQ DX, done+80(FP)
	VZEROUPPER
	RET

// func lastRatesAVX512(over float64, first, last side, out *float64, n int)
TEXT ·lastRatesAVX512(SB), NOSPLIT, $0-72
	LISTS
	MOVQ         n+64(FP), CX
	MOVQ         over+0(FP), SI
	VPBROADCASTQ SI, Z7
	VBROADCASTSD thousand<>(SB), Z9
	VBROADCASTSD thousandth<>(SB), Z10
	XORQ         DX, DX

loop:
	TESTQ     SI, SI
	JNZ       timed
	VMOVDQU   (R9)(DX*4), Y3
	VPSUBD    (R12)(DX*4), Y3, Y3
	VCVTDQ2PD Y3, Z7
	DIVIDE(Z7, Z9, Z10)

timed:
	VMOVUPD (R8)(DX*8), Z0
	VMOVUPD (R11)(DX*8), Z1
	VCMPPD  LT, Z0, Z1, K1
	VSUBPD  Z0, Z1, Z2
	VMOVAPD Z1, K1, Z2
	VDIVPD  Z7, Z2, Z2
	VMOVUPD Z2, (DI)(DX*8)
	ADDQ    $8, DX
	CMPQ    DX, CX
	JLT     loop
	VZEROUPPER
	RET

// func lastRatesAVX2(over float64, first, last side, out *float64, n int)
TEXT ·lastRatesAVX2(SB), NOSPLIT, $0-72
	LISTS
	MOVQ         n+64(FP), CX
	MOVQ         over+0(FP), SI
	VBROADCASTSD over+0(FP), Y3
	VBROADCASTSD thousand<>(SB), Y9
	XORQ         DX, DX

loop:
	TESTQ     SI, SI
	JNZ       timed
	VMOVDQU   (R9)(DX*4), X3
	VPSUBD    (R12)(DX*4), X3, X3
	VCVTDQ2PD X3, Y3
	VDIVPD    Y9, Y3, Y3

timed:
	VMOVUPD   (R8)(DX*8), Y0
	VMOVUPD   (R11)(DX*8), Y1
	VCMPPD    LT, Y0, Y1, Y4
	VSUBPD    Y0, Y1, Y2
	VBLENDVPD Y4, Y1, Y2, Y2
	VDIVPD    Y3, Y2, Y2
	VMOVUPD   Y2, (DI)(DX*8)
	ADDQ      $4, DX
	CMPQ      DX, CX
	JLT       loop
	VZEROUPPER
	RET
