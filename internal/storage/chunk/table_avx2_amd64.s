//go:build !purego

#include "go_asm.h"
#include "textflag.h"

DATA lanes<>+0(SB)/8, $0x0706050403020100
GLOBL lanes<>(SB), RODATA|NOPTR, $8

#define BROADCAST(from, x, y) VMOVD from, x; VPBROADCASTD x, y

// GATHER leaves the next eight items in Y0, with their base and sign. The last four lie in the 16 bytes from R9 on.
#define GATHER \
	VMOVDQU     (SI), X0               \
	VINSERTI128 $1, (SI)(R9*1), Y0, Y0 \
	VPSHUFB     Y1, Y0, Y0             \
	VPSRLVD     Y2, Y0, Y0             \
	VPAND       Y3, Y0, Y0             \
	VPXOR       Y4, Y0, Y0             \
	VPADDD      Y5, Y0, Y0

// func addEveryAVX2(p *packed, out *int32, n, from, every int, base, sign int32)
//
// Its registers are those of addEveryAVX512.
TEXT ·addEveryAVX2(SB), NOSPLIT, $0-48
	MOVQ  p+0(FP), BX
	MOVQ  out+8(FP), DI
	MOVQ  packed_width(BX), CX
	MOVQ  from+24(FP), SI
	IMULQ CX, SI
	MOVQ  every+32(FP), DX
	IMULQ CX, DX

	VPMOVZXBD    lanes<>(SB), Y1
	BROADCAST(DX, X0, Y0)
	VPMULLW      Y0, Y1, Y1
	MOVL         SI, AX
	ANDL         $7, AX
	BROADCAST(AX, X0, Y0)
	VPADDD       Y0, Y1, Y1
	VPSLLD       $29, Y1, Y2
	VPSRLD       $29, Y2, Y2
	VPSRLD       $3, Y1, Y1
	VPSHUFD      $0, Y1, Y0
	VPSUBD       Y0, Y1, Y1
	LEAQ         (AX)(DX*4), R9
	SHRQ         $3, R9
	MOVL         $0x01010101, AX
	BROADCAST(AX, X0, Y0)
	VPMULLD      Y0, Y1, Y1
	VPBROADCASTD lanes<>(SB), Y0
	VPADDD       Y0, Y1, Y1
	MOVL         $1, AX
	SHLL         CX, AX
	DECL         AX
	BROADCAST(AX, X3, Y3)
	SHRQ         $3, SI
	ADDQ         packed_bytes(BX), SI

	MOVL  sign+44(FP), AX
	MOVL  base+40(FP), R8
	SARL  $31, AX
	SUBL  AX, R8
	BROADCAST(AX, X4, Y4)
	BROADCAST(R8, X5, Y5)
	MOVQ  n+16(FP), CX
	SUBQ  $8, CX
	JLE   last

loop:
	GATHER
	VPADDD  (DI), Y0, Y0
	VMOVDQU Y0, (DI)
	ADDQ    DX, SI
	ADDQ    $32, DI
	SUBQ    $8, CX
	JGT     loop

last:
	GATHER
	ADDL      $8, CX
	BROADCAST(CX, X1, Y1)
	VPMOVZXBD lanes<>(SB), Y2
	VPCMPGTD  Y2, Y1, Y1
	VPAND     Y1, Y0, Y0
	VPADDD    (DI), Y0, Y0
	VMOVDQU   Y0, (DI)
	VZEROUPPER
	RET

// func runningTotalsAVX2(list *int32, n int)
TEXT ·runningTotalsAVX2(SB), NOSPLIT, $0-16
	MOVQ  list+0(FP), DI
	MOVQ  n+8(FP), CX
	MOVL  $7, AX
	BROADCAST(AX, X3, Y3)
	VPXOR Y2, Y2, Y2 // the total so far

loop:
	VMOVDQU    (DI), Y0
	VPSLLDQ    $4, Y0, Y1
	VPADDD     Y1, Y0, Y0
	VPSLLDQ    $8, Y0, Y1
	VPADDD     Y1, Y0, Y0
	VPSHUFD    $0xff, Y0, Y1
	VPERM2I128 $0x08, Y1, Y1, Y1
	VPADDD     Y1, Y0, Y0
	VPADDD     Y2, Y0, Y1
	VMOVDQU    Y1, (DI)
	VPERMD     Y0, Y3, Y0
	VPADDD     Y0, Y2, Y2
	ADDQ       $32, DI
	SUBQ       $8, CX
	JGT        loop
	VZEROUPPER
	RET
