#include "textflag.h"
#include "go_asm.h"

// func putRecordsAVX512(c *cursor, out *buffer, text *byte, bounds []int32) int
TEXT ·putRecordsAVX512(SB), NOSPLIT, $8-56
	MOVQ c+0(FP), AX
	MOVQ out+8(FP), DI
	ADDQ cursor_at(AX), DI
	MOVQ cursor_pending(AX), CX
	MOVQ cursor_bits(AX), R8
	MOVQ text+16(FP), SI
	MOVQ bounds_base+24(FP), R9 // at the start of the record before
	MOVQ bounds_len+32(FP), AX
	LEAQ -8(R9)(AX*4), AX
	MOVQ AX, end-8(SP)
	LEAQ ·lengthCodes(SB), R13
	LEAQ ·nearCodes(SB), R14

	// All narrow bytes are under 64. Z4 has the code of each such byte, or 15.
	MOVL         $15, AX
	VPBROADCASTB AX, Z5
	VPANDQ       ·pairCodes(SB), Z5, Z4
	MOVL         $63, AX
	VPBROADCASTB AX, Y6
	MOVL         $0x1001, AX
	VPBROADCASTW AX, Y7

record:
	// BX is how many bytes it shares with the one before, R10 how far back that is, and R11 how many are left.
	MOVL      (R9), AX
	MOVL      4(R9), DX
	MOVL      8(R9), R11
	VMOVDQU   (SI)(AX*1), X0
	VPCMPEQB  (SI)(DX*1), X0, X0
	VPMOVMSKB X0, BX
	NOTL      BX
	ORL       $0x4000, BX
	TZCNTL    BX, BX
	MOVL      DX, R10
	SUBL      AX, R10
	ADDL      BX, DX
	SUBL      DX, R11
	CMPL      BX, $const_shortestMatch
	JB        done
	CMPL      R11, $32
	JA        done
	CMPL      R10, $const_longestRecord
	JA        done

	// Their nibbles go to X0.
	MOVL       $-1, AX
	BZHIL      R11, AX, AX
	KMOVD      AX, K1
	VPMINUB.Z  (SI)(DX*1), Y6, K1, Y0
	VPERMB.Z   Z4, Z0, K1, Z0
	VPCMPEQB   Y5, Y0, Y1
	VPTEST     Y1, Y1
	JNZ        done
	VPMADDUBSW Y7, Y0, Y0
	VPMOVWB    Y0, X0

	// The match leaves under 64 bits pending, and the nibbles follow those.
	MOVL    code_bits(R13)(BX*8), AX
	SHLXQ   CX, AX, AX
	ADDL    code_len(R13)(BX*8), CX
	MOVL    code_bits(R14)(R10*8), DX
	SHLXQ   CX, DX, DX
	ADDL    code_len(R14)(R10*8), CX
	ORQ     DX, AX
	VMOVQ   X0, BX
	VPEXTRQ $1, X0, R12
	SHLXQ   CX, BX, DX
	ORQ     DX, AX
	ORQ     R8, AX
	MOVQ    AX, (DI)
	MOVL    CX, R10
	NEGL    R10
	SHRXQ   R10, BX, BX
	SHLXQ   CX, R12, DX
	ORQ     DX, BX
	MOVQ    BX, 8(DI)
	SHRXQ   R10, R12, R12
	MOVQ    R12, 16(DI)
	LEAL    (CX)(R11*4), CX
	MOVL    CX, AX
	SHRL    $3, AX
	ADDQ    AX, DI
	ANDL    $7, CX
	MOVBLZX (DI), R8

	ADDQ $4, R9
	CMPQ R9, end-8(SP)
	JB   record

done:
	MOVQ c+0(FP), AX
	SUBQ out+8(FP), DI
	MOVQ DI, cursor_at(AX)
	MOVQ CX, cursor_pending(AX)
	MOVQ R8, cursor_bits(AX)
	SUBQ bounds_base+24(FP), R9
	SHRQ $2, R9
	MOVQ R9, ret+48(FP)
	VZEROUPPER
	RET
