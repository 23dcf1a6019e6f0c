//go:build !purego

#include "textflag.h"

// Each function takes a positive multiple of 4 steps.

#define BEGIN \
	MOVQ         $0x7ff0000000000002, AX \
	VMOVQ        AX, X14                 \
	VPBROADCASTQ X14, Y14                \
	XORQ         AX, AX

// LOAD leaves the operands in Y0 and Y1, and in Y2 whether either is steps.Absent.
#define LOAD \
	VMOVUPD  (SI)(AX*8), Y0 \
	VMOVUPD  (DX)(AX*8), Y1 \
	VPCMPEQQ Y14, Y0, Y2    \
	VPCMPEQQ Y14, Y1, Y3    \
	VPOR     Y3, Y2, Y2

// STORE takes the results from Y0.
#define STORE(loop) \
	VBLENDVPD Y2, Y14, Y0, Y0 \
	VMOVUPD   Y0, (DI)(AX*8)  \
	ADDQ      $4, AX          \
	CMPQ      AX, CX          \
	JLT       loop            \
	VZEROUPPER

#define ARITHMETIC(op) \
	MOVQ out+0(FP), DI    \
	MOVQ left+8(FP), SI   \
	MOVQ right+16(FP), DX \
	MOVQ n+24(FP), CX     \
	BEGIN                 \
loop:                     \
	LOAD                  \
	op Y1, Y0, Y0         \
	STORE(loop)

// func addAVX2(out, left, right *float64, n int)
TEXT ·addAVX2(SB), NOSPLIT, $0-32
	ARITHMETIC(VADDPD)
	RET

// func subtractAVX2(out, left, right *float64, n int)
TEXT ·subtractAVX2(SB), NOSPLIT, $0-32
	ARITHMETIC(VSUBPD)
	RET

// func multiplyAVX2(out, left, right *float64, n int)
TEXT ·multiplyAVX2(SB), NOSPLIT, $0-32
	ARITHMETIC(VMULPD)
	RET

// func divideAVX2(out, left, right *float64, n int)
TEXT ·divideAVX2(SB), NOSPLIT, $0-32
	ARITHMETIC(VDIVPD)
	RET

// func compareAVX2(out, left, right *float64, n int, masks *[7]uint64)
TEXT ·compareAVX2(SB), NOSPLIT, $0-40
	MOVQ out+0(FP), DI
	MOVQ left+8(FP), SI
	MOVQ right+16(FP), DX
	MOVQ n+24(FP), CX
	MOVQ masks+32(FP), BX

	VPBROADCASTQ (BX), Y6    // unordered
	VPBROADCASTQ 8(BX), Y7   // less
	VPBROADCASTQ 16(BX), Y8  // greater
	VPBROADCASTQ 24(BX), Y9  // equal
	VPBROADCASTQ 32(BX), Y10 // keep
	VPBROADCASTQ 40(BX), Y11 // yes
	VPBROADCASTQ 48(BX), Y12 // no
	BEGIN

loop:
	LOAD
	VCMPPD    $2, Y1, Y0, Y3  // less or equal
	VCMPPD    $13, Y1, Y0, Y4 // greater or equal
	VBLENDVPD Y3, Y7, Y6, Y5
	VBLENDVPD Y3, Y9, Y8, Y3
	VBLENDVPD Y4, Y3, Y5, Y5  // whether it holds
	VPAND     Y10, Y0, Y0
	VPOR      Y11, Y0, Y0
	VBLENDVPD Y5, Y0, Y12, Y0
	STORE(loop)
	RET
