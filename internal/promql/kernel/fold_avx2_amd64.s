//go:build !purego

#include "textflag.h"

// func lineSumsAVX2(sums *[4]float64, ts *int64, vs *float64, n int, origin int64)
//
// This is sumTimes and sumValues together, with one of their four sums in each lane.
TEXT ·lineSumsAVX2(SB), NOSPLIT, $0-40
	MOVQ   ts+8(FP), SI
	MOVQ   vs+16(FP), DI
	MOVQ   n+24(FP), CX
	MOVQ   origin+32(FP), BX
	MOVQ   $0x408f400000000000, AX
	VMOVQ  AX, X7                  // 1000
	VXORPD Y4, Y4, Y4              // the sums
	VXORPD Y5, Y5, Y5              // what they lost
	XORQ   DX, DX

sample:
	MOVQ        (SI)(DX*8), AX
	SUBQ        BX, AX
	VCVTSI2SDQ  AX, X7, X0
	VDIVSD      X7, X0, X0
	VMOVDDUP    X0, X1
	VMOVHPD     (DI)(DX*8), X0, X0
	VMULPD      X0, X1, X1
	VINSERTF128 $1, X1, Y0, Y0

	// This is plusFinite.
	VADDPD  Y0, Y4, Y2
	VSUBPD  Y4, Y2, Y3
	VSUBPD  Y3, Y0, Y0
	VSUBPD  Y3, Y2, Y3
	VSUBPD  Y3, Y4, Y3
	VADDPD  Y3, Y0, Y0
	VADDPD  Y0, Y5, Y5
	VMOVAPD Y2, Y4

	INCQ DX
	CMPQ DX, CX
	JLT  sample

	MOVQ    sums+0(FP), AX
	VADDPD  Y5, Y4, Y4
	VMOVUPD Y4, (AX)
	VZEROUPPER
	RET

// KEEP takes eight values into the greatest so far, which a NaN leaves as they are.
#define KEEP(at) VMULPD (at), Y4, Y2; VMULPD 32(at), Y4, Y3; VMAXPD Y0, Y2, Y0; VMAXPD Y1, Y3, Y1

// func greatestAVX2(vs *float64, n int, sign float64) float64
TEXT ·greatestAVX2(SB), NOSPLIT, $0-32
	MOVQ         vs+0(FP), SI
	MOVQ         n+8(FP), CX
	LEAQ         -64(SI)(CX*8), CX        // the last eight, which may overlap those before
	VBROADCASTSD sign+16(FP), Y4
	MOVQ         $0xfff0000000000000, AX  // -Inf
	VMOVQ        AX, X0
	VBROADCASTSD X0, Y0
	VMOVAPD      Y0, Y1

loop:
	KEEP(SI)
	ADDQ         $64, SI
	CMPQ         SI, CX
	JCS          loop
	KEEP(CX)
	VMAXPD       Y0, Y1, Y0
	VEXTRACTF128 $1, Y0, X1
	VMAXPD       X0, X1, X0
	VUNPCKHPD    X0, X0, X1
	VMAXSD       X0, X1, X0
	VMOVSD       X0, ret+24(FP)
	VZEROUPPER
	RET
