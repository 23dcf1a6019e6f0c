//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// LOCATE reads the heights at an offset in the group. It leaves in AX the byte of a row that their
// first is in; in Z0 the 8 bytes from there on that each lane loads; in Z1 the bit in those at which
// its height starts; and in Z2 its mask.
#define LOCATE(offset) \
	MOVQ         (offset+heights_bits)(SI), AX  \
	VMOVDQU64    (offset+heights_bits)(SI), Z1  \
	VMOVDQU64    (offset+heights_masks)(SI), Z2 \
	SHRQ         $3, AX                         \
	VPBROADCASTB AX, Z3                         \
	VPSRLQ       $3, Z1, Z0                     \
	VPSHUFB      Z10, Z0, Z0                    \
	VPSUBB       Z3, Z0, Z0                     \
	VPADDB       Z11, Z0, Z0                    \
	VPANDQ       Z12, Z1, Z1

// EXTRACT loads the heights that were located from a row.
#define EXTRACT(row, to) \
	VPERMB  (row)(AX*1), Z0, to \
	VPSRLVQ Z1, to, to          \
	VPANDQ  Z2, to, to

// func readGroupsVector(out []float64, groups []group, r *rowRef)
TEXT ·readGroupsVector(SB), NOSPLIT, $0-56
	MOVQ  out_base+0(FP), DI
	MOVQ  out_len+8(FP), CX
	MOVQ  groups_base+24(FP), SI
	MOVQ  r+48(FP), DX
	TESTQ CX, CX
	JZ    done

	MOVQ         rowRef_key(DX), R8
	MOVQ         rowRef_nextKey(DX), R9
	MOVQ         rowRef_row(DX), R10
	VPBROADCASTQ rowRef_k(DX), Z13
	VPBROADCASTQ rowRef_j(DX), Z14
	MOVQ         rowRef_j(DX), R11
	MOVBLZX      rowRef_raw(DX), R12
	DECQ         R12
	KMOVB        R12, K2              // the lanes that are converted to floats: all or none

	MOVQ         $0x0808080808080808, AX
	MOVQ         $0xaa, BX
	KMOVB        BX, K1
	VPBROADCASTQ.Z AX, K1, Z10        // makes VPSHUFB spread the low byte of each lane over it
	MOVQ         $0x0706050403020100, AX
	VPBROADCASTQ AX, Z11
	MOVQ         $7, AX
	VPBROADCASTQ AX, Z12

group:
	LOCATE(group_keys)
	EXTRACT(R8, Z4)
	VMOVDQU64 group_slopes(SI), Z7
	VPMULLQ   Z13, Z7, Z6
	VPSRAQ    $const_keyShift, Z6, Z3
	VPADDQ    Z3, Z4, Z4              // the key, less the anchor
	TESTQ     R11, R11
	JZ        store

	EXTRACT(R9, Z5)
	VPADDQ  Z7, Z6, Z6
	VPSRAQ  $const_keyShift, Z6, Z6
	VPADDQ  Z6, Z5, Z5                // and the next
	VPSUBQ  Z4, Z5, Z5
	VPMULLQ Z14, Z5, Z5
	VPSRAQ  $const_keyShift, Z5, Z5
	VPADDQ  Z5, Z4, Z4
	LOCATE(group_between)
	EXTRACT(R10, Z5)
	VPSUBQ  group_depths(SI), Z5, Z5
	VPADDQ  Z5, Z4, Z4

store:
	VPADDQ    group_anchors(SI), Z4, Z4
	VCVTQQ2PD Z4, K2, Z4
	CMPQ      CX, $const_lanes
	JLE       last
	VMOVUPD   Z4, (DI)
	ADDQ      $(8*const_lanes), DI
	ADDQ      $group__size, SI
	SUBQ      $const_lanes, CX
	JMP       group

last:
	MOVQ    $0xff, AX
	BZHIQ   CX, AX, AX
	KMOVB   AX, K1
	VMOVUPD Z4, K1, (DI)
	VZEROUPPER

done:
	RET
