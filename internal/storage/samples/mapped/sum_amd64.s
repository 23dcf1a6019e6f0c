//go:build !purego

// This is CRC-32 by carry-less multiplication. Multiplying 16 bytes by the right powers of x, modulo the polynomial, gives
// 16 that have the same remainder if they lie so much further on. There they are added to the data, until only 16 are left.
// Each byte is loaded once, so the bytes that are summed are the ones that are stored.

#include "textflag.h"

// Each pair of powers moves data by so many bytes. Bits are in reverse order, as in the checksum.
#define BY_128 powers<>+0(SB)
#define BY_64 powers<>+16(SB)
#define BY_16 powers<>+32(SB)
#define BY_4 powers<>+48(SB)
#define DIVISION powers<>+64(SB) // the polynomial, and x^64 over it

DATA powers<>+0(SB)/8, $0x1e88ef372
DATA powers<>+8(SB)/8, $0x14a7fe880
DATA powers<>+16(SB)/8, $0x154442bd4
DATA powers<>+24(SB)/8, $0x1c6e41596
DATA powers<>+32(SB)/8, $0x1751997d0
DATA powers<>+40(SB)/8, $0x0ccaa009e
DATA powers<>+48(SB)/8, $0x163cd6124
DATA powers<>+56(SB)/8, $0
DATA powers<>+64(SB)/8, $0x1db710641
DATA powers<>+72(SB)/8, $0x1f7011641
GLOBL powers<>(SB), RODATA|NOPTR, $80

// FOLD moves sum on by some powers, and adds data. It overwrites t.
#define FOLD(sum, powers, data, t) \
	VPCLMULQDQ $0x00, powers, sum, t   \
	VPCLMULQDQ $0x11, powers, sum, sum \
	VPTERNLOGQ $0x96, data, t, sum

// COPY leaves the next bytes in a register too.
#define COPY(size, reg) \
	VMOVDQU64 (SI), reg \
	VMOVDQU64 reg, (DI) \
	ADDQ      $size, SI \
	ADDQ      $size, DI \
	SUBQ      $size, CX

// The same two without AVX-512.
#define FOLD_VEX(sum, powers, data, t) \
	VPCLMULQDQ $0x00, powers, sum, t   \
	VPCLMULQDQ $0x11, powers, sum, sum \
	VPXOR      data, t, t              \
	VPXOR      t, sum, sum

#define COPY_VEX(size, reg) \
	VMOVDQU (SI), reg \
	VMOVDQU reg, (DI) \
	ADDQ    $size, SI \
	ADDQ    $size, DI \
	SUBQ    $size, CX

// FINISH takes the sums of 64 bytes in X0, X1, X2 and X4, and copies the rest. It then goes from 16 bytes to 12, to 8, and by
// Barrett's division to 4, which it leaves in AX.
#define FINISH \
	VMOVDQU    BY_16, X5               \
	FOLD_VEX(X0, X5, X1, X3)           \
	FOLD_VEX(X0, X5, X2, X3)           \
	FOLD_VEX(X0, X5, X4, X3)           \
rest:                                  \
	TESTQ      CX, CX                  \
	JZ         reduce                  \
	COPY_VEX(16, X2)                   \
	FOLD_VEX(X0, X5, X2, X3)           \
	JMP        rest                    \
reduce:                                \
	VPCMPEQD   X4, X4, X4              \
	VPSRLQ     $32, X4, X4             \
	VPCLMULQDQ $0x10, X5, X0, X1       \
	VPSRLDQ    $8, X0, X0              \
	VPXOR      X1, X0, X0              \
	VPAND      X4, X0, X1              \
	VPCLMULQDQ $0x00, BY_4, X1, X1     \
	VPSRLDQ    $4, X0, X0              \
	VPXOR      X1, X0, X0              \
	VPAND      X4, X0, X1              \
	VPCLMULQDQ $0x10, DIVISION, X1, X1 \
	VPAND      X4, X1, X1              \
	VPCLMULQDQ $0x00, DIVISION, X1, X1 \
	VPXOR      X1, X0, X0              \
	VPEXTRD    $1, X0, AX              \
	VZEROUPPER

// func copyAndSumAVX512(dst, src *byte, n int, remainder uint32) uint32
TEXT ·copyAndSumAVX512(SB), NOSPLIT, $0-36
	MOVQ            dst+0(FP), DI
	MOVQ            src+8(FP), SI
	MOVQ            n+16(FP), CX
	MOVL            remainder+24(FP), AX
	VMOVD           AX, X1
	VBROADCASTI32X4 BY_64, Z5
	COPY(64, Z0)
	VPXORQ          Z1, Z0, Z0
	CMPQ            CX, $64
	JLT             narrow
	VBROADCASTI32X4 BY_128, Z4
	COPY(64, Z1)

two:
	CMPQ CX, $128
	JLT  one
	COPY(64, Z2)
	FOLD(Z0, Z4, Z2, Z3)
	COPY(64, Z2)
	FOLD(Z1, Z4, Z2, Z3)
	JMP  two

one:
	FOLD(Z0, Z5, Z1, Z3)
	CMPQ CX, $64
	JLT  narrow
	COPY(64, Z2)
	FOLD(Z0, Z5, Z2, Z3)

narrow:
	VEXTRACTI32X4 $1, Z0, X1
	VEXTRACTI32X4 $2, Z0, X2
	VEXTRACTI32X4 $3, Z0, X4
	FINISH
	MOVL          AX, ret+32(FP)
	RET

// func copyAndSumAVX2(dst, src *byte, n int, remainder uint32) uint32
TEXT ·copyAndSumAVX2(SB), NOSPLIT, $0-36
	MOVQ           dst+0(FP), DI
	MOVQ           src+8(FP), SI
	MOVQ           n+16(FP), CX
	MOVL           remainder+24(FP), AX
	VMOVD          AX, X1
	VBROADCASTI128 BY_64, Y5
	COPY_VEX(32, Y0)
	VPXOR          Y1, Y0, Y0
	COPY_VEX(32, Y2)

two:
	CMPQ CX, $64
	JLT  narrow
	COPY_VEX(32, Y1)
	FOLD_VEX(Y0, Y5, Y1, Y3)
	COPY_VEX(32, Y1)
	FOLD_VEX(Y2, Y5, Y1, Y3)
	JMP  two

narrow:
	VEXTRACTI128 $1, Y0, X1
	VEXTRACTI128 $1, Y2, X4
	FINISH
	MOVL         AX, ret+32(FP)
	RET

// func multipliesVectors() bool
TEXT ·multipliesVectors(SB), NOSPLIT, $0-1
	MOVL  $7, AX
	XORL  CX, CX
	CPUID
	BTL   $10, CX
	SETCS ret+0(FP)
	RET
