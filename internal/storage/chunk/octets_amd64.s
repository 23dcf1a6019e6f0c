//go:build !purego

// octets_amd64.go says what these do. Each lane of 32 bits is one octet.

#include "go_asm.h"
#include "textflag.h"

#define WORDS(name, a, b, c, d) \
	DATA name<>+0(SB)/8, $a  \
	DATA name<>+8(SB)/8, $b  \
	DATA name<>+16(SB)/8, $c \
	DATA name<>+24(SB)/8, $d \
	GLOBL name<>(SB), RODATA|NOPTR, $32
#define EACH(name, x) WORDS(name, x, x, x, x)

WORDS(bitCounts, 0x0302020102010100, 0x0403030203020201, 0x0302020102010100, 0x0403030203020201)
WORDS(halves, 0x0000000200000000, 0x0000000600000004, 0x0000000300000001, 0x0000000700000005)
WORDS(transposed, 0x0d0905010c080400, 0x0f0b07030e0a0602, 0x0d0905010c080400, 0x0f0b07030e0a0602)
WORDS(before, 0x0101010100000000, 0x0707070703030303, 0x1f1f1f1f0f0f0f0f, 0x7f7f7f7f3f3f3f3f) // each slot of an octet
EACH(nibbles, 0x0f0f0f0f0f0f0f0f)
EACH(weights, 0x0804020108040201)
EACH(ones, 0x0001000100010001)

// From 8n bytes before its middle on, this keeps n planes.
DATA kept<>+0(SB)/8, $-1
DATA kept<>+8(SB)/8, $-1
DATA kept<>+16(SB)/8, $-1
DATA kept<>+24(SB)/8, $-1
GLOBL kept<>(SB), RODATA|NOPTR, $64

#define BIT_COUNTS Y11
#define NIBBLES Y12
#define WEIGHTS Y13
#define ONES Y14

#define CONSTANTS \
	VMOVDQU bitCounts<>(SB), BIT_COUNTS \
	VMOVDQU nibbles<>(SB), NIBBLES      \
	VMOVDQU weights<>(SB), WEIGHTS      \
	VMOVDQU ones<>(SB), ONES

// ADD_UP replaces each octet's bits of a layer with the sum of its differences.
#define ADD_UP(bits, t) \
	VPSRLW     $4, bits, t            \
	VPAND      NIBBLES, bits, bits    \
	VPAND      NIBBLES, t, t          \
	VPSHUFB    bits, BIT_COUNTS, bits \
	VPSHUFB    t, BIT_COUNTS, t       \
	VPADDB     t, bits, bits          \
	VPMADDUBSW WEIGHTS, bits, bits    \
	VPMADDWD   ONES, bits, bits

// ITEM loads the item of a packed list that is at some bit, and the bits after it.
#define ITEM(list, bit, out) \
	MOVQ  bit, out                                \
	MOVL  bit, AX                                 \
	SHRQ  $3, out                                 \
	ANDL  $7, AX                                  \
	ADDQ  (run_values+list+packed_bytes)(BX), out \
	SHRXQ AX, (out), out

// func readOctetsAVX2(r *run, frame, frames, plane int, offsets, bits *int32) (planes int)
//
// R8 and R9 are the frame's bits in the anchors and the starts. R13 is the most planes so far.
TEXT ·readOctetsAVX2(SB), NOSPLIT, $0-56
	MOVQ  r+0(FP), BX
	MOVQ  frame+8(FP), R8
	MOVQ  frames+16(FP), CX
	MOVQ  plane+24(FP), R11
	MOVQ  offsets+32(FP), DI
	MOVQ  bits+40(FP), R14
	MOVQ  (run_values+column_starts+packed_width)(BX), R12
	MOVQ  R8, R9
	IMULQ (run_values+column_anchors+packed_width)(BX), R8
	IMULQ R12, R9
	XORQ  R13, R13
	SUBQ  DI, R14
	CONSTANTS
	VMOVDQU halves<>(SB), Y8
	VMOVDQU transposed<>(SB), Y9
	VMOVQ   R11, X10

frame:
	ITEM(column_starts, R9, SI)
	ADDQ    R12, R9
	SHRXQ   R12, SI, R10
	BZHIQ   R12, SI, SI         // the frame's first plane
	BZHIQ   R12, R10, R10       // and its end
	MOVQ    R10, AX
	SUBQ    SI, AX
	CMPQ    AX, R13
	CMOVQGT AX, R13
	ADDQ    R11, SI
	CMPQ    SI, R10
	CMOVQGT R10, SI             // the layer's first plane
	MOVQ    $-const_layerPlanes, AX
	MOVQ    SI, DX
	SUBQ    R10, DX
	CMPQ    DX, AX
	CMOVQLT AX, DX              // less than zero by as many as it has
	LEAQ    kept<>(SB), AX
	VMOVDQU 32(AX)(DX*8), Y0
	MOVQ    (run_values+column_planes)(BX), AX
	VPAND   (AX)(SI*8), Y0, Y0
	VPERMD  Y0, Y8, Y0
	VPSHUFB Y9, Y0, Y0
	VMOVDQU Y0, (DI)(R14*1)
	ADD_UP(Y0, Y1)

	// This is the total of the octets before each.
	VPSLLDQ    $4, Y0, Y1
	VPADDD     Y0, Y1, Y1
	VPSLLDQ    $8, Y1, Y2
	VPADDD     Y2, Y1, Y1
	VPSHUFD    $0xff, Y1, Y2
	VPERM2I128 $0x08, Y2, Y2, Y2
	VPSUBD     Y0, Y1, Y1
	VPADDD     Y2, Y1, Y1
	TESTQ      R11, R11
	JNZ        higher

	ITEM(column_anchors, R8, SI)
	MOVQ         (run_values+column_anchors+packed_width)(BX), DX
	ADDQ         DX, R8
	BZHIQ        DX, SI, SI
	VMOVD        SI, X2
	VPBROADCASTD X2, Y2
	VPADDD       Y2, Y1, Y1

