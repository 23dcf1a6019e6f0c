#include "go_asm.h"
#include "textflag.h"

// func decompressAVX512(message, body []byte, elements *[256]element) bool
//
// A literal and a copy are both one move of 64 bytes, from BX to DI, so no branch depends on which it is.
// R8 and R9 are the ends of the message, SI is the next element, and R10 the end of the body.
TEXT ·decompressAVX512(SB), NOSPLIT, $0-57
	MOVQ message_base+0(FP), DI
	MOVQ DI, R8
	MOVQ message_len+8(FP), R9
	ADDQ DI, R9
	MOVQ body_base+24(FP), SI
	MOVQ body_len+32(FP), R10
	ADDQ SI, R10
	MOVQ elements+48(FP), R11

element:
	CMPQ    SI, R10
	JAE     end
	MOVBLZX (SI), AX
	MOVBLZX element_length(R11)(AX*4), CX
	TESTL   CX, CX
	JZ      long
	MOVBLZX element_bytes(R11)(AX*4), R12
	MOVWLZX element_highOffset(R11)(AX*4), R13
	ANDL    $3, AX
	SHLL    $3, AX
	BZHIL   AX, 1(SI), DX
	ADDL    R13, DX        // the offset, which is 0 for a literal

move:
	MOVQ    DI, BX
	SUBQ    DX, BX
	JB      refuse
	CMPQ    BX, R8
	JB      refuse
	LEAQ    1(SI), R13
	TESTL   AX, AX
	CMOVQEQ R13, BX
	CMOVQEQ CX, DX
	LEAQ    (DI)(CX*1), R13 // the end of the output
	CMPQ    R13, R9
	JA      refuse
	ADDQ    R12, SI
	CMPQ    DX, CX
	JB      overlapping

	VMOVDQU64  (BX), Z16
	VMOVDQU64  Z16, (DI)
	PREFETCHT0 1024(DI)  // The next copy cannot read this one until it is in the cache.
	MOVQ       R13, DI
	JMP        element

overlapping:
	TESTL DX, DX
	JZ    refuse

byte:
	MOVBLZX (BX), AX
	MOVB    AX, (DI)
	INCQ    BX
	INCQ    DI
	CMPQ    DI, R13
	JB      byte
	JMP     element

far: // a copy whose offset takes four bytes
	MOVL AX, CX
	SHRL $2, CX
	INCL CX
	MOVL 1(SI), DX
	MOVL $5, R12
	JMP  move

long: // a literal whose length takes one to four more bytes
	TESTL $3, AX
	JNZ   far
	SHRL  $2, AX
	SUBL  $59, AX
	LEAL  (AX*8), DX
	BZHIL DX, 1(SI), CX
	INCQ  CX
	LEAQ  1(SI)(AX*1), BX
	LEAQ  (BX)(CX*1), SI
	LEAQ  (DI)(CX*1), R13
	CMPQ  SI, R10
	JA    refuse
	CMPQ  R13, R9
	JA    refuse

piece:
	VMOVDQU64 (BX), Z16
	VMOVDQU64 Z16, (DI)
	ADDQ      $64, BX
	ADDQ      $64, DI
	CMPQ      DI, R13
	JB        piece
	MOVQ      R13, DI
	JMP       element

end:
	JA    refuse // The last element was cut short.
	CMPQ  DI, R9
	SETEQ ret+56(FP)
	RET

refuse:
	MOVB $0, ret+56(FP)
	RET
