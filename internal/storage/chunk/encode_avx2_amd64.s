//go:build !purego

// These pass over whole vectors of items at which a scan does not end, and return how many items that was. The portable twin goes on from there.

#include "textflag.h"

// SCAN takes in CX how many items may be passed. ENDS sets the lanes of Y0 that end the scan.
#define SCAN(ENDS) \
	XORL      AX, AX \
	JMP       next   \
four:                \
	ENDS             \
	VMOVMSKPD Y0, BX \
	TESTL     BX, BX \
	JNZ       done   \
	ADDQ      $4, AX \
next:                \
	SUBQ      $4, CX \
	JGE       four   \
done:                \
	VZEROUPPER

#define UNPUNCTUAL VMOVDQU 8(SI)(AX*8), Y0; VPSUBQ (SI)(AX*8), Y0, Y0; VPCMPEQQ Y2, Y0, Y0; VPXOR Y3, Y0, Y0
#define STALE VPCMPEQQ (SI)(AX*8), Y2, Y0
#define DROPS VMOVUPD 8(SI)(AX*8), Y0; VCMPPD $0x19, (SI)(AX*8), Y0, Y0 // not at least the one before

// func passPunctualAVX2(ts []int64, interval int64) int
TEXT ·passPunctualAVX2(SB), NOSPLIT, $0-40
	MOVQ         ts_base+0(FP), SI
	MOVQ         ts_len+8(FP), CX
	DECQ         CX
	VPBROADCASTQ interval+24(FP), Y2
	VPCMPEQQ     Y3, Y3, Y3
	SCAN(UNPUNCTUAL)
	MOVQ         AX, ret+32(FP)
	RET

// func passLiveAVX2(vs []float64) int
TEXT ·passLiveAVX2(SB), NOSPLIT, $0-32
	MOVQ         vs_base+0(FP), SI
	MOVQ         vs_len+8(FP), CX
	MOVQ         $0x7ff0000000000002, AX
	VMOVQ        AX, X2
	VPBROADCASTQ X2, Y2
	SCAN(STALE)
	MOVQ         AX, ret+24(FP)
	RET

// func passRisingAVX2(vs []float64) int
TEXT ·passRisingAVX2(SB), NOSPLIT, $0-32
	MOVQ vs_base+0(FP), SI
	MOVQ vs_len+8(FP), CX
	DECQ CX
	SCAN(DROPS)
	MOVQ AX, ret+24(FP)
	RET
