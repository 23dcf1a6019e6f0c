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

// func readGroupsAVX512(out []float64, groups []group, r *rowRef)
TEXT ·readGroupsAVX512(SB), NOSPLIT, $0-56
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

// The code for AVX2 takes half a group at a time, with SI at that half's first lane.

DATA wide<>+0(SB)/8, $0x8000000000000000  // the sign
DATA wide<>+8(SB)/8, $0x0000000100000000  // 1, in a lane's upper word
DATA wide<>+16(SB)/8, $0x4330000000000000 // 2^52
DATA wide<>+24(SB)/8, $0x4530000080000000 // 2^84 + 2^63
DATA wide<>+32(SB)/8, $0x4530000080100000 // all three
GLOBL wide<>(SB), RODATA|NOPTR, $40

// LOCATE4 is LOCATE, but leaves in Y0 the two words of 32 bits that each lane loads.
#define LOCATE4(offset) \
	MOVQ         (offset+heights_bits)(SI), AX  \
	VPBROADCASTQ (offset+heights_bits)(SI), Y3  \
	VMOVDQU      (offset+heights_bits)(SI), Y1  \
	VMOVDQU      (offset+heights_masks)(SI), Y2 \
	SHRQ         $3, AX                         \
	VPSRLQ       $3, Y3, Y3                     \
	VPSLLQ       $3, Y3, Y3                     \
	VPSUBQ       Y3, Y1, Y1                     \
	VPSRLQ       $5, Y1, Y0                     \
	VPSLLQ       $5, Y0, Y3                     \
	VPSUBQ       Y3, Y1, Y1                     \
	VPSHUFD      $0xa0, Y0, Y0                  \
	VPADDD       Y11, Y0, Y0

#define EXTRACT4(row, to) \
	VPERMD  (row)(AX*1), Y0, to \
	VPSRLVQ Y1, to, to          \
	VPAND   Y2, to, to

// TIMES multiplies by a number of 32 bits.
#define TIMES(by, x, to) \
	VPSRLQ   $32, x, Y3  \
	VPMULUDQ by, Y3, Y3  \
	VPMULUDQ by, x, to   \
	VPSLLQ   $32, Y3, Y3 \
	VPADDQ   Y3, to, to

// SCALE is a signed shift by keyShift.
#define SCALE(x, to) \
	VPXOR  Y10, x, to              \
	VPSRLQ $const_keyShift, to, to \
	VPSUBQ Y12, to, to

// func readGroupsAVX2(out []float64, groups []group, r *rowRef)
TEXT ·readGroupsAVX2(SB), NOSPLIT, $0-56
	MOVQ  out_base+0(FP), DI
	MOVQ  out_len+8(FP), CX
	MOVQ  groups_base+24(FP), SI
	MOVQ  r+48(FP), DX
	TESTQ CX, CX
	JZ    done

	MOVQ         rowRef_key(DX), R8
	MOVQ         rowRef_nextKey(DX), R9
	MOVQ         rowRef_row(DX), R10
	VPBROADCASTQ rowRef_k(DX), Y13
	VPBROADCASTQ rowRef_j(DX), Y14
	MOVQ         rowRef_j(DX), R11
	MOVBLZX      rowRef_raw(DX), R12
	VPBROADCASTQ wide<>+0(SB), Y10
	VPSRLQ       $const_keyShift, Y10, Y12
	VPBROADCASTQ wide<>+8(SB), Y11
	VPBROADCASTQ wide<>+16(SB), Y8
	VPBROADCASTQ wide<>+24(SB), Y9
	MOVQ         $32, BX                   // to the next half

half:
	LOCATE4(group_keys)
	EXTRACT4(R8, Y4)
	VMOVDQU group_slopes(SI), Y7
	TIMES(Y13, Y7, Y6)
	SCALE(Y6, Y3)
	VPADDQ  Y3, Y4, Y4           // the key, less the anchor
	TESTQ   R11, R11
	JZ      convert

	EXTRACT4(R9, Y5)
	VPADDQ Y7, Y6, Y6
	SCALE(Y6, Y6)
	VPADDQ Y6, Y5, Y5               // and the next
	VPSUBQ Y4, Y5, Y5
	TIMES(Y14, Y5, Y5)
	SCALE(Y5, Y5)
	VPADDQ Y5, Y4, Y4
	LOCATE4(group_between)
	EXTRACT4(R10, Y5)
	VPSUBQ group_depths(SI), Y5, Y5
	VPADDQ Y5, Y4, Y4

convert:
	VPADDQ group_anchors(SI), Y4, Y4
	TESTQ  R12, R12
	JNZ    store

	// Each word becomes the end of a float's mantissa. Only the last addition rounds.
	VPBLENDD     $0xaa, Y8, Y4, Y5
	VPSRLQ       $32, Y4, Y4
	VPXOR        Y9, Y4, Y4
	VPBROADCASTQ wide<>+32(SB), Y3
	VSUBPD       Y3, Y4, Y4
	VADDPD       Y5, Y4, Y4

store:
	CMPQ    CX, $4
	JL      last
	VMOVUPD Y4, (DI)
	ADDQ    $32, DI
	ADDQ    BX, SI
	XORQ    $(32^(group__size-32)), BX
	SUBQ    $4, CX
	JNZ     half
	JMP     done

last:
	VMOVQ  X4, (DI)
	VPERMQ $0x39, Y4, Y4
	ADDQ   $8, DI
	DECQ   CX
	JNZ    last

done:
	VZEROUPPER
	RET