store:
	VMOVDQU Y1, (DI)
	ADDQ    $32, DI
	DECQ    CX
	JNZ     frame
	MOVQ    R13, planes+48(FP)
	VZEROUPPER
	RET

higher:
	VPSLLD X10, Y1, Y1
	VPADDD (DI), Y1, Y1
	JMP    store

// NEAR and FAR leave the items of a list that Y1 has the places of. Those are below 8 and below 16.
#define NEAR(list, out) VPERMD (list)(AX*4), Y1, out
#define FAR(list, out) \
	VPERMD    (list)(AX*4), Y1, out   \
	VPERMD    32(list)(AX*4), Y1, Y5 \
	VPSLLD    $28, Y1, Y6             \
	VBLENDVPS Y6, Y5, out, out

// PICK is the loop. AX is the first of eight slots' octets, Y3 has the bits before each slot, and DX goes down the layers.
#define PICK(LOAD, eight, layer, counted, whole) \
eight:                                    \
	MOVL         (R8), AX                 \
	ADDL         R9, AX                   \
	SHRL         $3, AX                   \
	VPADDD       (R8), Y7, Y0             \
	VPERMD       before<>(SB), Y0, Y3     \
	VPSRLD       $3, Y0, Y1               \
	VPBROADCASTD X1, Y0                   \
	VPSUBD       Y0, Y1, Y1               \
	LOAD(R11, Y2)                         \
	VPAND        Y3, Y2, Y2               \
	ADD_UP(Y2, Y4)                        \
	MOVQ         R11, DX                  \
	CMPQ         DX, R12                  \
	JEQ          counted                  \
layer:                                    \
	SUBQ         R10, DX                  \
	LOAD(DX, Y0)                          \
	VPAND        Y3, Y0, Y0               \
	ADD_UP(Y0, Y4)                        \
	VPSLLD       $const_layerPlanes, Y2, Y2 \
	VPADDD       Y0, Y2, Y2               \
	CMPQ         DX, R12                  \
	JNE          layer                    \
counted:                                  \
	LOAD(SI, Y0)                          \
	VPADDD       Y0, Y2, Y2               \
	VEXTRACTI128 $1, Y2, X1               \
	VCVTDQ2PD    X2, Y0                   \
	VCVTDQ2PD    X1, Y1                   \
	VADDPD       Y9, Y0, Y0               \
	VADDPD       Y9, Y1, Y1               \
	TESTQ        R13, R13                 \
	JZ           whole                    \
	VDIVPD       Y10, Y0, Y0              \
	VDIVPD       Y10, Y1, Y1              \
whole:                                    \
	VMOVUPD      Y0, (DI)                 \
	VMOVUPD      Y1, 32(DI)               \
	ADDQ         $32, R8                  \
	ADDQ         $64, DI                  \
	SUBQ         $8, CX                   \
	JGT          eight                    \
	VZEROUPPER                            \
	RET

// func pickOctetsAVX2(r *run, offsets *int32, room, layers, shift int, slots *int32, vs *float64, n, octets int)
TEXT ·pickOctetsAVX2(SB), NOSPLIT, $0-72
	MOVQ  r+0(FP), BX
	MOVQ  offsets+8(FP), SI
	MOVQ  room+16(FP), R10
	MOVQ  layers+24(FP), R11
	MOVQ  shift+32(FP), R9
	MOVQ  slots+40(FP), R8
	MOVQ  vs+48(FP), DI
	MOVQ  n+56(FP), CX
	SHLQ  $2, R10
	IMULQ R10, R11
	ADDQ  SI, R11          // the highest layer
	LEAQ  (SI)(R10*1), R12 // and the lowest
	CONSTANTS

	VMOVD        R9, X7
	VPBROADCASTD X7, Y7
	VCVTSI2SDQ   (run_values+column_base)(BX), X7, X9
	VBROADCASTSD X9, Y9
	VBROADCASTSD run_divisor(BX), Y10
	MOVQ         $0x3ff0000000000000, R13
	XORQ         run_divisor(BX), R13                 // 0 for whole numbers
	CMPQ         octets+64(FP), $const_lanes
	JGT          far
	PICK(NEAR, near, nearLayer, nearCounted, nearWhole)
	PICK(FAR, far, farLayer, farCounted, farWhole)
