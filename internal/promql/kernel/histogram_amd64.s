//go:build !purego

#include "go_asm.h"
#include "textflag.h"

#define STORE(loop) \
	VMOVUPD Y1, (DI)(AX*8) \
	ADDQ    $4, AX         \
	CMPQ    AX, CX         \
	JLT     loop           \
	VZEROUPPER             \
	RET

// func combineAVX2(op bucketOp, counts, others *float64, n int, x float64)
TEXT ·combineAVX2(SB), NOSPLIT, $0-40
	MOVQ         counts+8(FP), DI
	MOVQ         others+16(FP), SI
	MOVQ         n+24(FP), CX
	VBROADCASTSD x+32(FP), Y0
	XORQ         AX, AX
	CMPQ         op+0(FP), $const_multiplyBuckets
	JEQ          multiply
	JGT          divide

add:
	VMULPD (SI)(AX*8), Y0, Y1
	VADDPD (DI)(AX*8), Y1, Y1
	STORE(add)

multiply:
	VMULPD (DI)(AX*8), Y0, Y1
	STORE(multiply)

divide:
	VMOVUPD (DI)(AX*8), Y1
	VDIVPD  Y0, Y1, Y1
	STORE(divide)
