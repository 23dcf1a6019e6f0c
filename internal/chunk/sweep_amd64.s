//go:build !purego

#include "go_asm.h"
#include "textflag.h"

DATA lanes<>+0(SB)/8, $0x0706050403020100
GLOBL lanes<>(SB), RODATA|NOPTR, $8

#define CONSTANT(value, reg) MOVQ value, AX; VPBROADCASTQ AX, reg

// func sweepAVX512(r *run, x, step, rank int64, n int, ts *int64, vs *float64, ranks *int64)
TEXT ·sweepAVX512(SB), NOSPLIT, $0-64
	MOVQ r+0(FP), BX
	MOVQ n+32(FP), CX
	MOVQ ts+40(FP), R8
	MOVQ vs+48(FP), R9
	MOVQ ranks+56(FP), R10
	MOVQ (run_values+column_frames)(BX), SI
	MOVQ (run_values+column_residuals)(BX), DI
	MOVQ run_divisor(BX), R11
	MOVQ $0x3ff0000000000000, R12 // 1.0

	VPBROADCASTQ rank+24(FP), Z16
	VPBROADCASTQ run_origin(BX), Z17
	VPBROADCASTQ run_interval(BX), Z18
	VPBROADCASTQ (run_values+column_origin)(BX), Z19
	VPBROADCASTQ (run_values+column_step)(BX), Z20
	VPBROADCASTQ (run_values+column_shift)(BX), Z21
	VPBROADCASTQ R11, Z22
	MOVQ         run_slots(BX), AX
	DECQ         AX
	VPBROADCASTQ AX, Z23
	CONSTANT($(const_frameLen-1), Z24)
	CONSTANT($0xff, Z25)
	CONSTANT($0xffff, Z26)
	CONSTANT($7, Z27)
	CONSTANT($-1, Z28)

	// A slot is (x + 0.5) * (1 / interval), truncated. The half keeps the product further from
	// a whole number than rounding can move it. Z0 holds eight x + 0.5, and Z29 eight steps.
	VPMOVZXBQ    lanes<>(SB), Z0
	VPBROADCASTQ step+16(FP), Z29
	VPMULLQ      Z29, Z0, Z0
	VPADDQ.BCST  x+8(FP), Z0, Z0
	VCVTQQ2PD    Z0, Z0
	CONSTANT($0x3fe0000000000000, Z1)
	VADDPD       Z1, Z0, Z0
	VPSLLQ       $3, Z29, Z29
	VCVTQQ2PD    Z29, Z29
	VPBROADCASTQ R12, Z30
	VCVTQQ2PD    Z18, Z1
	VDIVPD       Z1, Z30, Z30

	XORQ DX, DX
	MOVQ $-1, R13

loop:
	// K1 has a bit for each of up to eight times left.
	MOVQ    $8, AX
	CMPQ    CX, AX
	CMOVQLT CX, AX
	BZHIQ   AX, R13, AX
	KMOVB   AX, K1

	VMULPD     Z30, Z0, Z1
	VADDPD     Z29, Z0, Z0
	VCVTTPD2QQ Z1, Z1
	VPMINUQ    Z23, Z1, Z1 // the slot
	VPADDQ     Z16, Z1, Z2
	VMOVDQU64  Z2, K1, (R10)(DX*8)
	VPMULLQ    Z18, Z1, Z2
	VPADDQ     Z17, Z2, Z2
	VMOVDQU64  Z2, K1, (R8)(DX*8)

	// The rest is column.at.
	VPSRLQ     $const_frameShift, Z1, Z2
	KMOVB      K1, K2
	VPXORQ     Z3, Z3, Z3
	VPGATHERQQ (SI)(Z2*8), K2, Z3        // the frame
	VPANDQ     Z24, Z1, Z4               // j
	VPSRLQ     $16, Z3, Z5
	VPANDQ     Z25, Z5, Z5               // width
	VPANDQ     Z26, Z3, Z6
	VPSLLQ     $const_frameShift, Z6, Z6
	VPMULUDQ   Z4, Z5, Z7
	VPADDQ     Z7, Z6, Z6                // bit
	VPSRLQ     $3, Z6, Z7
	KMOVB      K1, K2
	VPXORQ     Z8, Z8, Z8
	VPGATHERQQ (DI)(Z7*1), K2, Z8
	VPANDQ     Z27, Z6, Z6
	VPSRLVQ    Z6, Z8, Z8
	VPSLLVQ    Z5, Z28, Z5
	VPANDNQ    Z8, Z5, Z8                // the residual

	VPSLLQ  $24, Z3, Z9
	VPSRAQ  $48, Z9, Z9 // rise
	VPMULDQ Z4, Z9, Z9
	VPSRAQ  $const_frameShift, Z9, Z9
	VPSRLQ  $40, Z3, Z3 // base
	VPADDQ  Z3, Z9, Z9
	VPSLLVQ Z21, Z9, Z9
	VPMULLQ Z20, Z1, Z1
	VPADDQ  Z19, Z1, Z1
	VPADDQ  Z9, Z1, Z1
	VPADDQ  Z8, Z1, Z1

	// And this is toFloat.
	TESTQ     R11, R11
	JZ        store
	VCVTQQ2PD Z1, Z1
	CMPQ      R11, R12
	JEQ       store
	VDIVPD    Z22, Z1, Z1

store:
	VMOVDQU64 Z1, K1, (R9)(DX*8)
	ADDQ      $8, DX
	SUBQ      $8, CX
	JGT       loop
	VZEROUPPER
	RET
